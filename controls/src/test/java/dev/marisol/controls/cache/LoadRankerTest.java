package dev.marisol.controls.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.Priority;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoadRankerTest {
  private final LoadRanker ranker = new LoadRanker();

  @Test
  void keepsPriorityOfCriticalAndUncountedReads() {
    assertThat(ranker.rankLoad(Priority.CRITICAL, 1)).isEqualTo(Priority.CRITICAL);
    assertThat(ranker.rankLoad(Priority.BACKGROUND, LoadRanker.UNCOUNTED))
        .isEqualTo(Priority.BACKGROUND);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1000})
  void ranksByCountRelativeToRecentLoads(int rareCount) {
    double rareLevelSum = 0;
    double popularLevelSum = 0;
    for (int loadIndex = 0; loadIndex < 1000; loadIndex++) {
      rareLevelSum += ranker.rankLoad(Priority.NORMAL, rareCount).level();
      popularLevelSum += ranker.rankLoad(Priority.NORMAL, 8 * rareCount).level();
    }
    assertThat(rareLevelSum / 1000).isLessThan(Priority.ofRank(0.3).level());
    assertThat(popularLevelSum / 1000).isGreaterThan(Priority.ofRank(0.7).level());
  }
}
