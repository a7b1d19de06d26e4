package dev.marisol.testbed.sweep;

import dev.marisol.testbed.run.JobPool;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalDouble;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleFunction;

/**
 * Samples an axis coarsely, then bisects each interval whose ends are in different regions. All
 * intervals proceed concurrently. A region that lies wholly between two equal samples is missed.
 */
final class BoundarySearch {
  private static final int COARSE_SAMPLE_COUNT = 5;

  private final Axis axis;
  private final DoubleFunction<CompletableFuture<MapCell>> sampler;

  BoundarySearch(Axis axis, DoubleFunction<CompletableFuture<MapCell>> sampler) {
    this.axis = axis;
    this.sampler = sampler;
  }

  /** Completes with every sample taken, in ascending order of value. */
  CompletableFuture<List<MapCell>> searchAxis() {
    List<CompletableFuture<MapCell>> coarse =
        axis.listValues(COARSE_SAMPLE_COUNT).stream().map(sampler::apply).toList();
    List<CompletableFuture<List<MapCell>>> parts =
        new ArrayList<>(List.of(JobPool.collectAll(coarse)));
    for (int index = 1; index < coarse.size(); index++) {
      CompletableFuture<MapCell> upper = coarse.get(index);
      parts.add(
          coarse
              .get(index - 1)
              .thenCompose(low -> upper.thenCompose(high -> bisectInterval(low, high))));
    }
    return mergeParts(parts);
  }

  private CompletableFuture<List<MapCell>> bisectInterval(MapCell low, MapCell high) {
    OptionalDouble midpoint = axis.findMidpoint(low.value(), high.value());
    if (low.findWorstRegion() == high.findWorstRegion() || midpoint.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    return sampler
        .apply(midpoint.getAsDouble())
        .thenCompose(
            middle ->
                mergeParts(
                    List.of(
                        bisectInterval(low, middle),
                        CompletableFuture.completedFuture(List.of(middle)),
                        bisectInterval(middle, high))));
  }

  private static CompletableFuture<List<MapCell>> mergeParts(
      List<CompletableFuture<List<MapCell>>> parts) {
    return JobPool.collectAll(parts)
        .thenApply(
            lists ->
                lists.stream()
                    .flatMap(List::stream)
                    .sorted(Comparator.comparingDouble(MapCell::value))
                    .toList());
  }
}
