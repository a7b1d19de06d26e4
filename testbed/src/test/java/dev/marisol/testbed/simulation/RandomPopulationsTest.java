package dev.marisol.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.result.PopulationResult;
import dev.marisol.checker.result.RunResult;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testing.Seeds;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The checker derives each journey's end from its attempts, and makes a run invalid if the rider
 * recorded another. So these runs compare the riders with an independent account of their rules.
 */
class RandomPopulationsTest {
  /** A population starts at most 150 journeys/s. This allows for a burst at 1,000/s. */
  private static final long MIN_ARRIVAL_INTERVAL_NANOS = 1_000_000;

  @TempDir Path directory;

  static LongStream streamSeeds() {
    return Seeds.streamSeeds(4);
  }

  private static String drawChoice(SplittableRandom random, String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private static String drawPopulation(SplittableRandom random, String name, String journey) {
    return ("{name: %s, share: 0.5, journey: %s, client_count: %s, identity: %s, refreshes: %d,"
            + " refresh_delay: %s, max_wait: %s,"
            + " rider: {cooperative: %b, retries: %d, timeout: %s, backoff: %s}}")
        .formatted(
            name,
            journey,
            drawChoice(random, "1", "20", "null"),
            drawChoice(random, "stable", "stable", "per_request"),
            random.nextInt(3),
            drawChoice(random, "0s", "1s"),
            drawChoice(random, "0s", "2s", "1m"),
            random.nextBoolean(),
            random.nextInt(5),
            drawChoice(random, "300ms", "1s", "2s"),
            drawChoice(random, "0ms", "200ms"));
  }

  /** Few seats make trains sell out. */
  private static Scenario drawScenario(long seed, String duration, String ttl) {
    SplittableRandom random = new SplittableRandom(seed);
    String yaml =
        """
        seed: %d
        duration: %s
        recovery_window: 2s
        topology: {gateways: 2, booking_nodes: 2, cache_nodes: 2, store_shards: 1}
        inventory: {trains: 20, days: 10, seats: 20}
        workload: {rate: 300}
        cache: {ttl: %s}
        store: {capacity: 500}
        populations: [%s, %s]
        journeys:
          buy:
            - {request: availability, repeat: %d, think_time: %s}
            - {request: booking, repeat: %d}
        faults:
          - {at: 3s, type: surge, factor: 8, duration: 2s}
          - {at: 4s, duration: 2s, %s}
        """
            .formatted(
                seed,
                duration,
                ttl,
                drawPopulation(random, "first", "buy"),
                drawPopulation(random, "second", drawChoice(random, "buy", "null")),
                1 + random.nextInt(3),
                drawChoice(random, "0s", "500ms", "{min: 0s, max: 1s}"),
                1 + random.nextInt(2),
                drawChoice(
                    random,
                    "type: pause, target: gateway-0",
                    "type: restart, target: gateway-1",
                    "type: pause, target: store-0-leader",
                    "type: slowdown, target: store, factor: 10"));
    return ScenarioDocument.parse(yaml, "populations").resolve();
  }

  /** With the short TTL no run outlasts {@code duration}, so all end at the same time. */
  @ParameterizedTest
  @MethodSource("streamSeeds")
  void accountsForTheSameJourneysUnderEveryControlSet(long seed) throws Exception {
    List<RunResult> results = simulateControlSets(drawScenario(seed, "24s", "3s"));

    assertThat(results.stream().map(RandomPopulationsTest::listJourneyCounts).distinct())
        .hasSize(1);
  }

  /**
   * With the long TTL a run can outlast {@code duration}. Its end then follows the confirmed end of
   * its faults, which differs between control sets, and only a later end may add journeys.
   */
  @ParameterizedTest
  @MethodSource("streamSeeds")
  void prolongedRunsDifferOnlyByTheJourneysBetweenTheirEnds(long seed) throws Exception {
    List<RunResult> results = simulateControlSets(drawScenario(seed, "20s", "30s"));
    results.sort(Comparator.comparingLong(result -> result.trigger().endNanos()));

    for (int index = 1; index < results.size(); index++) {
      RunResult earlier = results.get(index - 1);
      RunResult later = results.get(index);
      long gapNanos = later.trigger().endNanos() - earlier.trigger().endNanos();
      long maxAddedCount = gapNanos == 0 ? 0 : 2 + gapNanos / MIN_ARRIVAL_INTERVAL_NANOS;
      for (int population = 0; population < later.populations().size(); population++) {
        long earlierCount = listJourneyCounts(earlier).get(population);
        assertThat(listJourneyCounts(later).get(population))
            .isBetween(earlierCount, earlierCount + maxAddedCount);
      }
    }
  }

  private List<RunResult> simulateControlSets(Scenario scenario) throws Exception {
    List<RunResult> results = new ArrayList<>();
    for (String controls : List.of("off", "on", "on-with-waiting-room")) {
      RunResult result =
          SmallScenarios.simulateAndCheck(
              scenario,
              controls,
              Files.createTempDirectory(directory, "run"),
              SimulationHooks.NONE);

      assertThat(result.invalidReasons()).as(controls).isEmpty();
      assertThat(result.populations().get(0).finishedJourneys()).as(controls).isPositive();
      results.add(result);
    }
    return results;
  }

  private static List<Long> listJourneyCounts(RunResult result) {
    return result.populations().stream().map(PopulationResult::journeyCount).toList();
  }
}
