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
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.ShrinkingMode;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;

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

    RunResult original = simulateDocument(document, ControlSet.ON);
    RunResult shrunk =
        simulateDocument(shrinker.restoreHitRatio(shrinker.shrinkChain(0.5)), ControlSet.ON);

    assertThat(shrunk.run().nodes()).hasSizeLessThan(original.run().nodes().size());
    assertThat(shrunk.verdict()).isEqualTo(original.verdict()).isNotEqualTo(Verdict.INVALID);
    double expectedShare = getShareOfLimit(original);
    assertThat(getShareOfLimit(shrunk))
        .isBetween(0.75 * expectedShare - 0.05, 1.25 * expectedShare + 0.05);
  }

  /**
   * Near its tipping point a chain's outcome depends on chance, so the original is simulated with
   * 15% less load than a reduction that coped, and with 15% more than one that did not.
   */
  @Test
  void acceptedReductionCopesWithTheLoadsThatItsOriginalCopesWith() throws Exception {
    List<Boolean> outcomes = new ArrayList<>();
    List<String> disagreements = new ArrayList<>();
    Random random = new Random(1);
    for (int drawIndex = 0; drawIndex < 20; drawIndex++) {
      String yaml = drawIndex < 12 ? drawScenario(random) : drawHotKeyScenario(random);
      ScenarioDocument document = ScenarioDocument.parse(yaml, "test");
      ScenarioShrinker shrinker = new ScenarioShrinker(document);
      ScenarioDocument reduced = shrinker.restoreHitRatio(shrinker.shrinkChain(0.5));
      if (shrinker.keepsStoreLoad(reduced)) {
        boolean copes = copesWithLoad(reduced);
        outcomes.add(copes);
        String rateFactor = "workload.rate_factor=" + (copes ? 0.85 : 1.15);
        if (copesWithLoad(document.withAssignment(rateFactor)) != copes) {
          disagreements.add("the reduction %s:%n%s".formatted(copes ? "copes" : "fails", yaml));
        }
      }
    }

    assertThat(disagreements).isEmpty();
    assertThat(outcomes).hasSizeGreaterThan(5).contains(true, false);
  }

  private static String drawScenario(Random random) {
    String fault =
        switch (random.nextInt(4)) {
          case 0 -> "surge, factor: %s".formatted(drawNumber(random, 1.1, 2));
          case 1 ->
              "surge, factor: %s, skew: %s"
                  .formatted(drawNumber(random, 1.1, 2), drawNumber(random, 0, 3));
          case 2 ->
              "surge, train: %d, share: %s"
                  .formatted(random.nextInt(5), drawNumber(random, 0.1, 0.6));
          default ->
              "release, day: %d, share: %s, booking_share: %s"
                  .formatted(
                      random.nextInt(20), drawNumber(random, 0.1, 0.9), drawNumber(random, 0, 0.6));
        };
    return """
        topology: {gateways: 4, booking_nodes: 4, cache_nodes: 8, store_shards: 4}
        inventory: {trains: 400, days: 20}
        workload:
          rate_profile: [{at: 0s, rate: %d}, {at: 3s, rate: 1000}]
          booking_share: %s
          train_skew: %s
          day_skew: %s
        booking: %s
        cache: %s
        store: {capacity: %d}
        duration: 1s
        recovery_window: 2s
        faults: [{at: 3s, duration: 6s, type: %s}]
        """
        .formatted(
            random.nextInt(300, 1001),
            drawNumber(random, 0.05, 0.4),
            drawNumber(random, 0, 1.2),
            drawNumber(random, 0, 1),
            drawTier(random),
            drawTier(random),
            random.nextInt(500, 1300),
            fault);
  }

  /** The cache tier has spare capacity on average, so only its busiest node can be overloaded. */
  private static String drawHotKeyScenario(Random random) {
    return """
        topology: {gateways: 2, booking_nodes: 2, cache_nodes: 8, store_shards: 1}
        inventory: {trains: 400, days: 1}
        workload: {rate: 500, booking_share: 0, train_skew: %s}
        cache: {capacity: %d}
        store: {capacity: 100}
        duration: 1s
        recovery_window: 2s
        faults: [{at: 3s, duration: 6s, type: surge, factor: 2}]
        """
        .formatted(drawNumber(random, 0.9, 1.4), random.nextInt(1500, 2500));
  }

  private static String drawTier(Random random) {
    return random.nextBoolean() ? "{}" : "{capacity: %d}".formatted(random.nextInt(1400, 4000));
  }

  private static String drawNumber(Random random, double min, double max) {
    return String.format(Locale.ROOT, "%.2f", random.nextDouble(min, max));
  }

  private static boolean copesWithLoad(ScenarioDocument document) throws Exception {
    RunResult result = simulateDocument(document, ControlSet.OFF);
    return result.verdict() == Verdict.RECOVERED
        && result.loss().lostRequests() < 100 * document.resolve().scale();
  }

  private static double getShareOfLimit(RunResult result) {
    return (double) result.loss().lostRequests() / result.run().limits().maxLostRequests();
  }

  private static RunResult simulateDocument(ScenarioDocument document, ControlSet controls)
      throws Exception {
    Path directory = Files.createTempDirectory("shrunk-scenario");
    try {
      new SimulatedRunner().run(document.resolve(), controls, directory, ProgressListener.SILENT);
      return RunChecker.checkRun(List.of(directory));
    } finally {
      PathUtils.deleteDirectory(directory);
    }
  }
}
