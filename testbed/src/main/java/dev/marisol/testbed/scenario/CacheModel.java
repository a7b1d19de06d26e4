package dev.marisol.testbed.scenario;

import dev.marisol.services.settings.Eviction;
import java.util.function.IntToDoubleFunction;

/**
 * The steady state of the cache tier under Poisson reads at a constant rate.
 *
 * <p>A key read {@code r} times per second, with a lifetime of {@code T} seconds from its fill, is
 * present with probability {@code rT / (1 + rT)}. If those entries exceed {@code max_entries}, the
 * probability is capped by Che's approximation for LRU, {@code 1 - exp(-rC)}, with the
 * characteristic time {@code C} at which the cache is exactly full. With eviction by frequency, a
 * key is resident with probability {@code 1 - exp(-(rC)^4)}: a threshold on its rate, blurred by
 * the noise of its count. With journeys, {@code r} is {@link ReadPattern#getIndependentRate}.
 */
public final class CacheModel {
  private static final int BISECTION_STEPS = 24;
  private static final double MAX_CHARACTERISTIC_SECONDS = 1e7;

  private final IntToDoubleFunction probabilityOfKey;
  private final int keyCount;
  private final ReadPattern reads;
  private final double lifetimeSeconds;
  private final Eviction eviction;
  private final double characteristicSeconds;

  /** Models {@code scenario} at {@code requestRate} requests/s, bookings included. */
  public CacheModel(Scenario scenario, double requestRate) {
    probabilityOfKey = scenario.createKeyDistribution()::getProbability;
    keyCount = scenario.inventory().countKeys();
    reads = ReadPattern.fromScenario(scenario, requestRate);
    lifetimeSeconds = scenario.cache().getEntryLifetime().toNanos() / 1e9;
    eviction = scenario.cache().eviction();
    characteristicSeconds =
        findCharacteristicSeconds(
            (double) scenario.cache().maxEntries() * scenario.topology().cacheNodes());
  }

  /** Returns the probability that a read of {@code key} is a hit. */
  public double getHitProbability(int key) {
    double presence = getPresenceProbability(key, characteristicSeconds);
    double keyRate = getReadRate(key);
    double repeatShare =
        keyRate == 0
            ? 0
            : 1 - reads.getIndependentRate(probabilityOfKey.applyAsDouble(key)) / keyRate;
    // Eviction by frequency does not admit a rare key, so its repeated reads miss too.
    double admission =
        eviction == Eviction.FREQUENCY
            ? getResidentProbability(keyRate * characteristicSeconds)
            : 1;
    return presence + (admission - presence) * repeatShare;
  }

  public double computeHitRatio() {
    return sumOverKeys(key -> probabilityOfKey.applyAsDouble(key) * getHitProbability(key));
  }

  private double getPresenceProbability(int key, double evictionSeconds) {
    double keyRate = reads.getIndependentRate(probabilityOfKey.applyAsDouble(key));
    double unexpired = keyRate * lifetimeSeconds / (1 + keyRate * lifetimeSeconds);
    if (eviction == Eviction.FREQUENCY) {
      return unexpired * getResidentProbability(getReadRate(key) * evictionSeconds);
    }
    return evictionSeconds >= lifetimeSeconds
        ? unexpired
        : Math.min(unexpired, -StrictMath.expm1(-keyRate * evictionSeconds));
  }

  private double findCharacteristicSeconds(double maxEntries) {
    double low = 0;
    double high = lifetimeSeconds;
    // Expired entries keep their rank, so they take room for longer than the lifetime.
    while (eviction == Eviction.FREQUENCY
        && high < MAX_CHARACTERISTIC_SECONDS
        && countEntries(high) <= maxEntries) {
      high *= 100;
    }
    if (countEntries(high) <= maxEntries) {
      return high;
    }
    for (int step = 0; step < BISECTION_STEPS; step++) {
      double middle = (low + high) / 2;
      if (countEntries(middle) > maxEntries) {
        high = middle;
      } else {
        low = middle;
      }
    }
    return low;
  }

  private double countEntries(double evictionSeconds) {
    return sumOverKeys(
        key ->
            switch (eviction) {
              case LRU -> getPresenceProbability(key, evictionSeconds);
              case FREQUENCY -> getResidentProbability(getReadRate(key) * evictionSeconds);
            });
  }

  private double getReadRate(int key) {
    return reads.readRate() * probabilityOfKey.applyAsDouble(key);
  }

  private static double getResidentProbability(double readCount) {
    return -StrictMath.expm1(-readCount * readCount * readCount * readCount);
  }

  private double sumOverKeys(IntToDoubleFunction term) {
    double sum = 0;
    for (int key = 0; key < keyCount; key++) {
      sum += term.applyAsDouble(key);
    }
    return sum;
  }
}
