package dev.marisol.testbed.report;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.FaultType;
import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.history.Nanos;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.tier.Metric;
import dev.marisol.testbed.load.RiderSample;
import dev.marisol.testbed.phase.RunDescriptions;
import dev.marisol.testbed.scenario.ScenarioDocument;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LiveStatusTest {
  private static final long SECOND = Nanos.SECOND;

  private final RunDescription run =
      RunDescriptions.describeRun(
          ScenarioDocument.load("steady").resolve(), ControlSet.ON, false, 1, 1);
  private final LivePage page = new LivePage(run);

  /**
   * Reports 10 s in which each node from {@code firstNode} on counts {@code metrics} 5 times a
   * second.
   */
  private void addSamples(int firstNode, Metric... metrics) {
    for (long second = 0; second <= 10; second++) {
      long[] values = new long[run.metricNames().size()];
      for (Metric metric : metrics) {
        values[run.metricNames().indexOf(metric.name())] = 5 * second;
      }
      for (int node = firstNode; node < run.nodes().size(); node++) {
        page.addEvent(new Event.NodeSample(second * SECOND, node, 0, values));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "0, RIDER_ANSWERS, serving, Gateways report answers and no failure.",
    "0, RIDER_FAILURES, failing, Gateways fail 100.0% of the requests that they read.",
    "1, RIDER_ANSWERS, degraded, No report from gateway-0. Riders may lose",
    "1000, RIDER_ANSWERS, failing, No report from gateway-0",
    "0, RIDER_INVALID_REQUESTS, rejecting, No gateway reports a valid request. Gateways reject",
    "0, FEED_POLLS, idle, No gateway reports a valid request. No fault"
  })
  void statesWhatClientsSee(
      int firstNode, Metric metric, String expectedState, String expectedHeadline)
      throws IOException {
    addSamples(firstNode, metric);

    JsonNode data = new ObjectMapper().readTree(page.renderData(10 * SECOND, null));

    assertThat(data.get("headline").asText()).startsWith(expectedHeadline);
    assertThat(data.at("/runs/0/state").asText()).isEqualTo(expectedState);
  }

  @ParameterizedTest
  @CsvSource({
    "0, 3, serving, 0.0/s, Gateways report answers and no failure.",
    "0, 400, degraded, unknown, Probes of gateway-0 are slow. Riders may lose",
    "0, Infinity, failing, unknown, Probes of gateway-0 fail. Riders may lose",
    "1, 3, degraded, unknown, No report from gateway-0. Riders may lose"
  })
  void trustsTheCountOfFailuresOnlyWhileEveryGatewayResponds(
      int firstNode,
      double probeMillis,
      String expectedState,
      String expectedFailures,
      String expectedHeadline)
      throws IOException {
    addSamples(firstNode, Metric.RIDER_ANSWERS);
    page.recordProbe(0, probeMillis);
    page.recordProbe(0, 2);

    JsonNode data = new ObjectMapper().readTree(page.renderData(10 * SECOND, null));

    assertThat(data.get("headline").asText()).startsWith(expectedHeadline);
    assertThat(data.at("/runs/0/state").asText()).isEqualTo(expectedState);
    assertThat(data.at("/runs/0/figures/1/value").asText()).isEqualTo(expectedFailures);
  }

  @Test
  void doesNotCountAnAnswerAfterTheRidersTimeout() throws IOException {
    addSamples(0, Metric.RIDER_ANSWERS, Metric.RIDER_LATE_ANSWERS);

    JsonNode data = new ObjectMapper().readTree(page.renderData(10 * SECOND, null));

    assertThat(data.get("headline").asText()).contains("fail 100.0%", "after the riders' timeout");
    assertThat(data.at("/runs/0/state").asText()).isEqualTo("failing");
    assertThat(data.at("/runs/0/figures/0/value").asText()).isEqualTo("0.0/s");
  }

  @ParameterizedTest
  @CsvSource({
    "0, serving, The built-in load gets every answer in time., 2.0 ms, 80.0 ms",
    "25, failing, The built-in load loses 20.0% of its requests., 80.0 ms, no answer",
    "1, degraded, The built-in load loses 1.0% of its requests., 2.0 ms, 80.0 ms"
  })
  void statesWhatItsOwnRidersSeeWhileGatewaysCountOnlyAnswers(
      long lostCount,
      String expectedState,
      String expectedHeadline,
      String expectedMedian,
      String expectedP99)
      throws IOException {
    addSamples(0, Metric.RIDER_ANSWERS);
    for (long second = 0; second < 10; second++) {
      page.addRiderSample(new RiderSample(second, 60, 0, Map.of(2000L, 60L)));
      page.addRiderSample(new RiderSample(second, 40 + lostCount, lostCount, Map.of(80_000L, 40L)));
    }

    JsonNode data = new ObjectMapper().readTree(page.renderData(10 * SECOND, null));

    assertThat(data.get("headline").asText()).startsWith(expectedHeadline);
    assertThat(data.at("/runs/0/state").asText()).isEqualTo(expectedState);
    assertThat(data.at("/runs/0/figures/2/value").asText()).isEqualTo(expectedMedian);
    assertThat(data.at("/runs/0/figures/3/value").asText()).isEqualTo(expectedP99);
  }

  @Test
  void isOnlyDegradedWhileItsOwnRidersAvoidADeadGateway() throws IOException {
    addSamples(1, Metric.RIDER_ANSWERS);
    page.recordProbe(0, Double.POSITIVE_INFINITY);
    page.addRiderSample(new RiderSample(8, 60, 0, Map.of(2000L, 60L)));

    JsonNode data = new ObjectMapper().readTree(page.renderData(10 * SECOND, null));

    assertThat(data.get("headline").asText()).contains("every answer", "Other clients may lose");
    assertThat(data.at("/runs/0/state").asText()).isEqualTo("degraded");
  }

  @Test
  void forgetsAFailedProbe() {
    addSamples(0, Metric.RIDER_ANSWERS);
    page.recordProbe(0, Double.POSITIVE_INFINITY);
    for (int probeCount = 0; probeCount < 6; probeCount++) {
      page.recordProbe(0, 2);
    }

    assertThat(page.renderData(10 * SECOND, null)).contains("\"state\":\"serving\"");
  }

  @Test
  void showsASwitchOfControls() throws IOException {
    page.addEvent(new Event.ActionStarted(SECOND, 0, "controls off", "off", List.of()));

    JsonNode data = new ObjectMapper().readTree(page.renderData(10 * SECOND, null));

    assertThat(data.at("/runs/0/label").asText()).isEqualTo("controls off");
    assertThat(data.at("/timelines/bands/0/action").asBoolean()).isTrue();
  }

  @Test
  void endsKillOnceItsNodesAreRestarted() {
    addSamples(0, Metric.RIDER_ANSWERS);
    addFault(0, FaultType.KILL, List.of(0, 1));
    addFault(1, FaultType.RESTART, List.of(0));
    assertThat(page.renderData(10 * SECOND, null)).contains("Active faults: kill gateway.");

    addFault(2, FaultType.RESTART, List.of(1));
    assertThat(page.renderData(10 * SECOND, null)).contains("No fault is active.");
  }

  @Test
  void endsKillOnceItsNodesAreRebuiltOrRemoved() {
    addSamples(0, Metric.RIDER_ANSWERS);
    addFault(0, FaultType.KILL, List.of(0, 1));
    page.addEvent(new Event.ReplicaMoved(SECOND, 1, 256));
    assertThat(page.renderData(10 * SECOND, null)).contains("Active faults: kill gateway.");

    page.addEvent(new Event.PresenceChanged(2 * SECOND, 0, false));
    assertThat(page.renderData(10 * SECOND, null)).contains("No fault is active.");
  }

  private void addFault(int index, FaultType type, List<Integer> nodes) {
    page.addEvent(
        new Event.FaultStarted(
            index * SECOND, index, type, "gateway", nodes, List.of(), 1, 0, false));
    page.addEvent(new Event.FaultEnded(index * SECOND + 1, index));
  }
}
