package dev.marisol.testbed.report;

import dev.marisol.checker.result.RunResult;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Locale;

/** Formats values for people. NaN, which means no data, becomes a dash. */
public final class Formats {
  static final String NO_DATA = "-";

  private Formats() {}

  /** Returns a constant as files spell it, such as {@code no_double_sale}. */
  static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  static String formatCount(long count) {
    return String.format(Locale.ROOT, "%,d", count);
  }

  /** Formats a count from the rider histories, which is no data unless they are complete. */
  static String formatLoss(RunResult result, long count) {
    return result.loss().complete() ? formatCount(count) : NO_DATA;
  }

  static String formatMinLoss(RunResult result) {
    RunResult.MinLoss loss = result.findWelcomeMinLoss();
    return loss == null
        ? NO_DATA
        : formatCount(loss.lostRequests()) + " (" + formatCount(loss.lostBookings()) + ")";
  }

  static String formatNumber(double value, int decimals, String unit) {
    return Double.isFinite(value)
        ? String.format(Locale.ROOT, "%,." + decimals + "f%s", value, unit)
        : NO_DATA;
  }

  /** Formats a ratio, with more decimals where one would round a nonzero loss to 0% or 100%. */
  public static String formatPercent(double ratio) {
    double distance = Math.min(ratio, Math.abs(1 - ratio));
    return formatNumber(100 * ratio, distance >= 0.000005 && distance < 0.001 ? 3 : 1, "%");
  }

  public static String formatMillis(double millis) {
    return NoAnswer.matchesLatency(millis)
        ? NoAnswer.TEXT
        : formatNumber(millis, Math.abs(millis) < 100 ? 1 : 0, " ms");
  }

  /** Formats the latency of the slowest refusal, which is no data if nothing was refused. */
  static String formatSlowestRefusal(RunResult result) {
    RunResult.Refusals refusals = result.refusals();
    return Double.isNaN(refusals.medianMs()) ? NO_DATA : formatMillis(refusals.maxMs());
  }

  static String formatMaxP99Latency(RunResult result) {
    return result.loss().complete() ? formatMillis(result.getMaxP99LatencyMs()) : NO_DATA;
  }

  /** Returns a finite value with at most six decimals, and never with an exponent. */
  static BigDecimal roundValue(double value) {
    BigDecimal rounded =
        BigDecimal.valueOf(value).setScale(6, RoundingMode.HALF_UP).stripTrailingZeros();
    return rounded.setScale(Math.max(1, rounded.scale()), RoundingMode.UNNECESSARY);
  }

  /** Replaces the characters that XML forbids or a terminal would interpret. */
  static String replaceControlCharacters(String text) {
    return text.replaceAll("[\\p{Cc}\\p{Cs}\\uFFFE\\uFFFF]", "?");
  }
}
