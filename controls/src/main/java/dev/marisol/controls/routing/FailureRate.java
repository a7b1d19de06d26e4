package dev.marisol.controls.routing;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.controls.NanoClock;

/**
 * The share of one endpoint's last 16 or so calls that failed. It decays with time, so an endpoint
 * that gets no calls is tried again. Thread-safe.
 */
final class FailureRate {
  private static final double SMOOTHING_FACTOR = 1.0 / 16;
  private static final double DECAY_NANOS = SECONDS.toNanos(2);
  private static final double NEGLIGIBLE_RATE = 0.01;

  private final NanoClock clock;

  /** Is 0 while nothing fails, which lets calls skip the lock and the clock. */
  private volatile double rate;

  private long updatedNanos;

  FailureRate(NanoClock clock) {
    this.clock = clock;
  }

  double getRate() {
    return rate == 0 ? 0 : updateRate(0, 0);
  }

  void recordSuccess() {
    if (rate > 0) {
      updateRate(SMOOTHING_FACTOR, 0);
    }
  }

  void recordFailure() {
    updateRate(SMOOTHING_FACTOR, 1);
  }

  private synchronized double updateRate(double weight, double sample) {
    long nowNanos = clock.nanoTime();
    double decayed =
        rate == 0 ? 0 : rate * StrictMath.exp((double) (updatedNanos - nowNanos) / DECAY_NANOS);
    double updated = decayed + weight * (sample - decayed);
    updatedNanos = nowNanos;
    rate = updated < NEGLIGIBLE_RATE ? 0 : updated;
    return rate;
  }
}
