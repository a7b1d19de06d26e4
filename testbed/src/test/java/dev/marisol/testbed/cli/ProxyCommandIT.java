package dev.marisol.testbed.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs {@code marisol proxy} as a process. */
class ProxyCommandIT {
  private final HttpClient client =
      HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();

  private CompletableFuture<HttpResponse<String>> sendGet(String url) {
    return client.sendAsync(
        HttpRequest.newBuilder(URI.create(url)).build(), HttpResponse.BodyHandlers.ofString());
  }

  private static String readUrl(BufferedReader output, String prefix) throws IOException {
    String line = output.lines().filter(text -> text.startsWith(prefix)).findFirst().orElseThrow();
    return line.substring(prefix.length()).split(" ", -1)[0];
  }

  private static int runSwitch(String address, String mode) {
    PrintWriter discarded = new PrintWriter(Writer.nullWriter());
    return MarisolCommand.execute(discarded, discarded, "proxy", "switch", address, mode);
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void servesMetricsSwitchesItsModeAndDrainsOnSigterm() throws Exception {
    CompletableFuture<HttpExchange> arrival = new CompletableFuture<>();
    HttpServer upstream =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    upstream.createContext("/", arrival::complete);
    upstream.start();
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                MarisolCommand.class.getName(),
                "proxy",
                "--listen=127.0.0.1:0",
                "--metrics=127.0.0.1:0",
                "--mode=observe-only",
                "--upstream=127.0.0.1:" + upstream.getAddress().getPort(),
                "--critical=POST /a/**,/b",
                "--critical=/c",
                "--rewrite-host")
            .redirectErrorStream(true)
            .start();
    try {
      BufferedReader output = process.inputReader();
      String metricsUrl = readUrl(output, "Metrics: ");
      String url = readUrl(output, "Listening on ");
      assertThat(sendGet(metricsUrl).get().body()).contains("marisol_proxy_enforced 0.0");
      String port = String.valueOf(URI.create(url).getPort());
      assertThat(runSwitch("127.0.0.2:" + port, "off")).isEqualTo(2);
      assertThat(runSwitch("127.0.0.1:" + port, "off")).isZero();
      assertThat(runSwitch(port, "enforce")).isZero();
      assertThat(sendGet(metricsUrl).get().body()).contains("marisol_proxy_enforced 1.0");

      CompletableFuture<HttpResponse<String>> response = sendGet(url + "/b");
      try (HttpExchange exchange = arrival.get()) {
        assertThat(exchange.getRequestHeaders().getFirst("Request-Priority")).isEqualTo("254");
        process.toHandle().destroy();
        assertThat(output.lines().anyMatch(line -> line.startsWith("Draining"))).isTrue();
        exchange.sendResponseHeaders(201, -1);
      }
      assertThat(response.get().statusCode()).isEqualTo(201);
      assertThat(process.waitFor()).isZero();
      assertThat(runSwitch(port, "off")).isEqualTo(2);
    } finally {
      process.destroyForcibly();
      upstream.stop(0);
    }
  }
}
