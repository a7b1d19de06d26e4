package dev.marisol.controls.cache;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PopularityEstimatorTest {
  private final PopularityEstimator estimator = new PopularityEstimator(1000);

  @Test
  void ranksAPopularKeyAboveRareOnes() {
    int popularCount = 0;
    int maxRareCount = 0;
    for (int key = 1; key <= 1000; key++) {
      popularCount = estimator.recordRequest(0);
      maxRareCount = Math.max(maxRareCount, estimator.recordRequest(key));
    }

    assertThat(popularCount).isEqualTo(1000);
    assertThat(maxRareCount).isLessThan(5);
  }

  @Test
  void forgetsAKeyThatIsNoLongerRequested() {
    for (int count = 0; count < 200; count++) {
      estimator.recordRequest(0);
    }
    for (int count = 0; count < 1_000_000; count++) {
      estimator.recordRequest(1);
    }

    assertThat(estimator.recordRequest(0)).isEqualTo(1);
  }
}
