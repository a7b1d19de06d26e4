package dev.marisol.testbed.sweep;

import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Where an axis first leaves the stable region, seen from its stable end.
 *
 * @param stable the last value that is stable for every seed; null if there is none
 * @param unstable the next value; null if the axis is stable up to its end
 * @param inconclusive whether the point at {@code unstable} is invalid, and so proves no failure
 * @param stableFrom without {@code unstable}: the lowest stable value, unless the axis begins there
 */
public record Boundary(
    @Nullable Double stable,
    @Nullable Double unstable,
    boolean inconclusive,
    @Nullable Double stableFrom) {
  public Boundary(@Nullable Double stable, @Nullable Double unstable, boolean inconclusive) {
    this(stable, unstable, inconclusive, null);
  }

  /**
   * Returns whether the interval from {@code low} to {@code high} lies on the stable side, and
   * comes closer to {@link #stable} than a factor of {@code ratio}.
   */
  boolean isNearStableSide(double low, double high, double ratio) {
    if (stable == null) {
      return false;
    }
    if (unstable == null || unstable > stable) {
      return high <= stable && high > stable / ratio;
    }
    return low >= stable && low / ratio < stable;
  }

  /** Returns whether another seed at {@code value} could move the boundary, or prove a failure. */
  boolean needsAllSeeds(double value) {
    return Objects.equals(stable, value) || (inconclusive && Objects.equals(unstable, value));
  }

  private static Boundary createBetween(@Nullable Double stable, MapCell unstable) {
    return new Boundary(
        stable, unstable.value(), !unstable.isAlwaysStable() && !unstable.hasFailure());
  }

  static Boundary findAlong(Axis axis, List<MapCell> cells) {
    return findAlong(axis, cells, MapCell::isAlwaysStable);
  }

  /**
   * As {@link #findIn}. But a safe load or trigger duration speaks for all lower values too, so on
   * those axes the cells above the first failure do not count.
   */
  static Boundary findAlong(Axis axis, List<MapCell> cells, Predicate<MapCell> isStable) {
    int failureIndex = (int) cells.stream().takeWhile(cell -> !cell.hasFailure()).count();
    if (!SweepPlan.isSafestAtMinimum(axis)) {
      return findIn(cells, isStable);
    }
    if (failureIndex == cells.size()) {
      // The lowest values may be invalid, such as a load with too few requests to judge.
      int start = (int) cells.stream().takeWhile(isStable.negate()).count();
      List<MapCell> upperCells = cells.subList(start, cells.size());
      return start > 0 && !upperCells.isEmpty() && upperCells.stream().allMatch(isStable)
          ? new Boundary(cells.get(cells.size() - 1).value(), null, false, cells.get(start).value())
          : findIn(cells, isStable);
    }
    List<MapCell> lowerCells = cells.subList(0, failureIndex + 1);
    return lowerCells.stream().anyMatch(MapCell::isAlwaysStable)
        ? findIn(lowerCells, isStable)
        : createBetween(null, cells.get(failureIndex));
  }

  /**
   * Returns the upper edge of the first stable range of {@code cells}, which are in ascending
   * order, or its lower edge if it reaches the upper end.
   */
  static Boundary findIn(List<MapCell> cells) {
    return findIn(cells, MapCell::isAlwaysStable);
  }

  /** The same for a stricter meaning of stable. */
  private static Boundary findIn(List<MapCell> cells, Predicate<MapCell> isStable) {
    int start = (int) cells.stream().takeWhile(isStable.negate()).count();
    if (start == cells.size()) {
      return createBetween(null, cells.get(0));
    }
    int end = start + (int) cells.stream().skip(start).takeWhile(isStable).count();
    if (end < cells.size()) {
      return createBetween(cells.get(end - 1).value(), cells.get(end));
    }
    return start == 0
        ? new Boundary(cells.get(end - 1).value(), null, false)
        : createBetween(cells.get(start).value(), cells.get(start - 1));
  }
}
