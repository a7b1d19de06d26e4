package dev.marisol.testbed.report;

import dev.marisol.checker.events.Action;
import dev.marisol.checker.events.Fault;
import dev.marisol.checker.history.Nanos;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A fault or an action, as the charts mark it.
 *
 * @param endSeconds NaN if it has not ended
 * @param runIndexes the runs in which it happened
 */
record Band(
    String label,
    boolean action,
    double startSeconds,
    double endSeconds,
    List<Integer> runIndexes) {
  /** Real processes apply one scheduled fault at slightly different times in each run. */
  private static final double MAX_DIFFERENCE_SECONDS = 0.5;

  static Band fromFault(Fault fault, int runIndex) {
    return new Band(
        fault.getLabel(),
        false,
        toSeconds(fault.startNanos()),
        toSeconds(fault.endNanos()),
        List.of(runIndex));
  }

  static Band fromAction(Action action, int runIndex) {
    return new Band(
        action.label(),
        true,
        toSeconds(action.startNanos()),
        toSeconds(action.endNanos()),
        List.of(runIndex));
  }

  private static double toSeconds(long nanos) {
    return nanos == Fault.NOT_REMOVED ? Double.NaN : Nanos.toSeconds((double) nanos);
  }

  /** Joins the bands that are one fault or action in several runs, and orders them by start. */
  static List<Band> mergeRuns(List<Band> bands) {
    List<Band> merged = new ArrayList<>();
    for (Band band : bands) {
      IntStream.range(0, merged.size())
          .filter(index -> merged.get(index).isRepeatedBy(band))
          .findFirst()
          .ifPresentOrElse(
              index -> merged.set(index, merged.get(index).joinBand(band)), () -> merged.add(band));
    }
    merged.sort(Comparator.comparingDouble(Band::startSeconds));
    return merged;
  }

  private boolean isRepeatedBy(Band other) {
    return label.equals(other.label)
        && action == other.action
        && Math.abs(startSeconds - other.startSeconds) <= MAX_DIFFERENCE_SECONDS
        && !(Math.abs(endSeconds - other.endSeconds) > MAX_DIFFERENCE_SECONDS)
        && Collections.disjoint(runIndexes, other.runIndexes);
  }

  private Band joinBand(Band other) {
    return new Band(
        label,
        action,
        Math.min(startSeconds, other.startSeconds),
        Math.max(endSeconds, other.endSeconds),
        Stream.concat(runIndexes.stream(), other.runIndexes.stream()).toList());
  }
}
