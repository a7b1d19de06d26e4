package dev.marisol.testbed.repair;

import dev.marisol.services.tier.Metric;
import dev.marisol.testbed.fault.LatestSamples.Sample;

/** When one process of a learner last copied a booking. */
final class LearnerProgress {
  private long bookingCount = -1;
  private long lastProgressNanos;

  LearnerProgress(long startNanos) {
    lastProgressNanos = startNanos;
  }

  void recordSample(Sample sample, long nowNanos) {
    if (sample.getValue(Metric.STORE_BOOKINGS) != bookingCount) {
      bookingCount = sample.getValue(Metric.STORE_BOOKINGS);
      restartTimeout(nowNanos);
    }
  }

  void restartTimeout(long nowNanos) {
    lastProgressNanos = nowNanos;
  }

  long getStallNanos(long nowNanos) {
    return nowNanos - lastProgressNanos;
  }
}
