package dev.marisol.testbed.sweep;

import dev.marisol.testbed.run.JobPool;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Searches one axis in rounds. Each round makes the first of these kinds of runs that is due:
 *
 * <ol>
 *   <li>One seed at the middle of each interval whose ends differ.
 *   <li>The other seeds at each stable value next to a failure. One failed seed decides a value.
 *   <li>One seed at full resolution on the stable side of a stated boundary. Near a boundary a
 *       collapse depends on chance, so two stable samples say little about the values between them.
 *   <li>The other seeds at those values within {@link #ALL_SEEDS_RATIO} of the boundary.
 *   <li>A complete run for each failure that stopped early and on which such a boundary rests.
 * </ol>
 *
 * <p>See journal/sweep-cost.md.
 *
 * @param category what differs between the ends of an interval that is bisected
 * @param boundaryFinders one for each boundary that the map states
 * @param verifiedRatio full resolution extends from a boundary to this multiple, or this fraction,
 *     of it
 * @param minWidth an interval that is no wider gets no further sample, whatever the resolution
 */
record BoundarySearch(
    Axis axis,
    List<Long> seeds,
    Sampler sampler,
    Function<MapCell, ?> category,
    List<Function<List<MapCell>, Boundary>> boundaryFinders,
    double verifiedRatio,
    double minWidth) {
  private static final int COARSE_SAMPLE_COUNT = 5;
  private static final double DEFAULT_VERIFIED_RATIO = 2;
  private static final double ALL_SEEDS_RATIO = 1.15;

  /** The runs to make at one value of the axis. */
  record Sample(double value, List<Long> seeds, boolean mayStopEarly) {}

  interface Sampler {
    /** Completes with the cell that has the latest run of each seed at the sample's value. */
    CompletableFuture<MapCell> runSample(Sample sample);
  }

  BoundarySearch(
      Axis axis,
      List<Long> seeds,
      Sampler sampler,
      Function<List<MapCell>, Boundary> boundaryFinder,
      double minWidth) {
    this(
        axis,
        seeds,
        sampler,
        MapCell::findWorstRegion,
        List.of(boundaryFinder),
        DEFAULT_VERIFIED_RATIO,
        minWidth);
  }

  /** Completes with the cell of each sampled value, in ascending order of value. */
  CompletableFuture<List<MapCell>> searchAxis() {
    return runRound(new TreeMap<>(), rotateSeeds(axis.listValues(COARSE_SAMPLE_COUNT)));
  }

  private CompletableFuture<List<MapCell>> runRound(
      Map<Double, MapCell> cellsByValue, List<Sample> samples) {
    return JobPool.collectAll(samples.stream().map(sampler::runSample).toList())
        .thenCompose(
            results -> {
              results.forEach(cell -> cellsByValue.put(cell.value(), cell));
              List<MapCell> cells = List.copyOf(cellsByValue.values());
              return Stream.<Function<List<MapCell>, List<Sample>>>of(
                      this::bisectIntervals,
                      this::addSeedsNextToFailures,
                      this::fillStableSides,
                      this::addSeedsNearBoundaries,
                      this::completeFailures)
                  .map(round -> round.apply(cells))
                  .filter(nextSamples -> !nextSamples.isEmpty())
                  .findFirst()
                  .map(nextSamples -> runRound(cellsByValue, nextSamples))
                  .orElseGet(() -> CompletableFuture.completedFuture(cells));
            });
  }

  /** Uses the seed that failed at the worse end, since it is the likeliest to fail again. */
  private List<Sample> bisectIntervals(List<MapCell> cells) {
    List<Sample> samples = new ArrayList<>();
    for (int index = 1; index < cells.size(); index++) {
      MapCell low = cells.get(index - 1);
      MapCell high = cells.get(index);
      if (!category.apply(low).equals(category.apply(high))
          && high.value() - low.value() > minWidth) {
        long seed = (MapCell.ORDER.compare(low, high) > 0 ? low : high).worstSeed();
        axis.findMidpoint(low.value(), high.value())
            .ifPresent(value -> samples.add(new Sample(value, List.of(seed), true)));
      }
    }
    return samples;
  }

  private List<Sample> addSeedsNextToFailures(List<MapCell> cells) {
    List<Boundary> boundaries = findBoundaries(cells);
    return addMissingSeeds(
        IntStream.range(0, cells.size())
            .filter(
                index ->
                    (cells.get(index).isAlwaysStable()
                            && !listNeighbors(cells, index).stream()
                                .allMatch(MapCell::isAlwaysStable))
                        || boundaries.stream()
                            .anyMatch(boundary -> boundary.needsAllSeeds(cells.get(index).value())))
            .mapToObj(cells::get));
  }

  private List<Sample> fillStableSides(List<MapCell> cells) {
    List<Boundary> boundaries = findBoundaries(cells);
    List<Double> values = new ArrayList<>();
    for (int index = 1; index < cells.size(); index++) {
      List<Double> steps =
          axis.listSteps(cells.get(index - 1).value(), cells.get(index).value(), minWidth);
      for (int step = 1; step < steps.size() - 1; step++) {
        double low = steps.get(step - 1);
        double high = steps.get(step + 1);
        if (boundaries.stream()
            .anyMatch(boundary -> boundary.isNearStableSide(low, high, verifiedRatio))) {
          values.add(steps.get(step));
        }
      }
    }
    return rotateSeeds(values);
  }

  private List<Sample> addSeedsNearBoundaries(List<MapCell> cells) {
    return addMissingSeeds(
        findBoundaries(cells).stream()
            .flatMap(
                boundary ->
                    cells.stream()
                        .filter(
                            cell ->
                                boundary.isNearStableSide(
                                    cell.value(), cell.value(), ALL_SEEDS_RATIO)))
            .distinct());
  }

  /** Without a stable cell, the finding that there is none rests on the ends of the axis. */
  private List<Sample> completeFailures(List<MapCell> cells) {
    if (boundaryFinders.isEmpty()) {
      return List.of();
    }
    boolean hasStableCell = cells.stream().anyMatch(MapCell::isAlwaysStable);
    List<Double> firstFailures =
        findBoundaries(cells).stream().map(Boundary::unstable).filter(Objects::nonNull).toList();
    return IntStream.range(0, cells.size())
        .filter(
            index ->
                firstFailures.contains(cells.get(index).value())
                    || (hasStableCell
                        ? listNeighbors(cells, index).stream().anyMatch(MapCell::isAlwaysStable)
                        : index == 0 || index == cells.size() - 1))
        .mapToObj(cells::get)
        .filter(MapCell::stoppedEarly)
        .map(cell -> new Sample(cell.value(), List.of(cell.worstSeed()), false))
        .toList();
  }

  private List<Boundary> findBoundaries(List<MapCell> cells) {
    return boundaryFinders.stream().map(finder -> finder.apply(cells)).toList();
  }

  private List<Sample> rotateSeeds(List<Double> values) {
    return IntStream.range(0, values.size())
        .mapToObj(
            index -> new Sample(values.get(index), List.of(seeds.get(index % seeds.size())), true))
        .toList();
  }

  private List<Sample> addMissingSeeds(Stream<MapCell> cells) {
    return cells
        .map(
            cell ->
                new Sample(
                    cell.value(),
                    seeds.stream().filter(seed -> !cell.seeds().contains(seed)).toList(),
                    true))
        .filter(sample -> !sample.seeds().isEmpty())
        .toList();
  }

  /** Returns the cell at {@code index} with the cells on both its sides. */
  private static List<MapCell> listNeighbors(List<MapCell> cells, int index) {
    return cells.subList(Math.max(0, index - 1), Math.min(cells.size(), index + 2));
  }
}
