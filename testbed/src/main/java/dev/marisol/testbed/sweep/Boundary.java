package dev.marisol.testbed.sweep;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Where an axis first leaves the stable region, seen from its stable end.
 *
 * @param stable the last value that is stable for every seed; null if there is none
 * @param unstable the next value; null if the whole axis is stable
 * @param inconclusive whether the point at {@code unstable} is invalid, and so proves no failure
 */
public record Boundary(@Nullable Double stable, @Nullable Double unstable, boolean inconclusive) {
  private static Boundary createBetween(@Nullable Double stable, MapCell unstable) {
    List<Region> regions = unstable.regionsBySeed();
    return new Boundary(
        stable,
        unstable.value(),
        regions.contains(Region.INVALID)
            && regions.stream()
                .allMatch(region -> region == Region.INVALID || region == Region.STABLE));
  }

  /**
   * Returns the upper edge of the first stable range of {@code cells}, which are in ascending
   * order, or its lower edge if it reaches the upper end.
   */
  static Boundary findIn(List<MapCell> cells) {
    return findIn(cells, MapCell::isAlwaysStable);
  }

  /** The same for a stricter meaning of stable. */
  static Boundary findIn(List<MapCell> cells, Predicate<MapCell> isStable) {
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
