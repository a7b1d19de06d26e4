package dev.marisol.controls.spring.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.client.Outcome;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProxySelector;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HttpReplyTest {
  @Test
  void requestWhoseProxyCannotConnectWasNotSent() throws Exception {
    try (ServerSocket proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      CompletableFuture<Outcome> outcome =
          HttpClient.newBuilder()
              .proxy(ProxySelector.of((InetSocketAddress) proxy.getLocalSocketAddress()))
              .build()
              .sendAsync(
                  HttpRequest.newBuilder(URI.create("https://127.0.0.1:" + proxy.getLocalPort()))
                      .build(),
                  HttpResponse.BodyHandlers.discarding())
              .handle((response, failure) -> HttpReply.fromFailure(failure).outcome());
      try (Socket tunnel = proxy.accept()) {
        BufferedReader head =
            new BufferedReader(
                new InputStreamReader(tunnel.getInputStream(), StandardCharsets.US_ASCII));
        assertThat(head.lines().takeWhile(line -> !line.isEmpty()).toList().get(0))
            .startsWith("CONNECT");
        tunnel
            .getOutputStream()
            .write(
                "HTTP/1.1 503 Unavailable\r\nContent-Length: 0\r\n\r\n"
                    .getBytes(StandardCharsets.US_ASCII));

        assertThat(outcome.get()).isEqualTo(Outcome.NOT_FORWARDED);
      }
    }
  }
}
