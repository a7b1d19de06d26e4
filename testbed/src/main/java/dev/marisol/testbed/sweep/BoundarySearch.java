package dev.marisol.testbed.sweep;

import dev.marisol.testbed.run.JobPool;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Samples an axis coarsely, and bisects each interval whose ends differ. Then it repeats, to their
 * end, the runs on which a boundary rests, and bisects further if that changes a region. Near a
 * boundary a collapse depends on chance, so two stable samples say little about the values between
 * them. The stable side of a stated boundary is therefore sampled at full resolution.
 *
 * @param category what differs between the ends of an interval that is bisected
 * @param statedCriteria the meanings of stable for which the map states a boundary
 * @param verifiedRatio full resolution extends from a boundary to this multiple, or this fraction,
 *     of it
 */
record BoundarySearch(
    Axis axis,
    Sampler sampler,
    Function<MapCell, ?> category,
    List<Predicate<MapCell>> statedCriteria,
    double verifiedRatio) {
  private static final int COARSE_SAMPLE_COUNT = 5;

  private static final double DEFAULT_VERIFIED_RATIO = 2;

  /** Runs all seeds at one value of the axis. */
  interface Sampler {
    CompletableFuture<MapCell> samplePoint(double value, boolean mayStopEarly);
  }

  BoundarySearch(Axis axis, Sampler sampler) {
    this(
        axis,
        sampler,
        MapCell::findWorstRegion,
        List.of(MapCell::isAlwaysStable),
        DEFAULT_VERIFIED_RATIO);
  }

  /** Completes with the last sample of each value, in ascending order of value. */
  CompletableFuture<List<MapCell>> searchAxis() {
    return addSamples(new TreeMap<>(), axis.listValues(COARSE_SAMPLE_COUNT), true);
  }

  private CompletableFuture<List<MapCell>> addSamples(
      Map<Double, MapCell> cellsByValue, List<Double> values, boolean mayStopEarly) {
    return JobPool.collectAll(
            values.stream().map(value -> sampler.samplePoint(value, mayStopEarly)).toList())
        .thenCompose(
            samples -> {
              samples.forEach(sample -> cellsByValue.put(sample.value(), sample));
              List<MapCell> cells = List.copyOf(cellsByValue.values());
              List<Double> midpoints = listMidpoints(cells);
              if (!midpoints.isEmpty()) {
                return addSamples(cellsByValue, midpoints, true);
              }
              List<Double> incomplete = listIncompleteBoundaryValues(cells);
              return incomplete.isEmpty()
                  ? CompletableFuture.completedFuture(cells)
                  : addSamples(cellsByValue, incomplete, false);
            });
  }

  private List<Double> listMidpoints(List<MapCell> cells) {
    List<Double> midpoints = new ArrayList<>();
    for (int index = 1; index < cells.size(); index++) {
      MapCell low = cells.get(index - 1);
      MapCell high = cells.get(index);
      if (!category.apply(low).equals(category.apply(high))) {
        axis.findMidpoint(low.value(), high.value()).ifPresent(midpoints::add);
      }
    }
    return midpoints.isEmpty() ? listUnverifiedValues(cells) : midpoints;
  }

  private List<Double> listUnverifiedValues(List<MapCell> cells) {
    List<Boundary> boundaries =
        statedCriteria.stream().map(criterion -> Boundary.findIn(cells, criterion)).toList();
    List<Double> values = new ArrayList<>();
    for (int index = 1; index < cells.size(); index++) {
      double low = cells.get(index - 1).value();
      double high = cells.get(index).value();
      if (boundaries.stream().anyMatch(boundary -> isNearStableSide(boundary, low, high))) {
        axis.findMidpoint(low, high).ifPresent(values::add);
      }
    }
    return values;
  }

  private boolean isNearStableSide(Boundary boundary, double low, double high) {
    Double stable = boundary.stable();
    Double unstable = boundary.unstable();
    if (stable == null) {
      return false;
    }
    if (unstable == null || unstable > stable) {
      return high <= stable && high > stable / verifiedRatio;
    }
    return low >= stable && low / verifiedRatio < stable;
  }

  /** Without a stable cell, the finding that there is none rests on every cell. */
  private static List<Double> listIncompleteBoundaryValues(List<MapCell> cells) {
    boolean hasStableCell = cells.stream().anyMatch(MapCell::isAlwaysStable);
    List<Double> values = new ArrayList<>();
    for (int index = 0; index < cells.size(); index++) {
      List<MapCell> neighbors =
          cells.subList(Math.max(0, index - 1), Math.min(cells.size(), index + 2));
      if (cells.get(index).stoppedEarly()
          && (!hasStableCell || neighbors.stream().anyMatch(MapCell::isAlwaysStable))) {
        values.add(cells.get(index).value());
      }
    }
    return values;
  }
}
