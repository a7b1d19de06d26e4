package dev.marisol.testbed.report;

/**
 * How results show a latency percentile that falls on a request without an answer. In memory it is
 * positive infinity.
 */
public final class NoAnswer {
  /** What people read. */
  public static final String TEXT = "no answer";

  /**
   * What files hold. JSON has no infinity, and {@code null} would pass a test such as {@code p99 <=
   * 500} in jq and JavaScript. Every parser reads this number, and it exceeds every limit.
   */
  private static final double FILE_MILLIS = 1e300;

  private NoAnswer() {}

  /** Returns whether {@code millis}, from memory or from a file, stands for no answer. */
  public static boolean matchesLatency(double millis) {
    return millis >= FILE_MILLIS;
  }

  /** Returns {@code value}, with positive infinity replaced by the number that files hold. */
  public static double toFileValue(double value) {
    return Math.min(value, FILE_MILLIS);
  }
}
