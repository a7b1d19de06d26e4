package dev.marisol.checker.result;

import dev.marisol.checker.history.Nanos;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Why a run did not recover, or where and why it lost requests.
 *
 * @param steps in time order; empty if the run lost nothing or is invalid
 * @param overload what sustained the failure; null if the run recovered or nothing was overloaded
 */
public record Explanation(List<Step> steps, @Nullable Overload overload) {
  public static final Explanation NONE = new Explanation(List.of(), null);

  /** What happened at one time. */
  public record Step(double timeSeconds, String text) {}

  /**
   * The state of the bottleneck at the end of the run.
   *
   * @param demandRatio the demand as a multiple of the capacity, with what waits in earlier tiers
   * @param demandShares the parts of the demand, which add up to 1; the part of {@code EXCESS_LOAD}
   *     is what a healthy chain would demand
   * @param abandonedShare the share of the served work whose caller had timed out
   * @param refillSeconds the estimated overload from emptied cache nodes alone; 0 without any
   * @param causes what must all be removed for the chain to recover
   * @param controls the controls that act on {@code causes} and that the run lacks
   */
  public record Overload(
      String resource,
      double demandRatio,
      Map<OverloadCause, Double> demandShares,
      double abandonedShare,
      double refillSeconds,
      List<OverloadCause> causes,
      List<String> controls) {}

  /** Returns a step whose text is {@code format} applied to {@code arguments}. */
  @SuppressWarnings("AnnotateFormatMethod") // The module has no dependency with that annotation.
  public static Step createStep(long timeNanos, String format, Object... arguments) {
    return new Step(
        Nanos.toSeconds((double) timeNanos), String.format(Locale.ROOT, format, arguments));
  }

  /** Returns each step with its time. */
  public List<String> formatLines() {
    return steps.stream()
        .map(step -> String.format(Locale.ROOT, "%.1f s: %s", step.timeSeconds(), step.text()))
        .toList();
  }
}
