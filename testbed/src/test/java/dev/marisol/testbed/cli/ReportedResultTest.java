package dev.marisol.testbed.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.EventLog;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.run.ChainRunner;
import dev.marisol.testbed.run.PlannedRun;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testbed.simulation.SimulatedRunner;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReportedResultTest {
  private static final String SMALL_CHAIN =
      """
      duration: 1s
      recovery_window: 3s
      topology: {gateways: 2, booking_nodes: 2, cache_nodes: 2, store_shards: 1, replicas: 1}
      inventory: {trains: 20, days: 2, seats: 8192}
      workload: {rate: 200, booking_share: 0.5}
      """;

  @TempDir Path directory;
  private final StringWriter terminal = new StringWriter();

  @Test
  void ranksControlsOffByThePromisesThatItBreaks() throws IOException {
    simulateChain(
        "faults.0={at: 3s, type: pause, target: booking-0, duration: 4s}",
        "expect.controls_on.max_p99_latency_ms=0",
        "variants=[{name: today, controls: 'off', set: {gateway.retries: 0, rider.retries: 0}}, {name: fixed, controls: 'on'}]");

    assertThat(terminal.toString())
        .containsPattern("1 +fixed +recovered")
        .containsPattern("2 +today +recovered.*shed_latency");
  }

  @Test
  void namesAMissedLimitInTheHeadline() throws IOException {
    simulateChain("trigger.at=1s", "expect.controls_on.max_p99_latency_ms=0");

    assertThat(terminal.toString()).contains("lost no requests, violating max_p99_latency_ms.");
  }

  @Test
  void readsBackOnlyAfterBookingsInServiceHaveFinished() throws IOException {
    simulateChain(
        "workload.booking_share=1",
        "faults.0={at: 3s, type: slowdown, target: store, factor: 10000, duration: 20ms}");

    EventLog log = EventLog.findLogs(directory.resolve("output/off")).get(0);
    int replica = log.run().findReplicas(0).get(0);
    List<long[]> samples = new ArrayList<>();
    log.readEvents(
        event -> {
          if (event instanceof Event.NodeSample sample && sample.node() == replica) {
            samples.add(sample.values());
          }
        });
    List<String> names = log.run().metricNames();
    int requestsIndex = names.indexOf("REQUESTS");
    // Requests stop during the drain, and the read-back is their last uninterrupted rise.
    int index = samples.size() - 1;
    while (samples.get(index)[requestsIndex] == samples.get(index - 1)[requestsIndex]) {
      index--;
    }
    while (samples.get(index)[requestsIndex] > samples.get(index - 1)[requestsIndex]) {
      index--;
    }
    long[] beforeReadBack = samples.get(index);
    assertThat(beforeReadBack[names.indexOf("SERVED")] + beforeReadBack[names.indexOf("EXPIRED")])
        .isPositive()
        .isEqualTo(beforeReadBack[requestsIndex]);
  }

  @Test
  void refusesANameThatCannotBeWritten() throws IOException {
    assertThat(simulateChain("name=\"\\ud800\"")).isEqualTo(2);
    assertThat(terminal.toString()).contains("name must not have an unpaired surrogate");
  }

  @Test
  void reportsAPhaseThatTimesOutWithoutAStackTrace() throws IOException {
    assertThat(simulateChain("store.service_time=1h", "store.capacity=100")).isEqualTo(3);
    assertThat(terminal.toString()).contains("did not finish within").doesNotContain("\tat ");
  }

  @Test
  void interruptedSeriesLeavesNoPassingResult() throws IOException {
    List<PlannedRun> runs =
        PlannedRun.planRuns(
            ScenarioDocument.parse(SMALL_CHAIN, "test"), ControlSet.parseAll("on", "off"));
    ChainRunner runner =
        (scenario, controls, runDirectory, listener) -> {
          if (controls.equals(ControlSet.OFF)) {
            throw new InterruptedException();
          }
          new SimulatedRunner().run(scenario, controls, runDirectory, listener);
        };
    PrintWriter out = new PrintWriter(terminal);

    assertThatThrownBy(
            () -> new RunSeries(runner, directory.resolve("output"), out, out).executeRuns(runs))
        .isInstanceOf(InterruptedException.class);
    assertThat(readResult().get("exit_status").asInt()).isEqualTo(3);
    assertThat(directory.resolve("output/junit.xml")).content().contains("<error");
  }

  private JsonNode readResult() throws IOException {
    return new ObjectMapper().readTree(directory.resolve("output/result.json").toFile());
  }

  private int simulateChain(String... assignments) throws IOException {
    Path file = Files.writeString(directory.resolve("small.yaml"), SMALL_CHAIN);
    String[] arguments =
        Stream.concat(
                Stream.of(
                    "run",
                    file.toString(),
                    "--simulate",
                    "--output=" + directory.resolve("output")),
                Stream.of(assignments).map(assignment -> "--set=" + assignment))
            .toArray(String[]::new);

    PrintWriter out = new PrintWriter(terminal, true);
    return MarisolCommand.execute(out, out, arguments);
  }
}
