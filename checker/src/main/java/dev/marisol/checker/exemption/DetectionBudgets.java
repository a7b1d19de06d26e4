package dev.marisol.checker.exemption;

import static dev.marisol.checker.exemption.FaultEffect.DETECTION_NANOS;
import static dev.marisol.checker.history.Nanos.MILLISECOND;

import dev.marisol.checker.events.Fault;
import dev.marisol.checker.events.Interval;
import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.history.Nanos;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Limits a series of faults on a link to the exemption of one fault. Each fault spends the time
 * from its start to its last exempt attempt, and separately the time from its first one to its
 * start.
 */
final class DetectionBudgets {
  /** A link that had no fault for this long is in normal use, so a new series begins. */
  private static final long SERIES_GAP_NANOS = 10 * Nanos.SECOND;

  /** Bounds the memory of {@link #seriesByPath} in a run with many faults. */
  private static final int MAX_PATH_COUNT = 10_000;

  private record PathKey(FaultEffect effect, ChainLayout.Ends ends) {}

  private final Map<FaultScope.Link, Series> seriesByLink = new HashMap<>();

  /** Joining a series again changes nothing, so its result is kept until a series is replaced. */
  private final Map<PathKey, List<Series>> seriesByPath = new HashMap<>();

  private final ChainLayout layout;

  DetectionBudgets(ChainLayout layout) {
    this.layout = layout;
  }

  /** Returns whether a link that {@code effect} has on the attempt's path can still exempt it. */
  boolean coversAttempt(FaultEffect effect, Attempt attempt, boolean booking) {
    List<Series> series = listSeries(effect, attempt, booking);
    Interval interval = effect.getUndetectedInterval(attempt);
    for (Series each : series) {
      if (each.getBudget(effect, attempt).canCover(interval)) {
        return true;
      }
    }
    return series.isEmpty();
  }

  void chargeAttempt(FaultEffect effect, Attempt attempt, boolean booking) {
    Interval interval = effect.getUndetectedInterval(attempt);
    listSeries(effect, attempt, booking)
        .forEach(series -> series.getBudget(effect, attempt).addInterval(interval));
  }

  private List<Series> listSeries(FaultEffect effect, Attempt attempt, boolean booking) {
    PathKey key = new PathKey(effect, layout.findEnds(attempt, booking));
    List<Series> series = seriesByPath.get(key);
    if (series == null) {
      series =
          effect.scope.listAffectedLinks(attempt, booking).stream()
              .map(link -> joinSeries(link, effect))
              .toList();
      if (seriesByPath.size() >= MAX_PATH_COUNT) {
        seriesByPath.clear();
      }
      seriesByPath.put(key, series);
    }
    return series;
  }

  private Series joinSeries(FaultScope.Link link, FaultEffect effect) {
    Fault fault = effect.fault;
    Series series = seriesByLink.get(link);
    if (series == null || fault.startNanos() - series.endNanos >= SERIES_GAP_NANOS) {
      series = new Series(fault.startNanos() - DETECTION_NANOS);
      if (seriesByLink.put(link, series) != null) {
        seriesByPath.clear();
      }
    }
    boolean isHarmless = effect.getSeverityNanos(0) <= ShedExemptions.BOUND_NANOS;
    series.endNanos = Math.max(series.endNanos, isHarmless ? fault.startNanos() : fault.endNanos());
    series.inFlight.raiseLimit(DETECTION_NANOS);
    series.undetected.raiseLimit(effect.reactionNanos);
    return series;
  }

  private static final class Series {
    final Budget inFlight;
    final Budget undetected;
    long endNanos;

    Series(long originNanos) {
      inFlight = new Budget(originNanos);
      undetected = new Budget(originNanos);
    }

    Budget getBudget(FaultEffect effect, Attempt attempt) {
      return attempt.sendNanos() < effect.fault.startNanos() ? inFlight : undetected;
    }
  }

  /** A set of milliseconds, so that concurrent faults spend the same time only once. */
  private static final class Budget {
    private final long originNanos;
    private final BitSet spent = new BitSet();
    private long remainingMillis;
    private long limitMillis;

    Budget(long originNanos) {
      this.originNanos = originNanos;
    }

    void raiseLimit(long limitNanos) {
      long addedMillis = Math.max(0, (limitNanos + MILLISECOND - 1) / MILLISECOND - limitMillis);
      limitMillis += addedMillis;
      remainingMillis += addedMillis;
    }

    boolean canCover(Interval interval) {
      return countUnspentMillis(interval) <= Math.max(0, remainingMillis);
    }

    void addInterval(Interval interval) {
      int unspentMillis = countUnspentMillis(interval);
      if (unspentMillis > 0) {
        remainingMillis -= unspentMillis;
        spent.set(toIndex(interval.startNanos()), toIndex(interval.endNanos()));
      }
    }

    private int countUnspentMillis(Interval interval) {
      int fromIndex = toIndex(interval.startNanos());
      int toIndex = toIndex(interval.endNanos());
      return spent.nextClearBit(fromIndex) >= toIndex
          ? 0
          : toIndex - fromIndex - spent.get(fromIndex, toIndex).cardinality();
    }

    private int toIndex(long timeNanos) {
      return (int) (Math.max(0, timeNanos - originNanos) / MILLISECOND);
    }
  }
}
