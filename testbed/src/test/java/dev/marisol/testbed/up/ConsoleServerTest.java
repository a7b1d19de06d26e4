package dev.marisol.testbed.up;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every request goes to this test's own server on loopback; only its headers name other sites. */
class ConsoleServerTest {
  private final List<ControlRequest> requests = new CopyOnWriteArrayList<>();
  private ConsoleServer server;
  private URI controlUrl;

  @BeforeEach
  void startServer() throws IOException {
    server =
        new ConsoleServer(
            0,
            () -> "page",
            () -> "{}",
            request -> {
              requests.add(request);
              return CompletableFuture.completedFuture("done");
            });
    controlUrl = URI.create(server.getControlEndpoint().url());
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @ParameterizedTest
  @CsvSource({
    "127.0.0.1:80, , 200",
    "127.0.0.1:80, http://127.0.0.1:80, 200",
    "localhost:9000, http://localhost:9000, 200",
    "[::1]:9000, http://[::1]:9000, 200",
    "127.0.0.1:80, http://127.0.0.1:81, 403",
    "127.0.0.1:80, https://site.example, 403",
    "127.0.0.1:80, null, 403",
    "site.example:80, http://site.example:80, 403",
    "localhost.site.example, , 403",
    "127.0.0.1.site.example, , 403"
  })
  void acceptsOnlyLoopbackAndItsOwnOrigin(String host, String origin, int expectedStatus)
      throws IOException {
    String headers =
        "Host: " + host + "\r\n" + (origin == null ? "" : "Origin: " + origin + "\r\n");

    assertThat(sendRequest("POST", controlUrl.getPath(), headers))
        .startsWith("HTTP/1.1 " + expectedStatus);
    assertThat(sendRequest("GET", "/data.json", headers)).startsWith("HTTP/1.1 " + expectedStatus);
    assertThat(requests).hasSize(expectedStatus == 200 ? 1 : 0);
  }

  @Test
  void needsTheTokenAndAPost() throws IOException {
    String path = controlUrl.getPath();
    String headers = "Host: localhost\r\n";

    for (String wrongPath :
        List.of("/control/", path + "0", path.substring(0, path.length() - 1))) {
      assertThat(sendRequest("POST", wrongPath, headers)).startsWith("HTTP/1.1 404");
    }
    assertThat(sendRequest("GET", path, headers)).startsWith("HTTP/1.1 404");
    assertThat(sendRequest("POST", path, "")).startsWith("HTTP/1.1 403");
    assertThat(requests).isEmpty();
  }

  @Test
  void forbidsFrames() throws IOException {
    assertThat(sendRequest("GET", "/", "Host: localhost\r\n"))
        .contains("frame-ancestors 'none'")
        .endsWith("page");
  }

  private String sendRequest(String method, String path, String headers) throws IOException {
    String body = ControlRequest.CODEC.encode(new ControlRequest.SetLoad("100%", 0));
    try (Socket socket = new Socket(controlUrl.getHost(), controlUrl.getPort())) {
      socket
          .getOutputStream()
          .write(
              (method + " " + path + " HTTP/1.1\r\n" + headers + "Connection: close\r\n")
                  .concat("Content-Length: " + body.length() + "\r\n\r\n" + body)
                  .getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }
}
