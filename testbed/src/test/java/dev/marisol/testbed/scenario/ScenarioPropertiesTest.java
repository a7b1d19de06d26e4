package dev.marisol.testbed.scenario;

import static dev.marisol.testbed.scenario.ScenarioDocumentTest.parseScenario;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import dev.marisol.testing.SlowSimulation;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.DoubleRange;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.StringLength;

@SlowSimulation
class ScenarioPropertiesTest {
  private static final String COMPLETE_YAML =
      ScenarioDocument.load("random-faults")
          .withAssignment("random_faults.count=8")
          .resolve()
          .yaml();

  @Property(tries = 1500, seed = "1")
  void mutatedFileIsRefusedByNameOrLoadsReproducibly(
      @ForAll long positionSeed,
      @ForAll @IntRange(max = 12) int deletedCount,
      @ForAll
          @StringLength(max = 5)
          @Chars({
            '0', '9', '-', '.', 'e', 's', ':', ' ', '\n', '{', '}', '[', ']', ',', '&', '*', '!',
            '"', '~', '?', '\0', 'é'
          })
          String inserted) {
    int position =
        new SplittableRandom(positionSeed).nextInt(COMPLETE_YAML.length() - deletedCount);
    String yaml =
        new StringBuilder(COMPLETE_YAML)
            .replace(position, position + deletedCount, inserted)
            .toString();
    Scenario scenario;
    try {
      scenario = parseScenario(yaml);
    } catch (ScenarioException e) {
      assertThat(e).hasMessageStartingWith("test.yaml:");
      return;
    }
    assertThat(parseScenario(scenario.yaml())).isEqualTo(scenario);
  }

  @Property(tries = 200, seed = "1")
  void formattedDurationParsesBack(@ForAll @LongRange(max = 86_400_000_000_000L) long nanos) {
    assertThat(Durations.parse(Durations.format(Duration.ofNanos(nanos))))
        .contains(Duration.ofNanos(nanos));
  }

  @Property(tries = 30, seed = "1")
  void randomFaultsNeverRemoveTwoReplicasOfAShardAtOnce(@ForAll long seed) {
    String yaml =
        """
        seed: %d
        faults: [{at: 30s, type: kill, target: store-0-1}]
        random_faults: {count: 80, mean_gap: 500ms}
        """
            .formatted(seed);
    Scenario scenario = parseScenario(yaml);

    assertThat(scenario.faults()).hasSize(81).isEqualTo(parseScenario(yaml).faults());
    for (int shard = 0; shard < scenario.topology().storeShards(); shard++) {
      String prefix = "store-" + shard + "-";
      List<Fault> outages =
          scenario.faults().stream()
              .filter(
                  fault ->
                      fault.targets().stream().anyMatch(target -> target.name().startsWith(prefix)))
              .toList();
      for (int index = 1; index < outages.size(); index++) {
        assertThat(outages.get(index - 1)).isNotInstanceOf(Fault.Kill.class);
        assertThat(outages.get(index).at())
            .isGreaterThan(outages.get(index - 1).getEnd().plus(RandomFaults.CATCH_UP_TIME));
      }
    }
  }

  @Example
  void randomFaultsDependOnTheSeedAndCoverEveryType() {
    ScenarioDocument document = ScenarioDocument.load("random-faults");
    List<Fault> faults = document.resolve().faults();

    assertThat(faults).isNotEqualTo(document.withAssignment("seed=2").resolve().faults());
    assertThat(faults.stream().map(Fault::type).distinct()).hasSize(7);
  }

  @Example
  void randomFaultsThatNoNodeCanTakeAreRefused() {
    assertThatThrownBy(
            () ->
                parseScenario(
                    """
                    topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, replicas: 1}
                    random_faults: {count: 1, types: [pause]}
                    """))
        .hasMessageContaining("random_faults.count must be a number of faults that fit");
  }

  @Property(tries = 15, seed = "1")
  void sampledKeysFollowZipf(
      @ForAll @IntRange(min = 1, max = 40) int trains, @ForAll @DoubleRange(max = 2) double skew) {
    int sampleCount = 100_000;
    KeyDistribution keys =
        parseScenario(
                "{inventory: {trains: %d, days: 2}, workload: {train_skew: %s}}"
                    .formatted(trains, skew))
            .createKeyDistribution();
    SplittableRandom random = new SplittableRandom(1);
    KeyGroup allKeys = new KeyGroup(new KeyGroup.Range(0, trains), new KeyGroup.Range(0, 2));
    int[] counts = new int[2 * trains];
    for (int sample = 0; sample < sampleCount; sample++) {
      counts[keys.sampleKey(allKeys, random)]++;
    }

    for (int key = 0; key < counts.length; key++) {
      int train = key / 2;
      double weight = Math.pow(train + 1, -skew) / (key % 2 + 1);
      double expectedCount = sampleCount * keys.getProbability(key);
      assertThat(keys.getProbability(key) / keys.getProbability(0)).isCloseTo(weight, within(1e-9));
      assertThat((double) counts[key])
          .isCloseTo(expectedCount, within(5 * Math.sqrt(expectedCount) + 1));
    }
  }
}
