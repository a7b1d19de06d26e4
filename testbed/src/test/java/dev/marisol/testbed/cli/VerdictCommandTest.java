package dev.marisol.testbed.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The verdicts and exit statuses of small simulated runs, as a user sees them. */
@Tag("slow")
class VerdictCommandTest {
  private static final String SMALL_CHAIN =
      """
      duration: 1s
      recovery_window: 5s
      topology: {gateways: 2, booking_nodes: 2, cache_nodes: 2, store_shards: 1}
      """;

  private static final String STEEP_RAMP =
      SMALL_CHAIN
          + """
      workload: {booking_share: 0.15, rate_profile: [{at: 10s, rate: 1000}, {at: 15s, rate: 60000}]}
      """;

  @TempDir Path directory;
  private final StringWriter terminal = new StringWriter();

  @Test
  void failsControlledRunThatDoesNotRecoverUnlessExpected() throws IOException {
    assertThat(runScenario(STEEP_RAMP, "0.04", "on")).isOne();
    assertThat(terminal.toString())
        .containsPattern("recovery +not_applicable")
        .contains("must recover");
    assertThat(runScenario(STEEP_RAMP + "expect: {controls_on: degraded}", "0.04", "on"))
        .as(terminal.toString())
        .isZero();
  }

  @Test
  void takesSpikeOfProfileAsTrigger() throws IOException {
    String yaml =
        // The queues hold 10 s of the spike's first attempts. Retries dominate only after those.
        SMALL_CHAIN.replace("duration: 1s", "duration: 60s")
            + "workload: {rate_profile: [{at: 20s, rate: 30000}, {at: 22s, rate: 300000}, {at: 24s, rate: 30000}]}";
    runScenario(yaml, "0.04", "off,on");
    assertThat(terminal.toString())
        .containsPattern("verdict +collapsed +recovered")
        .containsPattern("per first attempt, worst 10 s +([2-9]|1\\d)\\.")
        .contains(
            "exempt late failures",
            "20.0 s: Trigger: the rate changed, for 4.0 s.",
            "Sustained by: retries");
  }

  @Test
  void predictsPeakOfProfile() throws IOException {
    assertThat(runCommand("validate", writeScenario(STEEP_RAMP), "--scale", "0.04")).isZero();
    assertThat(terminal.toString())
        .contains("from 10s to 15s", "2,400/s", "the peak overloads a shard");
  }

  @Test
  void namesShardThatStaysCollapsed() throws IOException {
    runScenario(
        """
        topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 16, replicas: 1}
        booking: {max_concurrency: 1000000}
        workload: {rate: 3000, booking_share: 1}
        duration: 1s
        recovery_window: 2s
        faults: [{at: 2s, type: slowdown, target: store-3, factor: 10, duration: 2s}]
        """,
        "0.5",
        "off");
    assertThat(terminal.toString()).contains("stayed degraded with store-3 collapsed");
  }

  @Test
  void keepsViolationWhenUnusedCacheIsDelayed() throws IOException {
    String yaml =
        SMALL_CHAIN
            + """
        workload: {rate: 3500, booking_share: 1}
        faults:
          - {at: 5s, type: slowdown, target: store, factor: 5, duration: 2s}
          - {at: 6s, type: delay, target: cache-0, latency: 1ms, duration: 1s}
          - {at: 8s, type: delay, target: cache-0, latency: 1ms, duration: 1s}
        """;
    assertThat(runScenario(yaml, "0.04", "on-without-admission")).isOne();
    assertThat(terminal.toString())
        .contains("violating shed_latency", "'delay cache-0' at 6.000 s touched no traffic");
  }

  @ParameterizedTest
  @CsvSource({"100000, 0", "10, 1"})
  void reportsEachLimitAsTestCase(int maxLostBookings, int expectedFailures) throws IOException {
    String yaml =
        SMALL_CHAIN
            + """
        workload: {rate: 3500, booking_share: 1}
        faults: [{at: 5s, type: surge, factor: 3, duration: 2s}]
        expect:
          controls_on: {max_lost_requests: 100000, max_lost_bookings: %d, max_recovery_seconds: 2.5}
        """
                .formatted(maxLostBookings);
    assertThat(runScenario(yaml, "0.04", "on")).as(terminal.toString()).isEqualTo(expectedFailures);
    assertThat(Files.readString(directory.resolve("output/junit.xml")))
        .contains(
            "tests=\"10\" failures=\"" + expectedFailures, "max_lost_requests", "the limit is 2.5.")
        .contains("\"max_lost_bookings\"><" + (expectedFailures == 0 ? "system-out" : "failure"));
  }

  @ParameterizedTest
  @CsvSource({"shed_latency, 0", "amplification, 1"})
  void reportsDeclaredBrokenPromiseAsFailedWithoutFailingTheRun(
      String declaredPromise, int expectedStatus) throws IOException {
    String yaml =
        SMALL_CHAIN
            + """
        faults: [{at: 2s, type: cpu_limit, target: gateway, cpu: 0.01, duration: 2s}]
        expect: {controls_on: {broken_promises: [%s]}}
        """
                .formatted(declaredPromise);
    assertThat(runScenario(yaml, "0.04", "on")).isEqualTo(expectedStatus);
    assertThat(readFirstRun().at("/promises/shed_latency").toString()).contains("\"fail\"");
  }

  @ParameterizedTest
  @CsvSource({"0.0001, 1000, 0", "0.0001, 300, 1", "1, 1000, 1"})
  void reportsSlowLossesAndLimitsLatency(
      String errorShare, int maxP99LatencyMs, int expectedFailures) throws IOException {
    String yaml =
        SMALL_CHAIN
            + """
        faults:
          - {at: 2s, type: error, target: booking, share: %s, duration: 3s}
          - {at: 6s, type: delay, target: gateway, latency: 200ms, duration: 2s}
        expect: {controls_on: {max_p99_latency_ms: %d}}
        """
                .formatted(errorShare, maxP99LatencyMs);
    runScenario(yaml, "0.04", "on");
    JsonNode run = readFirstRun();
    assertThat(run.required("slow_lost_requests").asLong())
        .isLessThanOrEqualTo(run.get("lost_requests").asLong());
    double answerMillis = run.get("max_answer_p99_latency_ms").doubleValue();
    boolean lostRequests = errorShare.equals("1");
    assertThat(answerMillis).isBetween(300.0, 1000.0);
    assertThat(run.get("max_p99_latency_ms").doubleValue())
        .isEqualTo(lostRequests ? 1e300 : answerMillis);
    assertThat(terminal.toString().contains("no answer")).isEqualTo(lostRequests);
    assertThat(Files.readString(directory.resolve("output/on/timeline.csv")).contains(",1.0E300,"))
        .isEqualTo(lostRequests);
    assertThat(terminal.toString()).contains("requests lost after over 50 ms");
    assertThat(Files.readString(directory.resolve("output/junit.xml")))
        .contains("\"max_p99_latency_ms\"><" + (expectedFailures == 0 ? "system-out" : "failure"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void findsLateFailuresHoweverPartitionIsSplit(int partSeconds) throws IOException {
    StringBuilder yaml = new StringBuilder(SMALL_CHAIN + "faults:\n");
    for (int second = 2; second < 6; second += partSeconds) {
      yaml.append(
          "- {at: %ds, type: partition, target: gateway-0, duration: %ds}\n"
              .formatted(second, partSeconds));
    }
    assertThat(runScenario(yaml.toString(), "0.04", "on-without-failover")).isOne();
    assertThat(terminal.toString()).contains("violating shed_latency");
  }

  @Test
  void matchesExpectationByControlSetAndWarnsOfUnusedOne() throws IOException {
    String yaml =
        SMALL_CHAIN
            + """
        faults: [{at: 2s, type: pause, target: gateway, duration: 2s}]
        expect:
          controls_off: collapsed
          controls_on-without-near-cache+deferred-expiry: {max_lost_requests: 0}
        """;
    assertThat(runScenario(yaml, "0.04", "on-without-deferred-expiry+near-cache")).isOne();
    assertThat(terminal.toString())
        .contains("max_lost_requests: The run had", "expect.controls_off was not checked")
        .doesNotContain("expect.controls_on");
    assertThat(runScenario(yaml + "  controls_off-without-priority: recovered", "0.04", "off"))
        .isEqualTo(2);
    assertThat(terminal.toString()).contains("names the same controls as controls_off");
  }

  @ParameterizedTest
  @CsvSource({"store-0-follower, true", "store-0-leader, false"})
  void warnsOfErrorsOnFollower(String target, boolean expectsWarning) throws IOException {
    runScenario(
        SMALL_CHAIN + "faults: [{at: 5s, type: error, target: %s, duration: 1s}]".formatted(target),
        "0.04",
        "off");
    assertThat(terminal.toString().contains("touched no traffic")).isEqualTo(expectsWarning);
  }

  @Test
  void doesNotBlameLoadAfterHotKeyHasCooled() throws IOException {
    runScenario(
        """
        topology: {gateways: 2, booking_nodes: 2, cache_nodes: 8, store_shards: 1}
        inventory: {trains: 60}
        workload: {rate: 2000}
        store: {capacity: 400}
        cache: {capacity: 3400}
        duration: 10s
        recovery_window: 60s
        faults: [{at: 5s, type: surge, train: 17, share: 0.6, duration: 3s}]
        """,
        "1",
        "off");
    assertThat(readFirstRun().at("/explanation/overload/causes").toString())
        .contains("retries")
        .doesNotContain("excess_load");
  }

  @Test
  void advisesOnlyControlsThatRunLacks() throws IOException {
    runScenario(STEEP_RAMP, "0.04", "off-with-admission");
    assertThat(readFirstRun().at("/explanation/overload/controls").toString())
        .contains("priority")
        .doesNotContain("admission");
  }

  @Test
  void sweepsWithoutVariantsOrOneOfThemAndCellCommandRuns() throws IOException {
    String file =
        writeScenario(
            SMALL_CHAIN
                + """
        workload: {rate: 100}
        faults: [{at: 2s, type: pause, target: cache-0, duration: 100ms}]
        variants: [{name: larger, controls: industry, set: {store.capacity: 7777}}]
        """);
    Path output = directory.resolve("map");
    List<String> sweep =
        List.of(
            "sweep",
            file,
            "--x=workload.rate=100..101",
            "--y=faults.0.duration=100ms..101ms",
            "--rows=0",
            "--seeds=1",
            "--output=" + output);
    for (String option : List.of("--controls=off", "--variant=larger")) {
      assertThat(
              runCommand(Stream.concat(sweep.stream(), Stream.of(option)).toArray(String[]::new)))
          .as(terminal.toString())
          .isZero();
      String command =
          new ObjectMapper()
              .readTree(output.resolve("sweep.json").toFile())
              .at("/panels/0/rows/0/samples/0/command")
              .asText();
      String arguments =
          command.replaceFirst("marisol ", "") + " --output " + directory.resolve("cell");
      assertThat(runCommand(arguments.split(" "))).as(terminal.toString()).isZero();
    }
    assertThat(terminal.toString())
        .containsSubsequence(
            "without the variants [larger]", "Controls industry", "store.capacity=7777");
  }

  @Test
  void ranksVariantThatBreaksPromiseBelowOneThatLosesMore() throws IOException {
    runScenario(
        SMALL_CHAIN
            + """
        faults: [{at: 2s, type: partition, target: gateway-0, duration: 3s}]
        variants:
          - {name: late, controls: on-without-failover}
          - {name: also late, controls: on-without-failover+priority}
          - {name: lossy, set: {faults: [{at: 2s, type: error, target: gateway, duration: 5s}]}}
        """,
        "0.04",
        "on");
    JsonNode runs =
        new ObjectMapper().readTree(directory.resolve("output/result.json").toFile()).get("runs");
    assertThat(runs.at("/0/promises/shed_latency").asText()).isEqualTo("fail");
    assertThat(runs.at("/0/lost_requests").asLong())
        .isLessThan(runs.at("/2/lost_requests").asLong());
    assertThat(terminal.toString()).contains("Best: in 'lossy'");
  }

  @Test
  void namesOriginOfEachRecoveryTimeOfRescue() throws IOException {
    runScenario(
        SMALL_CHAIN + "faults: [{at: 2s, type: surge, factor: 10, duration: 2s}]",
        "0.04",
        "rescue");
    assertThat(Files.readString(directory.resolve("output/report.html")))
        .contains("recovery time from the trigger", "recovery time from the first action")
        .doesNotContain("\"recovery time\"");
  }

  @Test
  void ranksVariantsByLostJourneysAndLimitsThem() throws IOException {
    String yaml =
        SMALL_CHAIN
            + """
        workload: {rate: 6000}
        populations: [{name: people, share: 1, journey: buy}]
        journeys:
          buy: [{request: availability, repeat: 19, think_time: 100ms}, {request: booking}]
        faults: [{at: 5s, type: pause, target: store, duration: 4s}]
        expect: {controls_on: {max_lost_journeys: 100000}}
        variants:
          - {name: give up, controls: "on"}
          - name: refresh
            controls: "on"
            set:
              populations:
                - {name: people, share: 1, journey: buy, refreshes: 20, refresh_delay: 300ms}
          - name: strict
            controls: "on"
            set:
              expect: {controls_on: {max_lost_journeys: 0}}
        """;
    Path output = directory.resolve("output");

    int exitStatus =
        runCommand("run", writeScenario(yaml), "--simulate", "--scale=0.2", "--output=" + output);

    JsonNode runs = new ObjectMapper().readTree(output.resolve("result.json").toFile()).get("runs");
    assertThat(exitStatus).as(terminal.toString()).isOne();
    assertThat(runs.findValuesAsText("rank"))
        .as(terminal.toString())
        .containsExactly("2", "1", "3");
    assertThat(runs.at("/1/lost_journeys").asLong()).isZero();
    assertThat(runs.at("/1/lost_requests").asLong())
        .isGreaterThan(runs.at("/0/lost_requests").asLong());
    for (JsonNode run : runs) {
      JsonNode people = run.at("/populations/0");
      assertThat(people.get("name").asText()).isEqualTo("people");
      for (String key : List.of("request_count", "lost_requests", "lost_journeys", "seats_sold")) {
        assertThat(people.get(key)).as(key).isEqualTo(run.get(key));
      }
      // The starts and the bound depend on no reply.
      assertThat(people.get("journey_count")).isEqualTo(runs.at("/0/journey_count"));
      assertThat(run.get("min_lost_requests")).isEqualTo(runs.at("/0/min_lost_requests"));
      assertThat(run.get("min_lost_requests").asLong())
          .isBetween(1L, run.get("lost_requests").asLong());
    }
    assertThat(terminal.toString())
        .contains("Best: in 'refresh'", "strict: max_lost_journeys: The run had ");
    assertThat(Files.readString(output.resolve("junit.xml")))
        .contains("name=\"max_lost_journeys\"", "people: recovered; lost 0 of ");
    assertThat(Files.readString(output.resolve("report.html")))
        .contains("step 2, booking: reached (lost there)", "Completed journeys");
  }

  @Test
  void headlineLossIsThatOfWelcomeRidersAndAnInvalidRunHasNoRank() throws IOException {
    String yaml =
        """
        duration: 1s
        recovery_window: 2s
        topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
        inventory: {trains: 10, days: 10}
        workload: {rate: 500, booking_share: 0.2}
        populations: [{name: people, share: 0.2}, {name: bots, share: 0.8, unwelcome: true}]
        faults: [{at: 3s, type: pause, target: store, duration: 3s}]
        variants:
          - {name: overloaded, controls: "off", set: {store.capacity: 50}}
          - {name: healthy, controls: "on"}
        """;
    Path output = directory.resolve("output");

    runCommand("run", writeScenario(yaml), "--simulate", "--output=" + output);

    JsonNode runs = new ObjectMapper().readTree(output.resolve("result.json").toFile()).get("runs");
    assertThat(runs.findValuesAsText("rank")).containsExactly("null", "1");
    JsonNode healthy = runs.get(1);
    for (String key : List.of("request_count", "lost_requests", "lost_bookings")) {
      assertThat(healthy.get(key)).isEqualTo(healthy.at("/populations/0/" + key));
      assertThat(healthy.get(key).asLong()).isBetween(1L, healthy.at("/loss/" + key).asLong() / 2);
    }
    assertThat(healthy.get("min_lost_requests").asLong())
        .isLessThanOrEqualTo(healthy.get("lost_requests").asLong());
    assertThat(Files.readString(output.resolve("report.html")))
        .contains("\"lost bookings\",\"value\":\"" + healthy.get("lost_bookings") + '"');
  }

  @Test
  void benchmarkOfStoredResultsKeepsTheirExitStatusAndNamesWhatFailed() throws IOException {
    String yaml =
        """
        duration: 1s
        recovery_window: 1s
        topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
        workload: {rate: 100, booking_share: 0.1}
        expect: {controls_on: {max_p99_latency_ms: 0.001}}
        """;
    assertThat(runScenario(yaml, "1", "on")).isOne();
    terminal.getBuffer().setLength(0);

    assertThat(runCommand("benchmark", "--from", directory.resolve("output").toString())).isOne();
    assertThat(terminal.toString()).contains("| max_p99_latency_ms |");
  }

  @Test
  void sweepDoesNotPassWhileASafetyPromiseIsUnknown() throws IOException {
    String yaml =
        """
        duration: 1s
        recovery_window: 1s
        topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
        inventory: {trains: 10, days: 10}
        workload: {rate: 50, booking_share: 0.2}
        faults: [{at: 2s, type: kill, target: gateway}]
        """;

    int exitStatus =
        runCommand(
            "sweep",
            writeScenario(yaml),
            "--x=booking.retries=0..1",
            "--y=gateway.retries=2..3",
            "--rows=0",
            "--seeds=1",
            "--controls=on",
            "--no-early-stop",
            "--output=" + directory.resolve("map"));

    assertThat(exitStatus).as(terminal.toString()).isEqualTo(3);
    assertThat(terminal.toString()).contains("0 were invalid", "a safety promise is unknown");
  }

  @Test
  void checkOfADamagedRecordLeavesNoEarlierReportInItsOutput() throws IOException {
    Path run = Files.createDirectories(directory.resolve("run"));
    Files.writeString(run.resolve("events-0.jsonl"), "{");
    Path output = Files.createDirectory(directory.resolve("output"));
    Files.writeString(output.resolve("junit.xml"), "<testsuites/>");

    assertThat(runCommand("check", run.toString(), "--output=" + output)).isEqualTo(3);
    assertThat(output.resolve("junit.xml")).doesNotExist();
  }

  private JsonNode readFirstRun() throws IOException {
    return new ObjectMapper()
        .readTree(directory.resolve("output/result.json").toFile())
        .at("/runs/0");
  }

  private int runScenario(String yaml, String scale, String controls) throws IOException {
    return runCommand(
        "run",
        writeScenario(yaml),
        "--simulate",
        "--scale",
        scale,
        "--controls",
        controls,
        "--output",
        directory.resolve("output").toString());
  }

  private String writeScenario(String yaml) throws IOException {
    return Files.writeString(directory.resolve("input.yaml"), yaml).toString();
  }

  private int runCommand(String... arguments) {
    PrintWriter out = new PrintWriter(terminal, true);
    return MarisolCommand.execute(out, out, arguments);
  }
}
