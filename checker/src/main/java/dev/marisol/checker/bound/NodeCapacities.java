package dev.marisol.checker.bound;

import dev.marisol.checker.events.ChainModel;
import dev.marisol.checker.events.FaultType;
import dev.marisol.checker.events.Interval;
import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.history.Nanos;
import java.util.Arrays;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.Stream;

/** The reads that one node of a tier can serve in each bin. No limit is infinity. */
final class NodeCapacities {
  /** Workers make up for a completion that their event loop handles this much too late. */
  private static final long CATCH_UP_NANOS = 20 * Nanos.MILLISECOND;

  /** A process is throttled only between two tasks. */
  private static final long CPU_OVERDRAFT_NANOS = Nanos.MILLISECOND;

  private final TimeBins bins;
  private final FaultTimeline faults;
  private final ChainModel.TierCosts costs;
  private final double readsPerNano;

  /** At least the work that the workers of one node can have in progress. */
  private final double workInProgress;

  NodeCapacities(
      LossBound chain, RunDescription.TierSettings settings, ChainModel.TierCosts costs) {
    bins = chain.bins;
    faults = chain.faults;
    this.costs = costs;
    readsPerNano = settings.capacity() / chain.run.countGroups(settings.tier()) / Nanos.SECOND;
    workInProgress =
        (readsPerNano * (double) settings.serviceTimeNanos() + 1)
            * Math.max(1, costs.bookingCost());
  }

  boolean hasWorkers() {
    return readsPerNano > 0;
  }

  boolean hasCpuLimit(int node) {
    return costs.cpu().readNanos() > 0
        && (costs.cpu().cores() > 0 || !faults.listEffects(FaultType.CPU_LIMIT, node).isEmpty());
  }

  Resource.Costs getWorkerCosts(int nodeCount) {
    double variation = costs.serviceTimeVariation();
    // The longest services are the likeliest to be unfinished when a busy period ends.
    return new Resource.Costs(
        costs.bookingCost(), variation, nodeCount * workInProgress * variation * variation);
  }

  Resource.Costs getCpuCosts(List<Integer> nodes) {
    return new Resource.Costs(
        (double) costs.cpu().bookingNanos() / (double) costs.cpu().readNanos(),
        0,
        nodes.stream().mapToDouble(this::computeCpuBurst).sum());
  }

  double[] measureWorkers(int node) {
    double[] capacities = createCapacities(readsPerNano);
    List<FaultTimeline.Effect> slowdowns = faults.listEffects(FaultType.SLOWDOWN, node);
    for (FaultTimeline.Effect slowdown : slowdowns) {
      applyChange(capacities, slowdown.period(), capacity -> capacity / slowdown.factor());
    }
    applyStops(capacities, node);
    for (FaultTimeline.Effect slowdown : slowdowns) {
      capacities[bins.getIndex(slowdown.period().startNanos())] += workInProgress;
    }
    for (FaultTimeline.Effect pause : faults.listEffects(FaultType.PAUSE, node)) {
      capacities[bins.getIndex(pause.period().endNanos())] +=
          workInProgress + readsPerNano * CATCH_UP_NANOS;
    }
    return capacities;
  }

  double[] measureCpu(int node) {
    double readNanos = (double) costs.cpu().readNanos();
    double[] capacities = createCapacities(costs.cpu().cores() / readNanos);
    List<FaultTimeline.Effect> limits = faults.listEffects(FaultType.CPU_LIMIT, node);
    for (FaultTimeline.Effect limit : limits) {
      double maxCapacity = limit.factor() * (double) bins.widthNanos() / readNanos;
      applyChange(capacities, limit.period(), capacity -> Math.min(capacity, maxCapacity));
    }
    applyStops(capacities, node);
    // The quota is full again after a stop, and when a limit rises.
    Stream.concat(
            faults.listStops(node).stream(), limits.stream().map(FaultTimeline.Effect::period))
        .forEach(period -> capacities[bins.getIndex(period.endNanos())] += computeCpuBurst(node));
    return capacities;
  }

  /** Returns the reads that {@code node} can answer ahead of its highest limit. */
  private double computeCpuBurst(int node) {
    double maxCores =
        faults.listEffects(FaultType.CPU_LIMIT, node).stream()
            .mapToDouble(FaultTimeline.Effect::factor)
            .reduce(costs.cpu().cores(), Math::max);
    return (maxCores * (double) costs.cpu().burstPeriodNanos() + CPU_OVERDRAFT_NANOS)
        / (double) costs.cpu().readNanos();
  }

  private double[] createCapacities(double rate) {
    double[] capacities = new double[bins.count()];
    Arrays.fill(
        capacities, rate > 0 ? rate * (double) bins.widthNanos() : Double.POSITIVE_INFINITY);
    return capacities;
  }

  private void applyStops(double[] capacities, int node) {
    faults.listStops(node).forEach(stop -> applyChange(capacities, stop, capacity -> 0));
  }

  /** Changes the bins that lie wholly in {@code period}. */
  private void applyChange(double[] capacities, Interval period, DoubleUnaryOperator change) {
    int endBin = bins.getIndex(period.endNanos());
    for (int bin = bins.getIndex(period.startNanos() + bins.widthNanos() - 1);
        bin < endBin;
        bin++) {
      capacities[bin] = change.applyAsDouble(capacities[bin]);
    }
  }
}
