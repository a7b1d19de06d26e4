package dev.marisol.services.settings;

import java.util.random.RandomGenerator;

/**
 * How service times spread around their mean.
 *
 * @param sigma for {@code LOGNORMAL}, the standard deviation of the logarithm
 * @param share for {@code BIMODAL}, the share of slow requests
 * @param factor for {@code BIMODAL}, how many times as long a slow request takes
 */
public record ServiceTimeDistribution(Type type, double sigma, double share, double factor) {
  public static final ServiceTimeDistribution UNIFORM =
      new ServiceTimeDistribution(Type.UNIFORM, 0, 0, 1);

  /**
   * {@code UNIFORM} spans half the mean to 1.5 times the mean, as does each mode of {@code
   * BIMODAL}.
   */
  public enum Type {
    UNIFORM,
    EXPONENTIAL,
    LOGNORMAL,
    BIMODAL
  }

  /** Returns the standard deviation of {@link #drawMultiple}. */
  public double getVariation() {
    double uniformSquare = 13.0 / 12;
    double meanSquare =
        switch (type) {
          case UNIFORM -> uniformSquare;
          case EXPONENTIAL -> 2;
          case LOGNORMAL -> StrictMath.exp(sigma * sigma);
          case BIMODAL ->
              uniformSquare
                  * (1 + share * (factor * factor - 1))
                  / StrictMath.pow(1 + share * (factor - 1), 2);
        };
    return Math.sqrt(meanSquare - 1);
  }

  /** Returns a random multiple of the mean service time, whose own mean is 1. */
  public double drawMultiple(RandomGenerator random) {
    return switch (type) {
      case UNIFORM -> 0.5 + random.nextDouble();
      case EXPONENTIAL -> random.nextExponential();
      case LOGNORMAL -> StrictMath.exp(sigma * random.nextGaussian() - sigma * sigma / 2);
      case BIMODAL ->
          UNIFORM.drawMultiple(random)
              * (random.nextDouble() < share ? factor : 1)
              / (1 + share * (factor - 1));
    };
  }
}
