package dev.marisol.controls.servlet;

import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Writes the filter's {@code application/problem+json} responses. */
final class ProblemWriter {
  private static final Pattern BODY_HEADER =
      Pattern.compile("(?i)content-(type|length|encoding|disposition)|etag|cache-control|expires");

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

  static boolean isBodyHeader(String name) {
    return BODY_HEADER.matcher(name).matches();
  }

  /** Keeps the headers that do not describe the body, such as those of a CORS filter. */
  static void discardBody(HttpServletResponse response) {
    Map<String, List<String>> keptHeaders = new LinkedHashMap<>();
    for (String name : response.getHeaderNames()) {
      if (!isBodyHeader(name)) {
        keptHeaders.put(name, List.copyOf(response.getHeaders(name)));
      }
    }
    response.reset();
    // A reset may restore some values of a header, as Jetty does with a new session's cookie.
    keptHeaders.forEach(
        (name, values) -> {
          for (int index = 0; index < values.size(); index++) {
            if (index == 0) {
              response.setHeader(name, values.get(index));
            } else {
              response.addHeader(name, values.get(index));
            }
          }
        });
  }
}
