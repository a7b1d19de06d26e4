package dev.marisol.testbed.simulation;

import dev.marisol.testbed.run.JsonFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;

/**
 * The CPU time of each kind of {@link Work}, as {@code marisol calibrate} writes it.
 *
 * @param nanos of one unit, in a node that uses only the C1 compiler
 * @param optimizedFactor multiplies the optimizable costs in a node that uses C2
 */
public record CpuCosts(int formatVersion, Map<Work, Double> nanos, double optimizedFactor) {
  public static final int FORMAT_VERSION = 1;
  public static final String FILE_NAME = "cpu-costs.json";

  /** The costs that simulations charge. */
  public static final CpuCosts SHIPPED = readShippedCosts();

  public CpuCosts {
    nanos = Collections.unmodifiableMap(new EnumMap<>(nanos));
    if (nanos.size() != Work.values().length) {
      throw new IllegalArgumentException("nanos must have every kind of work, got " + nanos);
    }
  }

  /** Returns the cost of one unit of {@code work}. {@code isOptimized} if the node uses C2. */
  public double getNanos(Work work, boolean isOptimized) {
    return Objects.requireNonNull(nanos.get(work))
        * (isOptimized && work.isOptimizable() ? optimizedFactor : 1);
  }

  private static CpuCosts readShippedCosts() {
    try {
      return JsonFiles.readResource(CpuCosts.class, FILE_NAME);
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot read " + FILE_NAME, exception);
    }
  }
}
