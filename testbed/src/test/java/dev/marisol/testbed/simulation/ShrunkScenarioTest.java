package dev.marisol.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.RunChecker;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.result.Verdict;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.run.ProgressListener;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testbed.scenario.ScenarioShrinker;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.ShrinkingMode;
import org.apache.commons.io.file.PathUtils;

/** Compares simulations of a scenario and of its automatic reduction. */
class ShrunkScenarioTest {
  private static final String YAML =
      """
      topology: {gateways: 4, booking_nodes: 4, cache_nodes: 8, store_shards: 4}
      inventory: {trains: 200, days: 4}
      workload: {rate: 1000, booking_share: 0.2, train_skew: 0, day_skew: 0}
      gateway: {capacity: 1600}
      store: {capacity: 4000}
      duration: 1s
      recovery_window: 4s
      expect: {controls_on: {max_lost_requests: 1000}}
      """;

  @Provide
  Arbitrary<String> generateFaults() {
    return Arbitraries.of(
        "type: kill, target: [store-1-0, store-2-1, store-3-2]",
        "type: kill, target: [booking-0, booking-1]",
        "type: kill, target: gateway-3",
        "type: error, target: store-3, duration: 8s",
        "type: error, target: booking, duration: 3s",
        "type: pause, target: store, duration: 4s",
        "type: surge, factor: 3, duration: 3s");
  }

  @Property(shrinking = ShrinkingMode.OFF, seed = "1")
  void hasTheVerdictOfTheOriginalAndUsesTheSameShareOfItsLossLimit(
      @ForAll("generateFaults") String fault) throws Exception {
    ScenarioDocument document =
        ScenarioDocument.parse(YAML, "test").withAssignment("faults.0={at: 2s, " + fault + "}");
    ScenarioShrinker shrinker = new ScenarioShrinker(document);

    RunResult original = simulateDocument(document);
    RunResult shrunk = simulateDocument(shrinker.restoreHitRatio(shrinker.shrinkChain(0.5)));

    assertThat(shrunk.run().nodes()).hasSizeLessThan(original.run().nodes().size());
    assertThat(shrunk.verdict()).isEqualTo(original.verdict()).isNotEqualTo(Verdict.INVALID);
    double expectedShare = getShareOfLimit(original);
    assertThat(getShareOfLimit(shrunk))
        .isBetween(0.75 * expectedShare - 0.05, 1.25 * expectedShare + 0.05);
  }

  private static double getShareOfLimit(RunResult result) {
    return (double) result.loss().lostRequests() / result.run().limits().maxLostRequests();
  }

  private static RunResult simulateDocument(ScenarioDocument document) throws Exception {
    Path directory = Files.createTempDirectory("shrunk-scenario");
    try {
      new SimulatedRunner()
          .run(document.resolve(), ControlSet.ON, directory, ProgressListener.SILENT);
      return RunChecker.checkRun(List.of(directory));
    } finally {
      PathUtils.deleteDirectory(directory);
    }
  }
}
