package dev.marisol.testbed.calibration;

import dev.marisol.testbed.simulation.CpuCosts;
import dev.marisol.testbed.simulation.Work;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the costs that minimize the squared logarithm of predicted over measured CPU, by a
 * coordinate search over the logarithms of the costs.
 */
@SuppressWarnings("EnumOrdinal") // The ordinals index arrays that never leave this class.
public final class CostFit {
  /** Keeps a cost that the workloads barely show near its initial value. */
  private static final double PRIOR_WEIGHT = 0.1;

  private static final double MIN_STEP = 1e-3;
  private static final int WORK_COUNT = Work.values().length;

  private final List<Observation> observations;
  private final CpuCosts initial;

  /** The logarithm of each cost over its initial value, and then that of the optimized factor. */
  private final double[] changes = new double[WORK_COUNT + 1];

  private CostFit(List<Observation> observations, CpuCosts initial) {
    this.observations = observations;
    this.initial = initial;
  }

  public static CpuCosts fitCosts(List<Observation> observations, CpuCosts initial) {
    CostFit fit = new CostFit(observations, initial);
    double step = 0.5;
    while (step > MIN_STEP) {
      if (!fit.tryMoves(step) && !fit.tryMoves(-step)) {
        step /= 2;
      }
    }
    return fit.createCosts();
  }

  /** Moves each coordinate by {@code step} if that lowers the error. Returns whether any moved. */
  private boolean tryMoves(double step) {
    double initialError = computeError();
    double error = initialError;
    for (int index = 0; index < changes.length; index++) {
      double previous = changes[index];
      changes[index] += step;
      double newError = computeError();
      if (newError < error) {
        error = newError;
      } else {
        changes[index] = previous;
      }
    }
    return error < initialError;
  }

  private double computeError() {
    CpuCosts costs = createCosts();
    return observations.stream()
            .mapToDouble(each -> Math.pow(Math.log(each.predictCores(costs) / each.cores()), 2))
            .sum()
        + PRIOR_WEIGHT * Arrays.stream(changes).map(change -> change * change).sum();
  }

  private CpuCosts createCosts() {
    Map<Work, Double> nanos = new EnumMap<>(Work.class);
    for (Work work : Work.values()) {
      nanos.put(work, Math.rint(initial.getNanos(work, false) * Math.exp(changes[work.ordinal()])));
    }
    double factor = initial.optimizedFactor() * Math.exp(changes[WORK_COUNT]);
    return new CpuCosts(CpuCosts.FORMAT_VERSION, nanos, Math.rint(1000 * factor) / 1000);
  }
}
