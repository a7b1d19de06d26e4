package dev.marisol.proxy;

import static dev.marisol.proxy.ProxyFixture.createCertificate;
import static dev.marisol.proxy.ProxyFixture.getAddress;
import static dev.marisol.proxy.ProxyFixture.runProgram;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.marisol.proxy.RawConnection.Head;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** curl, h2load and Chromium. With CI=true a missing program is a failure. */
@Tag("slow")
class RealClientsTest {
  private static final String PAGE =
      """
      <script>
      const socket = new WebSocket(`wss://${location.host}/socket`);
      socket.onmessage = async (message) => {
        const echo = await (await fetch('/echo', {method: 'POST', body: 'x'.repeat(3e6)})).text();
        const protocol = performance.getEntriesByType('navigation')[0].nextHopProtocol;
        document.cookie = 'a=1';
        document.cookie = 'b=2';
        fetch('/result', {method: 'POST', body: `${protocol} ${message.data} ${echo.length}`});
      };
      </script>
      """;

  @RegisterExtension final ProxyFixture fixture = new ProxyFixture();
  @TempDir Path directory;
  private final CompletableFuture<String> browserResult = new CompletableFuture<>();

  private static void requireProgram(String name) {
    assumeTrue(
        "true".equals(System.getenv("CI"))
            || Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
                .anyMatch(entry -> Files.isExecutable(Path.of(entry, name))),
        name + " is not on PATH");
  }

  private String startProxy(boolean usesTls) throws Exception {
    ProxySettings.Tls tls = usesTls ? createCertificate(directory, "IP:127.0.0.1") : null;
    ProxyServer proxy =
        fixture.startProxy(
            options -> {
              options.tls = tls;
              options.eventLoopCount = 2;
            },
            fixture.createUpstream().serve(this::respond).getAddress());
    return (usesTls ? "https://" : "http://") + getAddress(proxy);
  }

  private void respond(Head head, RawConnection server) throws Exception {
    if (!head.listValues("expect").isEmpty()) {
      server.writeLines("HTTP/1.1 100 Continue\n\n");
    }
    String body = server.readBody(head);
    switch (head.line().split(" ", -1)[1]) {
      case "/" ->
          server.writeText(
              "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\nContent-Length: "
                  + PAGE.length()
                  + "\r\n\r\n"
                  + PAGE);
      case "/socket" -> {
        String key =
            head.listValues("sec-websocket-key").get(0) + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11";
        byte[] digest = MessageDigest.getInstance("SHA-1").digest(key.getBytes(ISO_8859_1));
        server.writeLines(
            "HTTP/1.1 101 Switching Protocols\nConnection: Upgrade\nUpgrade: websocket\nSec-WebSocket-Accept: %s\n\n\u0081\5hello"
                .formatted(Base64.getEncoder().encodeToString(digest)));
        server.readUntilClosed();
      }
      case "/result" -> browserResult.complete(body + " " + head.listValues("cookie"));
      default -> server.writeOk(body);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "false, --http1.0, 1.1",
    "false, --http1.1, 1.1",
    "false, --http2, 1.1",
    "false, --http2-prior-knowledge, 2",
    "true, --http1.1, 1.1",
    "true, --http2, 2"
  })
  void curlGetsItsUploadBack(boolean usesTls, String protocolOption, String expectedVersion)
      throws Exception {
    requireProgram("curl");
    byte[] bytes = new byte[5 << 20];
    new Random(1).nextBytes(bytes);
    Path upload = Files.write(directory.resolve("upload"), bytes);
    Path download = directory.resolve("download");

    assertThat(
            runProgram(
                "curl",
                "-fsSk",
                "--noproxy",
                "*",
                protocolOption,
                "-T",
                upload.toString(),
                "-o",
                download.toString(),
                "-w",
                "%{http_version}",
                startProxy(usesTls) + "/echo"))
        .isEqualTo(expectedVersion);
    assertThat(Files.mismatch(upload, download)).isEqualTo(-1);
  }

  @ParameterizedTest
  @CsvSource({"false, --h1", "false, --no-tls-proto=h2c", "true, --no-tls-proto=h2c"})
  void h2loadGetsEveryResponse(boolean usesTls, String protocolOption) throws Exception {
    requireProgram("h2load");
    Path body = Files.writeString(directory.resolve("body"), "x".repeat(100));

    assertThat(
            runProgram(
                "h2load",
                protocolOption,
                "-n",
                "2000",
                "-c",
                "4",
                "-m",
                "8",
                "-d",
                body.toString(),
                startProxy(usesTls) + "/echo"))
        .contains("status codes: 2000 2xx", "(200000) data");
  }

  @Test
  void chromiumUsesHttp2AndAWebSocket() throws Exception {
    requireProgram("chromium");
    List<String> command =
        new ArrayList<>(
            List.of(
                "chromium",
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--no-proxy-server",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                "--ignore-certificate-errors",
                "--remote-debugging-port=0",
                "--user-data-dir=" + directory.resolve("profile"),
                startProxy(/* usesTls= */ true)));
    if (System.getProperty("user.name").equals("root")) {
      command.add("--no-sandbox");
    }
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD);
    builder.environment().put("TMPDIR", directory.toString());
    Process browser = builder.start();
    try {
      assertThat(browserResult.get(60, SECONDS)).isEqualTo("h2 hello 3000000 [a=1; b=2]");
    } finally {
      List<ProcessHandle> children = browser.descendants().toList();
      browser.destroyForcibly().waitFor();
      children.forEach(ProcessHandle::destroyForcibly);
    }
  }
}
