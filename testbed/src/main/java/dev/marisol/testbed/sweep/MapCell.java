package dev.marisol.testbed.sweep;

import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One simulated point of a map.
 *
 * @param value the point's position on its axis
 * @param regionsBySeed the region that each seed gave, in seed order
 * @param lossRatio the lost share of the requests in the worst run; null if that stopped early
 * @param slowLostRequests of that run, at the simulated scale
 * @param maxP99LatencyMs of that run, as in {@code result.json}
 * @param withinLimits whether every seed is stable and within its {@link LossLimits}
 * @param stoppedEarly whether any seed's run did
 * @param scenario the file of the run that decides the cell, relative to the output directory
 * @param command the shell command that repeats that run
 */
public record MapCell(
    double value,
    List<Region> regionsBySeed,
    @Nullable Double lossRatio,
    @Nullable Long slowLostRequests,
    @Nullable Double maxP99LatencyMs,
    boolean withinLimits,
    boolean stoppedEarly,
    String scenario,
    String command) {
  Region findWorstRegion() {
    return Collections.max(regionsBySeed);
  }

  boolean isAlwaysStable() {
    return findWorstRegion() == Region.STABLE;
  }
}
