package dev.marisol.testbed.hosts;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.RunChecker;
import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.result.Verdict;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.run.ProgressListener;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testbed.simulation.SimulatedRunner;
import dev.marisol.testbed.simulation.SimulationHooks;
import dev.marisol.testing.Seeds;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.apache.commons.lang3.function.Failable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Divides simulated runs among hosts, and checks them over the hosts' connections. */
@Timeout(300)
@Tag("slow")
class SharedCheckTest {
  private static final String SCENARIO =
      """
      duration: 1s
      recovery_window: 2s
      topology: {gateways: 2, booking_nodes: 2, cache_nodes: 2, store_shards: 2}
      inventory: {trains: 20, days: 120}
      workload: {riders: 10000, rate: 400, booking_share: 0.05}
      cache: {ttl: 10s}
      store: {capacity: 250}
      """;

  /** The second has a rescue, for which the histories are analysed twice. */
  private static final List<String> INCIDENTS =
      List.of(
          "faults: [{at: 4s, type: pause, target: store-0, duration: 3s}]\n",
          """
          faults: [{at: 4s, type: slowdown, target: store, factor: 20, duration: 3s}]
          actions: [{at: 9s, type: set_controls, controls: on}]
          """,
          "faults: [{at: 4s, type: flush, target: cache}, {at: 5s, type: kill, target: gateway-1}]\n",
          """
          faults: [{at: 4s, type: restart, target: booking, duration: 2s}]
          populations:
            - {name: people, share: 0.7, journey: buy}
            - {name: bots, share: 0.3, client_count: 20, unwelcome: true}
          journeys:
            buy: [{request: availability, repeat: 9, think_time: 200ms}, {request: booking}]
          """);

  @TempDir private Path directory;

  static LongStream listSeeds() {
    return Seeds.streamSeeds(8);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void equalsCheckOfAllDirectoriesAndOfTheUndividedRecord(long seed) throws Exception {
    SplittableRandom random = new SplittableRandom(seed);
    Path whole = simulateRun(seed);
    try (LoopbackSessions sessions =
        new LoopbackSessions(random.nextInt(2, 12), random.nextInt(3))) {
      List<Path> shares = splitRecord(whole, sessions, random.nextInt(4));

      RunResult result = checkShares(sessions, shares, new ArrayList<>());

      assertThat(result)
          .usingRecursiveComparison()
          .withComparatorForType(Double::compare, Double.class)
          .isEqualTo(RunChecker.checkRun(shares));
      RunResult undivided = RunChecker.checkRun(List.of(whole));
      assertThat(undivided.invalidReasons()).isEmpty();
      // Each history has its own budget of exemptions, and its own examples.
      assertThat(result)
          .usingRecursiveComparison()
          .withComparatorForType(Double::compare, Double.class)
          .ignoringFields("run", "refusals", "promises")
          .isEqualTo(undivided);
      assertThat(result.refusals().lateFailures() + result.refusals().exemptLateFailures())
          .isEqualTo(
              undivided.refusals().lateFailures() + undivided.refusals().exemptLateFailures());
      assertThat(List.of(Promise.values()))
          .filteredOn(promise -> promise != Promise.SHED_LATENCY)
          .allSatisfy(
              promise ->
                  assertThat(result.getPromise(promise)).isEqualTo(undivided.getPromise(promise)));
    }
  }

  @Test
  void equalsCheckOfTheRemainingDirectoriesWhenTheFirstReporterIsLost() throws Exception {
    try (LoopbackSessions sessions = new LoopbackSessions(3, 2)) {
      List<Path> shares = splitRecord(simulateRun(0), sessions, 0);
      sessions.stopHost(sessions.hosts.get(3));
      List<String> warnings = new ArrayList<>();

      RunResult result = checkShares(sessions, shares, warnings);

      assertThat(warnings)
          .containsExactly("Without the record of host 3 (127.0.0.1): it was lost.");
      assertThat(result.invalidReasons()).contains("the history of generator 0 is missing");
      assertThat(result)
          .usingRecursiveComparison()
          .withComparatorForType(Double::compare, Double.class)
          .isEqualTo(
              RunChecker.checkRun(
                  sessions.hosts.stream().map(host -> shares.get(host.index())).toList()));
    }
  }

  @Test
  void givesTheVerdictWhenANodeHostIsLostAfterTheRunHasEnded() throws Exception {
    Path whole = simulateRun(1);
    try (LoopbackSessions sessions = new LoopbackSessions(12, 1)) {
      List<Path> shares = splitRecord(whole, sessions, 0);
      // Host 5 has only a cache node, so the record needs no copies of its samples.
      sessions.hosts.forEach(host -> host.group().close());
      sessions.stopHost(sessions.hosts.get(5));

      RunResult result = checkShares(sessions, shares, new ArrayList<>());

      assertThat(result.verdict()).as("%s", result.invalidReasons()).isEqualTo(Verdict.RECOVERED);
      assertThat(result.faults()).hasSize(1);
      assertThat(result)
          .usingRecursiveComparison()
          .withComparatorForType(Double::compare, Double.class)
          .isEqualTo(
              RunChecker.checkRun(
                  sessions.hosts.stream().map(host -> shares.get(host.index())).toList()));
    }
  }

  private Path simulateRun(long seed) throws Exception {
    int variantCount = 2 * INCIDENTS.size();
    int variant = Math.floorMod(seed, variantCount);
    String yaml = SCENARIO + "seed: " + seed + "\n" + INCIDENTS.get(variant / 2);
    Path whole = Files.createDirectory(directory.resolve("whole"));
    new SimulatedRunner(SimulationHooks.NONE)
        .run(
            ScenarioDocument.parse(yaml, "shared").resolve(),
            variant % 2 == 0 ? ControlSet.OFF : ControlSet.ON,
            whole,
            ProgressListener.SILENT);
    return whole;
  }

  private List<Path> splitRecord(Path whole, LoopbackSessions sessions, int extraGeneratorCount)
      throws Exception {
    List<Path> shares =
        sessions.callOnHosts(host -> Files.createDirectory(directory.resolve("" + host.index())));
    HostList hosts = sessions.hostList;
    RecordSplitter.splitRecord(
        whole, hosts, hosts.generatorHostCount() + extraGeneratorCount, shares);
    return shares;
  }

  private static RunResult checkShares(
      LoopbackSessions sessions, List<Path> shares, List<String> warnings) throws Exception {
    List<RunResult> results = new ArrayList<>();
    sessions.callOnHosts(
        host -> {
          try (SharedCheck check =
              new SharedCheck(host.session(), List.of(shares.get(host.index())), warnings::add)) {
            check.offerRun(0);
            return host.session()
                .agreeOnReport(
                    () -> {
                      results.add(Failable.get(() -> check.checkRun(0).orElseThrow()));
                      return 0;
                    });
          }
        });
    assertThat(results).hasSize(1);
    return results.get(0);
  }
}
