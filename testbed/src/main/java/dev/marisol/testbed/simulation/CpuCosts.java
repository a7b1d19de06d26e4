package dev.marisol.testbed.simulation;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.marisol.testbed.run.JsonFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Locale;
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

  /** The costs that simulations charge by default. */
  public static final CpuCosts SHIPPED = readShippedCosts();

  private static final double MAX_NANOS = 1e9;
  private static final double MAX_OPTIMIZED_FACTOR = 10;

  public CpuCosts {
    if (formatVersion != FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "format_version must be %d, got %d".formatted(FORMAT_VERSION, formatVersion));
    }
    if (nanos == null || nanos.isEmpty()) {
      throw new IllegalArgumentException("nanos must map kinds of work to their costs, got none");
    }
    nanos = Collections.unmodifiableMap(new EnumMap<>(nanos));
    nanos.forEach(
        (work, cost) -> {
          if (cost == null || !(cost >= 0 && cost <= MAX_NANOS)) {
            throw new IllegalArgumentException(
                "nanos.%s must be in [0, %.0f], got %s"
                    .formatted(work.name().toLowerCase(Locale.ROOT), MAX_NANOS, cost));
          }
        });
    if (!(optimizedFactor > 0 && optimizedFactor <= MAX_OPTIMIZED_FACTOR)) {
      throw new IllegalArgumentException(
          "optimized_factor must be in (0, %.0f], got %s"
              .formatted(MAX_OPTIMIZED_FACTOR, optimizedFactor));
    }
  }

  /** Reads the output of a calibration. The message of the exception names the file. */
  public static CpuCosts readFile(Path file) throws IOException {
    try {
      CpuCosts costs = JsonFiles.readFile(file, CpuCosts.class);
      if (costs == null) {
        throw new IOException(file + " must be the output of marisol calibrate, got null");
      }
      return costs;
    } catch (JsonProcessingException e) {
      String reason =
          e.getCause() instanceof IllegalArgumentException invalidValue
              ? invalidValue.getMessage()
              : e.getOriginalMessage();
      throw new IOException(file + " must be the output of marisol calibrate: " + reason, e);
    }
  }

  /**
   * Returns the cost of one unit of {@code work}. {@code isOptimized} if the node uses C2. A kind
   * that is newer than the calibration has its shipped cost.
   */
  public double getNanos(Work work, boolean isOptimized) {
    Double cost = nanos.containsKey(work) ? nanos.get(work) : SHIPPED.nanos.get(work);
    return Objects.requireNonNull(cost, work.name())
        * (isOptimized && work.isOptimizable() ? optimizedFactor : 1);
  }

  /** Returns the costs on a processor that takes {@code factor} times as long for everything. */
  public CpuCosts multiplyCosts(double factor) {
    Map<Work, Double> products = new EnumMap<>(Work.class);
    for (Work work : Work.values()) {
      products.put(work, Math.min(MAX_NANOS, factor * getNanos(work, false)));
    }
    return new CpuCosts(FORMAT_VERSION, products, optimizedFactor);
  }

  private static CpuCosts readShippedCosts() {
    try {
      return JsonFiles.readResource(CpuCosts.class, FILE_NAME);
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot read " + FILE_NAME, exception);
    }
  }
}
