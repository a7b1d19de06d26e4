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
 * the noise of its count.
 */
public final class CacheModel {
  private static final int BISECTION_STEPS = 24;
  private static final double MAX_CHARACTERISTIC_SECONDS = 1e7;

  private final IntToDoubleFunction probabilityOfKey;
  private final int keyCount;
  private final double readRate;
  private final double lifetimeSeconds;
  private final Eviction eviction;
  private final double characteristicSeconds;

  /** Models {@code scenario} at {@code requestRate} requests/s, bookings included. */
  public CacheModel(Scenario scenario, double requestRate) {
    probabilityOfKey = scenario.createKeyDistribution()::getProbability;
    keyCount = scenario.inventory().countKeys();
    readRate = requestRate * (1 - scenario.workload().bookingShare());
    lifetimeSeconds = scenario.cache().getEntryLifetime().toNanos() / 1e9;
    eviction = scenario.cache().eviction();
    characteristicSeconds =
        findCharacteristicSeconds(
            (double) scenario.cache().maxEntries() * scenario.topology().cacheNodes());
  }

  /** Returns the probability that {@code key} is cached at a random time. */
  public double getPresenceProbability(int key) {
    return getPresenceProbability(key, characteristicSeconds);
  }

  public double computeHitRatio() {
    return sumOverKeys(key -> probabilityOfKey.applyAsDouble(key) * getPresenceProbability(key));
  }

  private double getPresenceProbability(int key, double evictionSeconds) {
    double keyRate = readRate * probabilityOfKey.applyAsDouble(key);
    double unexpired = keyRate * lifetimeSeconds / (1 + keyRate * lifetimeSeconds);
    if (eviction == Eviction.FREQUENCY) {
      return unexpired * getResidentProbability(keyRate * evictionSeconds);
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
              case FREQUENCY ->
                  getResidentProbability(
                      readRate * probabilityOfKey.applyAsDouble(key) * evictionSeconds);
            });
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
