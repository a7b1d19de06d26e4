package dev.marisol.testbed.chain;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.services.settings.Tier;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testbed.simulation.SimulationHooks;
import dev.marisol.testing.SlowSimulation;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Pauses one node for 5 s before each of a series of consecutive clock readings, while seats are
 * sold through its sibling. It resumes with no change feed that could repair what it holds.
 */
@SlowSimulation
class PausedReadTest {
  private static final int READING_COUNT = 80;
  private static final String SCENARIO =
      """
      duration: 8s
      faults: [{at: 1s, target: cache, %s}]
      recovery_window: 1s
      topology: {gateways: 2, booking_nodes: 2, cache_nodes: 2, store_shards: 1, replicas: 1}
      inventory: {trains: 6, days: 2, seats: 600}
      workload: {rate: 150, booking_share: 0.2}
      cache: {ttl: 30s, change_feed: false}
      store: {capacity: 400}
      """;

  @TempDir Path outputDirectory;

  @ParameterizedTest
  @CsvSource({"GATEWAY, on", "BOOKING, on-without-edge-cache", "CACHE, on-without-edge-cache"})
  void pauseNeverMakesASeatMapLookFresh(Tier tier, String controls) throws Exception {
    assertThat(listVerdicts(tier, controls, UnaryOperator.identity()))
        .containsOnly(PromiseStatus.PASS);
  }

  @Test
  void findsAnAgeThatIsSubtractedFromALaterReading() throws Exception {
    assertThat(
            listVerdicts(
                Tier.BOOKING, "on-without-edge-cache", PlantedBugs::subtractAgeFromLaterReading))
        .contains(PromiseStatus.FAIL);
  }

  private List<PromiseStatus> listVerdicts(
      Tier tier, String controls, UnaryOperator<Environment> bug) throws Exception {
    // After either fault the node stores every seat map that it receives.
    String scenario =
        SCENARIO.formatted(tier == Tier.CACHE ? "type: flush" : "type: restart, duration: 5s");
    int pausedIndex =
        ScenarioDocument.parse(scenario, "test").resolve().topology().getFirstIndex(tier);
    List<PromiseStatus> verdicts = new ArrayList<>();
    for (int index = 0; index < READING_COUNT; index++) {
      int readingNumber = index + 1;
      SimulationHooks hooks =
          new SimulationHooks() {
            @Override
            public Environment decorateEnvironment(int nodeIndex, Environment environment) {
              return nodeIndex == pausedIndex ? bug.apply(environment) : environment;
            }

            @Override
            public void onMeasuredPeriodStart(SimulatedWorld world) {
              world
                  .getLoop()
                  .schedule(
                      SECONDS.toNanos(1),
                      () ->
                          world
                              .getNode(pausedIndex)
                              .pauseBeforeReading(readingNumber, SECONDS.toNanos(5)));
            }
          };
      verdicts.add(
          CheckedSimulation.runAndCheck(scenario, controls, hooks, outputDirectory)
              .getPromise(Promise.STALENESS)
              .status());
    }
    return verdicts;
  }
}
