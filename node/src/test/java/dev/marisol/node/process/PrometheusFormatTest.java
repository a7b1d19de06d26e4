package dev.marisol.node.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.services.settings.Topology;
import dev.marisol.services.tier.Metric;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class PrometheusFormatTest {
  @Test
  void restartsACounterThatHasOverflowed() {
    var sample =
        new NodeEvent.MetricsRead(
            0, Collections.nCopies(Metric.values().length, Long.MIN_VALUE + 2_000_000_000));

    byte[] body = PrometheusFormat.createResponse(new Topology(1, 1, 1, 1, 1), 0, sample).body();

    assertThat(new String(body, UTF_8))
        .contains("marisol_rider_failure_seconds_total{node=\"gateway-0\",tier=\"gateway\"} 2.0");
  }
}
