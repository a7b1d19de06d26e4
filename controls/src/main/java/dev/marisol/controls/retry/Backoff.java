package dev.marisol.controls.retry;

import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * The delay before each retry: {@code min(maxNanos, initialNanos * multiplier^retryIndex)}, less
 * its jitter.
 *
 * @param initialNanos the delay before the first retry; at least 0
 * @param multiplier at least 1
 * @param maxNanos at least {@code initialNanos}
 * @param jitter how much of each delay is random
 */
public record Backoff(long initialNanos, double multiplier, long maxNanos, Jitter jitter) {
  /** Retries at once. */
  public static final Backoff NONE = fixed(Duration.ZERO);

  /**
   * The random part of a delay, which keeps callers that failed together from retrying together.
   */
  public enum Jitter {
    /** The whole delay. */
    NONE,
    /** Uniform between half the delay and the whole. */
    EQUAL,
    /** Uniform between zero and the whole delay. */
    FULL
  }

  /** Validates the components. */
  public Backoff {
    if (initialNanos < 0 || maxNanos < initialNanos) {
      throw new IllegalArgumentException(
          "expected 0 <= initialNanos <= maxNanos, got " + initialNanos + " and " + maxNanos);
    }
    if (!(multiplier >= 1)) {
      throw new IllegalArgumentException("multiplier must be at least 1, got " + multiplier);
    }
  }

  /** Returns the same {@code delay} for every retry. */
  public static Backoff fixed(Duration delay) {
    return new Backoff(delay.toNanos(), 1, delay.toNanos(), Jitter.NONE);
  }

  /** Returns delays that double from {@code initial} up to {@code max}, with full jitter. */
  public static Backoff exponential(Duration initial, Duration max) {
    return new Backoff(initial.toNanos(), 2, max.toNanos(), Jitter.FULL);
  }

  /** Returns the delay without jitter. The first retry has {@code retryIndex} 0. */
  public long getMaxDelayNanos(int retryIndex) {
    return initialNanos == 0
        ? 0
        : (long) Math.min((double) maxNanos, initialNanos * StrictMath.pow(multiplier, retryIndex));
  }

  /** Returns the delay with jitter. Without jitter, {@code random} is not used. */
  public long drawDelayNanos(int retryIndex, RandomGenerator random) {
    long delayNanos = getMaxDelayNanos(retryIndex);
    return switch (jitter) {
      case NONE -> delayNanos;
      case EQUAL -> (long) (delayNanos * random.nextDouble(0.5, 1));
      case FULL -> (long) (delayNanos * random.nextDouble());
    };
  }
}
