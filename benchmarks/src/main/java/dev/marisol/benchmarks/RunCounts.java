package dev.marisol.benchmarks;

import java.util.Arrays;
import java.util.Locale;

/** The outcomes of one run, by the second in which each request was due. Thread-safe. */
final class RunCounts {
  static final String CSV_HEADER =
      "goodput,warm_up_lost_percent,steady_lost_percent,recovery_seconds,lost_percent";

  private static final double RECOVERED_SHARE = 0.9;

  private final int[] offeredCounts = new int[Phase.TOTAL_SECONDS];
  private final int[] answeredCounts = new int[Phase.TOTAL_SECONDS];

  synchronized void recordRequest(int second, boolean isAnswered) {
    offeredCounts[second]++;
    answeredCounts[second] += isAnswered ? 1 : 0;
  }

  synchronized String formatCsv() {
    double goodput =
        sumCounts(answeredCounts, Phase.TRIGGER)
            / (Phase.TRIGGER.endSecond - Phase.TRIGGER.startSecond);
    return String.format(
        Locale.ROOT,
        "%.0f,%.2f,%.2f,%s,%.2f",
        goodput,
        computeLostPercent(Phase.WARM_UP),
        computeLostPercent(Phase.STEADY),
        formatRecoverySeconds(),
        100 - 100.0 * Arrays.stream(answeredCounts).sum() / Arrays.stream(offeredCounts).sum());
  }

  /** Returns the time after the trigger from which every second has 90% goodput. */
  private String formatRecoverySeconds() {
    int second = Phase.TOTAL_SECONDS;
    while (second > Phase.RECOVERY.startSecond
        && answeredCounts[second - 1] >= RECOVERED_SHARE * offeredCounts[second - 1]) {
      second--;
    }
    return second == Phase.TOTAL_SECONDS
        ? "never"
        : Integer.toString(second - Phase.RECOVERY.startSecond);
  }

  private double computeLostPercent(Phase phase) {
    return 100 * (1 - sumCounts(answeredCounts, phase) / sumCounts(offeredCounts, phase));
  }

  private static double sumCounts(int[] counts, Phase phase) {
    return Arrays.stream(counts, phase.startSecond, phase.endSecond).sum();
  }
}
