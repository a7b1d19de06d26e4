package dev.marisol.controls.cache;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MissStreaksTest {
  private static final int KEY_HASH = 1;
  private static final int OTHER_KEY_HASH = 2;

  private final PopularityEstimator popularity = new PopularityEstimator(10_000);
  private final MissStreaks streaks = new MissStreaks(popularity);

  @BeforeEach
  void countEarlierRequests() {
    popularity.restoreCount(OTHER_KEY_HASH, 600_000);
  }

  @Test
  void raisesTheCountOfANewKeyFromItsSixteenthMiss() {
    assertThat(recordMisses(15, 1000)).isEqualTo(15);
    assertThat(recordMisses(1, 1000)).isBetween(300, 600);
  }

  @Test
  void keepsTheCountOfAKeyThatMissesAtItsUsualRate() {
    popularity.restoreCount(KEY_HASH, 600);

    assertThat(recordMisses(20, 1000)).isEqualTo(620);
  }

  @Test
  void restartsAStreakAfterALoad() {
    recordMisses(20, 1000);
    streaks.endStreak(KEY_HASH);

    assertThat(recordMisses(1, 1000)).isEqualTo(21);
  }

  private int recordMisses(int missCount, int requestsBetweenMisses) {
    int count = 0;
    for (int miss = 0; miss < missCount; miss++) {
      popularity.restoreCount(OTHER_KEY_HASH, requestsBetweenMisses);
      count = streaks.recordMiss(KEY_HASH, popularity.recordRequest(KEY_HASH));
    }
    return count;
  }
}
