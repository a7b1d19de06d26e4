package dev.marisol.testbed.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.RunChecker;
import dev.marisol.checker.result.Figure;
import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.result.Verdict;
import dev.marisol.node.process.PortLease;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.HostNoise;
import dev.marisol.testbed.hosts.HostList;
import dev.marisol.testbed.hosts.HostSession;
import dev.marisol.testbed.run.ProgressListener;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(900)
class ProcessRunnerIT {
  private static final String LOOPBACK = "127.0.0.1";

  /** Light enough for two busy cores: the store is about half busy before the trigger. */
  private static final String SCENARIO_TEMPLATE =
      """
              duration: 20s
              recovery_window: 2s
              topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1}
              inventory: {trains: 10, days: 120}
              workload: {riders: 10000, rate: 300, booking_share: 0.05}
              rider: {timeout: 2s, retries: 1, protocol: %s}
              gateway: {timeout: 1s}
              booking: {timeout: 500ms, queue_timeout: 5s}
              cache: {ttl: 10s}
              store: {capacity: 150, service_time: 7ms, queue_timeout: 5s}
              faults:
                - {at: 10s, type: slowdown, target: store, factor: 20, duration: 3s}
                - {at: 10s, type: pause, target: store-0-follower, duration: 1s}
              """;

  @TempDir private Path directory;

  @Test
  void staysCollapsedWithControlsOffAndHttp1Riders() throws Exception {
    new ProcessRunner()
        .run(createScenario("http1"), ControlSet.OFF, directory, ProgressListener.SILENT);

    RunResult result = checkSafety(List.of(directory));
    assertOutcome(result, Verdict.COLLAPSED);
    assertThat(result.periods().last().get(Figure.GOODPUT)).isLessThan(0.5);
    // The cause is the store's queue, not the host.
    assertThat(result.periods().last().get(Figure.STORE_UTILIZATION)).isGreaterThan(0.8);
  }

  @Test
  void recoversWithControlsOnAcrossThreeHosts() throws Exception {
    RunResult result = checkSafety(runOnThreeHosts(createScenario("h2c")));

    assertOutcome(result, Verdict.RECOVERED);
    assertThat(result.periods().last().get(Figure.GOODPUT)).isGreaterThan(0.9);
    assertThat(result.faults()).hasSize(2);
  }

  private List<Path> runOnThreeHosts(Scenario scenario) throws Exception {
    List<String> names = Collections.nCopies(3, LOOPBACK);
    List<Path> shares = new ArrayList<>();
    ExecutorService executor = Executors.newCachedThreadPool();
    try (PortLease ports = new PortLease()) {
      int basePort = ports.acquirePorts(names.size() + 3 * scenario.topology().countNodes());
      List<Callable<Path>> hosts = new ArrayList<>();
      for (int index = 0; index < names.size(); index++) {
        HostList list =
            HostList.parseEntries(names, index, 2, basePort, LOOPBACK, "0123456789abcdef");
        Path share = Files.createTempDirectory(directory, "host");
        hosts.add(
            () -> {
              try (HostSession session = new HostSession(list, List.of("on"))) {
                assertThat(session.findFirstRun()).isZero();
                session.joinRun();
                new ProcessRunner(session, CompletableFuture.completedFuture(null))
                    .run(scenario, ControlSet.ON, share, ProgressListener.SILENT);
                session.finishRun();
              }
              return share;
            });
      }
      for (Future<Path> share : executor.invokeAll(hosts)) {
        shares.add(share.get());
      }
    } finally {
      executor.shutdownNow();
    }

    return shares;
  }

  private static RunResult checkSafety(List<Path> directories) throws Exception {
    HostNoise.removeHostSamples(directories);
    RunResult result = RunChecker.checkRun(directories);
    assertThat(result.safety().acknowledgedBookings()).isPositive();
    assertThat(List.of(Promise.DURABILITY, Promise.NO_DOUBLE_SALE, Promise.STALENESS))
        .map(promise -> result.getPromise(promise).status())
        .containsOnly(PromiseStatus.PASS);
    return result;
  }

  private static Scenario createScenario(String protocol) {
    return ScenarioDocument.parse(SCENARIO_TEMPLATE.formatted(protocol), "small").resolve();
  }

  private static void assertOutcome(RunResult result, Verdict expected) {
    assertThat(result.verdict()).as("%s", result.invalidReasons()).isEqualTo(expected);
    assertThat(result.periods().preTrigger().get(Figure.GOODPUT)).isGreaterThan(0.9);
  }
}
