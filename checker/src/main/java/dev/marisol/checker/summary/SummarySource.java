package dev.marisol.checker.summary;

import java.io.IOException;
import java.util.Map;

/** Analyses rider histories where they are stored. */
@FunctionalInterface
public interface SummarySource {
  /**
   * Returns the summary of each history that exists, by the index of its generator.
   *
   * @param shedLatencyFromNanos the time from which {@code shed_latency} is checked
   */
  Map<Integer, byte[]> getSummaries(long shedLatencyFromNanos) throws IOException;
}
