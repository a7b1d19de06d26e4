package dev.marisol.controls.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RefillModelTest {
  private static final double FOREVER = Double.POSITIVE_INFINITY;
  private static final List<KeyGroup> UNIFORM = List.of(new KeyGroup(50_000, 1));

  @Test
  void writesLeaveJustEnoughLoadsForTheKeysThatTheGoalNeeds() {
    RefillModel model = new RefillModel(UNIFORM, 1000, 0.01, 1e9, FOREVER);

    // At 27,300 requests/s, 727 loads/s cache 87.2% of the keys in 60 s and answer 2.7% more.
    assertThat(model.findMaxRate(new RefillModel.Goal(0.9, 60, 0), 1e5))
        .isCloseTo(27_300, withinPercentage(2));
    assertThat(model.findMaxRate(new RefillModel.Goal(0.9, 60, 40_000), 5e4)).isEqualTo(5e4);
  }

  @Test
  void cacheThatCannotKeepItsKeysAddsLittleToTheSource() {
    RefillModel.Goal goal = new RefillModel.Goal(0.9, 60, 0);

    assertThat(new RefillModel(UNIFORM, 1000, 0, 500, FOREVER).findMaxRate(goal, 1e5))
        .isBetween(1100.0, 1200.0);
    assertThat(new RefillModel(UNIFORM, 1000, 0, 1e9, 1).findMaxRate(goal, 1e5))
        .isBetween(1100.0, 1200.0);
  }

  @Test
  void estimatorMeasuresTheNumberAndShareOfPopularAndRareKeys() {
    PopularityEstimator estimator = new PopularityEstimator(5000);
    SplittableRandom random = new SplittableRandom(1);
    for (int index = 0; index < 500_000; index++) {
      estimator.recordRequest(
          random.nextBoolean() ? random.nextInt(50) : -1 - random.nextInt(5000));
    }
    List<KeyGroup> groups = estimator.listKeyGroups();
    List<KeyGroup> popular =
        groups.stream().filter(group -> group.readShare() / group.keyCount() > 0.001).toList();

    assertThat(groups.stream().mapToDouble(KeyGroup::keyCount).sum())
        .isCloseTo(5050, withinPercentage(5));
    assertThat(popular.stream().mapToDouble(KeyGroup::keyCount).sum())
        .isCloseTo(50, withinPercentage(5));
    assertThat(popular.stream().mapToDouble(KeyGroup::readShare).sum())
        .isCloseTo(0.5, withinPercentage(5));
  }
}
