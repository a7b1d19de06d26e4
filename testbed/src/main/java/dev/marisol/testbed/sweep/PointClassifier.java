package dev.marisol.testbed.sweep;

import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.scenario.Scenario;
import java.io.IOException;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** Finds the region of one scenario under one control set. Implementations are thread-safe. */
@FunctionalInterface
public interface PointClassifier {
  /**
   * The result of one run.
   *
   * @param stoppedEarly whether the run ended before the checker could check it
   * @param violatedSafety whether the checker found a safety promise violated
   * @param unknownSafety whether it could not decide one
   * @param lossRatio the lost share of the requests; NaN if the run stopped early
   * @param slowLostRequests as in {@code result.json}; null if the run stopped early
   * @param maxP99LatencyMs as in {@code result.json}; null if it stopped early or answered nothing
   * @param withinLimits whether the run is stable and within its {@link LossLimits}
   */
  record Classification(
      Region region,
      boolean stoppedEarly,
      boolean violatedSafety,
      boolean unknownSafety,
      double lossRatio,
      @Nullable Long slowLostRequests,
      @Nullable Double maxP99LatencyMs,
      boolean withinLimits) {
    /** From best to worst. A complete run decides before one that stopped early. */
    static final Comparator<Classification> ORDER =
        Comparator.comparing(Classification::region)
            .thenComparing(outcome -> !outcome.withinLimits())
            .thenComparing(outcome -> !outcome.stoppedEarly())
            .thenComparingDouble(Classification::lossRatio);
  }

  /** Runs the scenario, to its end unless {@code mayStopEarly}. */
  Classification classifyPoint(Scenario scenario, ControlSet controls, boolean mayStopEarly)
      throws IOException, InterruptedException;
}
