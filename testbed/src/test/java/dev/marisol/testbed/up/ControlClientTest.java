package dev.marisol.testbed.up;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.marisol.testbed.run.JsonFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ControlClientTest {
  @Test
  void explainsReplyOfEarlierRelease(@TempDir Path directory) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          byte[] body = "line is not a ControlRequest".getBytes(UTF_8);
          exchange.sendResponseHeaders(500, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
    try {
      Files.createFile(directory.resolve("cluster.json"));
      JsonFiles.replaceFile(
          directory.resolve("control.json"),
          new ControlEndpoint(
              1, "http://127.0.0.1:" + server.getAddress().getPort() + "/control/token"));

      assertThat(new LiveChain(directory).runCommand(2, "status"))
          .contains("another version", "marisol up again");
    } finally {
      server.stop(0);
    }
  }
}
