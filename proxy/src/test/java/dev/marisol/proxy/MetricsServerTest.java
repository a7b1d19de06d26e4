package dev.marisol.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MetricsServerTest {

  @RegisterExtension final ProxyFixture fixture = new ProxyFixture();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "text/plain",
        "application/openmetrics-text;version=1.0.0",
        "application/vnd.google.protobuf;proto=io.prometheus.client.MetricFamily;encoding=delimited"
      })
  void answersInEachFormatOfPrometheus(String type) throws Exception {
    int port = startProxy(0).getMetricsPort().orElseThrow();

    HttpResponse<String> response =
        HttpClient.newHttpClient()
            .send(
                HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/metrics"))
                    .header("Accept", type)
                    .build(),
                HttpResponse.BodyHandlers.ofString());

    assertThat(response.statusCode()).isEqualTo(200);
    assertThat(response.headers().firstValue("Content-Type").orElseThrow())
        .startsWith(type.split(";", 2)[0]);
    assertThat(response.body()).contains("marisol_proxy_limit");
  }

  @Test
  void successorGetsThePortOfADrainingProxy() throws Exception {
    ProxyServer draining = startProxy(0);
    int port = draining.getMetricsPort().orElseThrow();

    draining.drain(Duration.ZERO);

    assertThat(startProxy(port).getMetricsPort()).hasValue(port);
  }

  private ProxyServer startProxy(int metricsPort) throws IOException {
    return fixture.startProxy(
        options ->
            options.metricsAddress =
                new InetSocketAddress(InetAddress.getLoopbackAddress(), metricsPort),
        fixture.createUpstream().getAddress());
  }
}
