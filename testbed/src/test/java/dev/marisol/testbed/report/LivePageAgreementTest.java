package dev.marisol.testbed.report;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.marisol.checker.RunChecker;
import dev.marisol.checker.events.EventLog;
import dev.marisol.checker.result.Figure;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.run.ProgressListener;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testbed.simulation.SimulatedRunner;
import dev.marisol.testing.SlowSimulation;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the live page, which has only the nodes' samples, with what riders received. */
@SlowSimulation
class LivePageAgreementTest {
  private static final int SECOND_OF_PAGE = 9;
  private static final ScenarioDocument DOCUMENT =
      ScenarioDocument.parse(
          """
          duration: 1s
          recovery_window: 1s
          topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
          inventory: {trains: 10, days: 2}
          workload: {rate: 100, booking_share: 0.2}
          gateway: {capacity: 1000}
          booking: {capacity: 1000}
          cache: {capacity: 1000}
          """,
          "test");

  @TempDir Path directory;

  static Stream<String> listAssignments() {
    Stream<String> faults =
        Stream.of("gateway", "booking", "cache", "store")
            .flatMap(
                tier ->
                    Stream.of(
                            "restart",
                            "pause",
                            "partition",
                            "error",
                            "delay, latency: 2s",
                            "slowdown, factor: 500",
                            "cpu_limit, cpu: 0.001")
                        .map(
                            type ->
                                "faults.0={at: 2s, duration: 8s, target: %s, type: %s}"
                                    .formatted(tier, type)));
    return Stream.concat(
        faults,
        Stream.of(
            "faults.0={at: 2s, duration: 8s, target: store, type: slow_disk, latency: 2s}",
            "faults.0={at: 2s, duration: 8s, type: surge, factor: 20}",
            "actions.0={at: 2s, duration: 8s, type: throttle, admit: 0.1}"));
  }

  @ParameterizedTest
  @MethodSource("listAssignments")
  void isServingOnlyIfRidersAreAnswered(String assignment) throws Exception {
    String headline = simulatePage(assignment).get("headline").asText();
    double goodput =
        RunChecker.checkRun(List.of(directory))
            .timeline()
            .get(SECOND_OF_PAGE - 3)
            .get(Figure.GOODPUT);

    assertThat(headline).doesNotContain("No gateway reports a valid request");
    assertThat(goodput == 1 || !headline.contains("answers and no failure"))
        .as("goodput %s: %s", goodput, headline)
        .isTrue();
  }

  @Test
  void statesADelayThatGatewaysCannotMeasure() throws Exception {
    JsonNode page =
        simulatePage(
            "faults.0={at: 2s, duration: 8s, type: delay, target: gateway, latency: 20ms}");

    assertThat(page.get("headline").asText()).contains("replies reach riders late");
  }

  @Test
  void marksAKillUntilItsNodeIsRestarted() throws Exception {
    JsonNode band =
        simulatePage("faults.0={at: 2s, type: kill, target: cache}").at("/timelines/bands/0");

    assertThat(band.get("start_seconds").asDouble()).isEqualTo(2);
    assertThat(band.get("end_seconds").isNull()).isTrue();
  }

  private JsonNode simulatePage(String assignment) throws Exception {
    new SimulatedRunner()
        .run(
            DOCUMENT.withAssignment(assignment).resolve(),
            ControlSet.ON,
            directory,
            ProgressListener.SILENT);
    EventLog log = EventLog.findLogs(directory).get(0);
    LivePage page = new LivePage(log.run());
    long nowNanos = SECONDS.toNanos(SECOND_OF_PAGE);
    log.readEvents(
        event -> {
          if (event.timeNanos() <= nowNanos) {
            page.addEvent(event);
          }
        });
    return new ObjectMapper().readTree(page.renderData(nowNanos, null));
  }
}
