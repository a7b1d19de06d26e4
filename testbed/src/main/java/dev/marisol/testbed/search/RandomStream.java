package dev.marisol.testbed.search;

import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/** One of an incident's independent streams of random values. Numbers have few digits. */
final class RandomStream {
  private static final MathContext PRECISION = new MathContext(2);

  private final SplittableRandom random;

  RandomStream(long seed, String streamName) {
    random = new SplittableRandom(new SplittableRandom(seed).nextLong() + streamName.hashCode());
  }

  static double roundNumber(double value) {
    return BigDecimal.valueOf(value).round(PRECISION).doubleValue();
  }

  boolean drawBoolean(double probability) {
    return random.nextDouble() < probability;
  }

  /** Both bounds are inclusive. */
  int drawInteger(int min, int max) {
    return random.nextInt(min, max + 1);
  }

  double drawUniform(double min, double max) {
    return roundNumber(min + (max - min) * random.nextDouble());
  }

  double drawLogUniform(double min, double max) {
    return roundNumber(min * StrictMath.pow(max / min, random.nextDouble()));
  }

  /** Draws log-uniformly. */
  Duration drawDuration(long minMillis, long maxMillis) {
    return Duration.ofMillis(Math.round(drawLogUniform((double) minMillis, (double) maxMillis)));
  }

  <T> T drawElement(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
