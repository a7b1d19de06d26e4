package dev.marisol.checker.explanation;

import dev.marisol.checker.events.ChainModel;
import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.Fault;
import dev.marisol.checker.events.FaultType;
import dev.marisol.checker.events.Interval;
import dev.marisol.checker.events.RunDescription.Tier;
import dev.marisol.checker.samples.ClusterSamples;
import dev.marisol.checker.verdict.RunEvents;
import java.util.List;

/** The CPU that the processes of one resource used, against their limits. */
final class CpuUse {
  private final ClusterSamples samples;
  private final List<Integer> nodes;
  private final double tierLimit;
  private final List<Fault> limitFaults;

  CpuUse(RunEvents events, Tier tier, List<Integer> nodes) {
    samples = events.samples();
    this.nodes = nodes;
    tierLimit =
        events.findEvents(Event.ChainDescribed.class).stream()
            .flatMap(event -> event.model().tiers().stream())
            .filter(costs -> costs.tier() == tier)
            .map(ChainModel.TierCosts::cpu)
            .mapToDouble(ChainModel.CpuCosts::cores)
            .filter(cores -> cores > 0)
            .findFirst()
            .orElse(Double.POSITIVE_INFINITY);
    limitFaults =
        events.faults().stream().filter(fault -> fault.type() == FaultType.CPU_LIMIT).toList();
  }

  /** Returns the cores that the busiest process used. */
  double getCores(Interval interval) {
    return nodes.stream().mapToDouble(node -> samples.getCores(node, interval)).max().orElse(0);
  }

  /** Returns the highest share of its limit that a process used, or 0 if none had a limit. */
  double getShareOfLimit(Interval interval) {
    return nodes.stream()
        .mapToDouble(node -> samples.getCores(node, interval) / getLimit(node, interval))
        .max()
        .orElse(0);
  }

  /** Returns the lowest limit that held throughout {@code interval}. */
  private double getLimit(int node, Interval interval) {
    return limitFaults.stream()
        .filter(fault -> fault.nodes().contains(node))
        .filter(
            fault ->
                fault.startNanos() <= interval.startNanos()
                    && interval.endNanos() <= fault.endNanos())
        .mapToDouble(Fault::factor)
        .reduce(tierLimit, Math::min);
  }
}
