package dev.marisol.testbed.sweep;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One simulated point of a map.
 *
 * @param value the point's position on its axis
 * @param seeds the seeds that ran at this point, in ascending order
 * @param regionsBySeed the region that each of them gave
 * @param worstSeed the seed of the run that decides the cell
 * @param lossRatio the lost share of the requests in the worst run; null if that stopped early
 * @param slowLostRequests of that run, at the simulated scale
 * @param maxP99LatencyMs of that run, as in {@code result.json}
 * @param withinLimits whether every seed is stable and within its {@link LossLimits}
 * @param stoppedEarly whether the worst run did
 * @param scenario the file of the run that decides the cell, relative to the output directory
 * @param command the shell command that repeats that run
 */
public record MapCell(
    double value,
    List<Long> seeds,
    List<Region> regionsBySeed,
    long worstSeed,
    @Nullable Double lossRatio,
    @Nullable Long slowLostRequests,
    @Nullable Double maxP99LatencyMs,
    boolean withinLimits,
    boolean stoppedEarly,
    String scenario,
    String command) {
  /** From best to worst. */
  static final Comparator<MapCell> ORDER =
      Comparator.comparing(MapCell::findWorstRegion).thenComparing(cell -> !cell.withinLimits());

  Region findWorstRegion() {
    return Collections.max(regionsBySeed);
  }

  boolean isAlwaysStable() {
    return findWorstRegion() == Region.STABLE;
  }

  /** An invalid run proves no failure. */
  boolean hasFailure() {
    return regionsBySeed.stream()
        .anyMatch(region -> region != Region.STABLE && region != Region.INVALID);
  }
}
