package dev.marisol.controls.admission;

import dev.marisol.controls.admission.Sample.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * Finds out from normal traffic whether a route has a bottleneck. Each time that random arrivals
 * take its concurrency from below the usual to far above, it pairs a request from each end. Without
 * a bottleneck the second is the slower one in at most half of the pairs, whatever the service's
 * speed is then. A CUSUM test looks for a larger share.
 */
final class BottleneckDetector {
  /** The log likelihood ratios of a share of 0.9 against one of 0.5. */
  private static final double SLOWER_SCORE = 0.59;

  private static final double OTHER_SCORE = -1.6;

  /** Without a bottleneck, the score reaches x with a probability of e to the minus x. */
  private static final double MIN_SCORE = 8;

  private static final double LATENCY_MARGIN = 1.05;

  private @Nullable Sample low;
  private @Nullable Sample high;
  private double score;
  private boolean hasBottleneck;

  boolean hasBottleneck() {
    return hasBottleneck;
  }

  /** {@code concurrency} includes the request of {@code sample}. */
  void recordStart(Sample sample, int concurrency, double usualConcurrency) {
    if (low != null && high != null) {
      if (low.outcome == Outcome.PENDING || high.outcome == Outcome.PENDING) {
        if (!low.isHung && !high.isHung) {
          return;
        }
      } else if (low.outcome == Outcome.SUCCESS && high.outcome == Outcome.SUCCESS) {
        score += high.activeNanos > LATENCY_MARGIN * low.activeNanos ? SLOWER_SCORE : OTHER_SCORE;
        score = Math.max(0, Math.min(2 * MIN_SCORE, score));
        hasBottleneck = score > (hasBottleneck ? 0 : MIN_SCORE);
      }
      low = null;
      high = null;
    }
    double excess = concurrency - 1 - usualConcurrency;
    if (excess <= 0) {
      low = sample;
    } else if (low != null && excess * excess > 2 * usualConcurrency + 2) {
      high = sample;
    }
  }
}
