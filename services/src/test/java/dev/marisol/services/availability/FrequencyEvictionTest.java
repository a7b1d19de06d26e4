package dev.marisol.services.availability;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.cache.PopularityEstimator;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FrequencyEvictionTest {
  private static final int CAPACITY = 500;
  private static final int KEY_COUNT = 5000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Set<Integer> cachedKeys = new HashSet<>();
  private final PopularityEstimator popularity = new PopularityEstimator(4 * CAPACITY);
  private final EvictionPolicy frequency = new FrequencyEviction(() -> CAPACITY, popularity);

  @Test
  void missesLittleMoreThanTheBestChoiceOfKeysAndLessThanLru() {
    double bestHitRatio = Math.log(CAPACITY + 1) / Math.log(KEY_COUNT);
    measureHitRatio(frequency, 0);
    assertThat(measureHitRatio(frequency, 0)).isGreaterThan(bestHitRatio - 0.01);

    cachedKeys.clear();
    assertThat(measureHitRatio(new LruEviction(CAPACITY), 0)).isLessThan(bestHitRatio - 0.05);
  }

  @Test
  void followsAShiftInPopularity() {
    double hitRatio = measureHitRatio(frequency, 0);
    measureHitRatio(frequency, KEY_COUNT);

    assertThat(measureHitRatio(frequency, KEY_COUNT)).isGreaterThan(hitRatio - 0.02);
  }

  /** Reads keys from {@code firstKey} on, with a probability inverse to their rank. */
  private double measureHitRatio(EvictionPolicy policy, int firstKey) {
    int readCount = 400_000;
    int hitCount = 0;
    for (int read = 0; read < readCount; read++) {
      int key = firstKey + (int) Math.pow(KEY_COUNT, random.nextDouble());
      popularity.recordRequest(key);
      policy.recordRead(key);
      if (cachedKeys.add(key)) {
        cachedKeys.remove(policy.addKey(key));
      } else {
        hitCount++;
      }
    }
    assertThat(cachedKeys).hasSize(CAPACITY);
    return (double) hitCount / readCount;
  }
}
