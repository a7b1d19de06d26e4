package dev.marisol.testbed.load;

import java.util.function.IntToDoubleFunction;
import java.util.random.RandomGenerator;

/**
 * Independent reads. A key read {@code r} times a second is within its TTL with probability {@code
 * r * ttl / (1 + r * ttl)}.
 */
record PoissonKeyHistory(IntToDoubleFunction rateOfKey, double lifetimeSeconds)
    implements KeyHistory {
  @Override
  public double sampleIdleSeconds(int key, RandomGenerator random) {
    return random.nextExponential() / rateOfKey.applyAsDouble(key);
  }

  /**
   * A read either fills the entry or hits one of an earlier fill, which has since survived each gap
   * between reads that could have exceeded {@code evictionSeconds}.
   */
  @Override
  public double sampleTtlAtLastRead(int key, double evictionSeconds, RandomGenerator random) {
    double rate = rateOfKey.applyAsDouble(key);
    double evictionRate = Math.max(1e-12, rate * StrictMath.exp(-rate * evictionSeconds));
    double evictedShare = -StrictMath.expm1(-evictionRate * lifetimeSeconds);
    double hitsPerFill = (rate - evictionRate) * evictedShare / evictionRate;
    return random.nextDouble() * (1 + hitsPerFill) < 1
        ? lifetimeSeconds
        : lifetimeSeconds + StrictMath.log1p(-random.nextDouble() * evictedShare) / evictionRate;
  }
}
