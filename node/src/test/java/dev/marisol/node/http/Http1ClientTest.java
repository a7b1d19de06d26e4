package dev.marisol.node.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.marisol.runtime.netty.NettyEventLoop;
import dev.marisol.runtime.netty.PollSchedule;
import dev.marisol.runtime.rpc.CallFailure;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The client against a server whose responses are written byte for byte, with | for CRLF. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class Http1ClientTest implements Http1Client.ResponseHandler {
  private static final long TIMEOUT_NANOS = MINUTES.toNanos(1);
  private static final int MAX_BODY_BYTES = 4;
  private static final String PASSWORD = "changeit";

  @AutoClose
  private final NettyEventLoop loop = NettyEventLoop.start("test", PollSchedule.IMMEDIATE);

  @AutoClose private final ServerSocket server;
  private final BlockingQueue<String> outcomes = new LinkedBlockingQueue<>();
  private Http1Client client;

  Http1ClientTest() throws IOException {
    server = new ServerSocket(0, 16, InetAddress.getLoopbackAddress());
    client = createClient("http://127.0.0.1:" + server.getLocalPort());
  }

  @ParameterizedTest
  @CsvSource({
    "GET, HTTP/1.1 200 OK|Content-Length: 2||ab, 200:ab",
    "GET, HTTP/1.1 200 OK|Content-Length: 6||abcdef, 200:abcd",
    "GET, HTTP/1.1 200 OK|Transfer-Encoding: chunked||1|a|2|bc|0||, 200:abc",
    "GET, HTTP/1.1 103 Early Hints||HTTP/1.1 404 Not Found|Content-Length: 0||, 404:",
    "DELETE, HTTP/1.1 204 No Content||, 204:",
    "HEAD, HTTP/1.1 200 OK|Content-Length: 9||, 200:"
  })
  void reusesTheConnectionAfter(String method, String response, String expected) throws Exception {
    sendRequest(method, TIMEOUT_NANOS);
    try (Socket socket = server.accept()) {
      answerRequest(socket, response);
      assertThat(outcomes.take()).isEqualTo(expected);
      sendRequest(method, TIMEOUT_NANOS);
      assertThat(answerRequest(socket, response))
          .startsWith(method + " /a?b HTTP/1.1\r\n")
          .contains("host: 127.0.0.1:" + server.getLocalPort(), "Name: value");
      assertThat(outcomes.take()).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "HTTP/1.0 200 OK||ab, 200:ab",
    "HTTP/1.1 200 OK|Content-Length: 3||ab, CONNECTION_LOST",
    "HTTP/1.1 200 OK|Transfer-Encoding: chunked||1|a|, CONNECTION_LOST",
    "HTTP/1.1 200 OK|Cont, CONNECTION_LOST",
    "not http||, CONNECTION_LOST",
    "'', CONNECTION_LOST"
  })
  void endsTheRequestWhenTheServerClosesAfter(String response, String expected) throws Exception {
    sendRequest("GET", TIMEOUT_NANOS);
    try (Socket socket = server.accept()) {
      answerRequest(socket, response);
    }
    assertThat(outcomes.take()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "HTTP/1.1 204 No Content|Connection: close||",
    "HTTP/1.1 204 No Content||HTTP/1.1 500 Surplus|Content-Length: 0||"
  })
  void closesTheConnectionAfter(String response) throws Exception {
    sendRequest("GET", TIMEOUT_NANOS);
    try (Socket socket = server.accept()) {
      answerRequest(socket, response);
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
    assertThat(outcomes.take()).isEqualTo("204:");
  }

  @Test
  void opensAConnectionForEachConcurrentRequestAndClosesItAtTheTimeout() throws Exception {
    sendRequest("GET", TIMEOUT_NANOS);
    try (Socket first = server.accept()) {
      sendRequest("GET", MILLISECONDS.toNanos(200));
      try (Socket second = server.accept()) {
        second.getInputStream().readAllBytes();
      }
      assertThat(outcomes.take()).isEqualTo("TIMEOUT");
      answerRequest(first, "HTTP/1.1 204 No Content||");
      assertThat(outcomes.take()).isEqualTo("204:");
    }
  }

  @Test
  void reportsARefusedConnectionAsNotSent() throws Exception {
    server.close();
    sendRequest("GET", TIMEOUT_NANOS);
    assertThat(outcomes.take()).isEqualTo("NOT_SENT");
  }

  @ParameterizedTest
  @CsvSource({"G T, /, a", "GET, /a b, a", "GET, /a|b, a", "GET, /, a|Injected: b"})
  void rejectsARequestThatHttpDoesNotAllow(String method, String target, String value) {
    Map<String, String> headers = Map.of("Name", value.replace("|", "\r\n"));
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> client.send(method, target.replace("|", "\r\n"), headers, new byte[0], 1, this));
  }

  @Test
  void requiresATrustedCertificateForTheHost(@TempDir Path directory) throws Exception {
    Path keyStore = directory.resolve("server.p12");
    HttpsServer secureServer = startHttpsServer(keyStore);
    try {
      int port = secureServer.getAddress().getPort();
      assertThat(fetchOutcome("https://localhost:" + port)).isEqualTo("NOT_SENT");
      System.setProperty("javax.net.ssl.trustStore", keyStore.toString());
      System.setProperty("javax.net.ssl.trustStorePassword", PASSWORD);
      assertThat(fetchOutcome("https://localhost:" + port)).isEqualTo("204:");
      assertThat(fetchOutcome("https://127.0.0.1:" + port)).isEqualTo("NOT_SENT");
    } finally {
      System.clearProperty("javax.net.ssl.trustStore");
      System.clearProperty("javax.net.ssl.trustStorePassword");
      secureServer.stop(0);
    }
  }

  @Override
  public void onResponse(int statusCode, byte[] body) {
    outcomes.add(statusCode + ":" + new String(body, ISO_8859_1));
  }

  @Override
  public void onFailure(CallFailure failure) {
    outcomes.add(failure.name());
  }

  private Http1Client createClient(String origin) {
    URI url = URI.create(origin);
    return new Http1Client(
        loop, url, new InetSocketAddress(url.getHost(), url.getPort()), MAX_BODY_BYTES);
  }

  private String fetchOutcome(String origin) throws InterruptedException {
    client = createClient(origin);
    sendRequest("GET", TIMEOUT_NANOS);
    return outcomes.take();
  }

  private void sendRequest(String method, long timeoutNanos) {
    loop.runAndWait(
        () ->
            client.send(method, "/a?b", Map.of("Name", "value"), new byte[0], timeoutNanos, this));
  }

  /** Reads the head of one request, writes {@code response}, and returns that head. */
  private static String answerRequest(Socket socket, String response) throws IOException {
    StringBuilder head = new StringBuilder();
    while (head.indexOf("\r\n\r\n") < 0) {
      int value = socket.getInputStream().read();
      assertThat(value).isNotNegative();
      head.append((char) value);
    }
    socket.getOutputStream().write(response.replace("|", "\r\n").getBytes(ISO_8859_1));
    return head.toString();
  }

  /** Starts a server with a new self-signed certificate for localhost, saved in {@code file}. */
  private static HttpsServer startHttpsServer(Path file) throws Exception {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of("-genkeypair -keyalg EC -dname CN=localhost -keystore".split(" ")));
    command.addAll(List.of(file.toString(), "-storepass", PASSWORD));
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
    var keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keys.init(KeyStore.getInstance(file.toFile(), PASSWORD.toCharArray()), PASSWORD.toCharArray());
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), null, null);
    HttpsServer secureServer =
        HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    secureServer.setHttpsConfigurator(new HttpsConfigurator(context));
    secureServer.createContext("/", exchange -> exchange.sendResponseHeaders(204, -1));
    secureServer.start();
    return secureServer;
  }
}
