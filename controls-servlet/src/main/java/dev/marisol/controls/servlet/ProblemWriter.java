package dev.marisol.controls.servlet;

import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Writes the filter's {@code application/problem+json} responses. */
final class ProblemWriter {
  private ProblemWriter() {}

  /** {@code code} and {@code detail} hold no text from the request, so they need no escaping. */
  static void writeProblem(
      HttpServletResponse response, int status, String code, @Nullable String detail)
      throws IOException {
    String body =
        "{\"status\":" + status + ",\"code\":\"" + code + "\",\"detail\":\"" + detail + "\"}";
    response.setStatus(status);
    response.setContentType("application/problem+json");
    response.getOutputStream().write(body.getBytes(StandardCharsets.UTF_8));
  }
}
