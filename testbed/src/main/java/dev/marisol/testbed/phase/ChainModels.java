package dev.marisol.testbed.phase;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.checker.events.ChainModel;
import dev.marisol.checker.events.RunDescription;
import dev.marisol.runtime.fault.CpuQuota;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.Control;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.CostModel;
import dev.marisol.services.settings.Tier;
import dev.marisol.testbed.load.CachePreload;
import dev.marisol.testbed.scenario.Action;
import dev.marisol.testbed.scenario.Fault;
import dev.marisol.testbed.scenario.Scenario;
import java.util.Arrays;
import java.util.function.Function;

/**
 * Gives the checker the facts of a scenario that bound its loss. Of the controls, only {@code
 * edge-cache} changes them.
 */
public final class ChainModels {
  private static final long SIMULATED_FAULT_LAG_NANOS = MILLISECONDS.toNanos(1);

  /** Covers signals, commands to the nodes and the offsets between the clocks of hosts. */
  private static final long REAL_FAULT_LAG_NANOS = MILLISECONDS.toNanos(250);

  private ChainModels() {}

  /** {@code startupNanos} is the time that a simulated node takes to start. */
  public static ChainModel describeSimulation(
      Scenario scenario,
      ControlSet controls,
      CachePreload preload,
      long startupNanos,
      Function<Tier, ChainModel.CpuCosts> cpuOfTier) {
    return describeChain(
        scenario, controls, preload, SIMULATED_FAULT_LAG_NANOS, startupNanos, cpuOfTier);
  }

  /** What a request costs a real CPU depends on the machine, so CPU limits bound nothing. */
  public static ChainModel describeProcesses(
      Scenario scenario, ControlSet controls, CachePreload preload) {
    return describeChain(
        scenario,
        controls,
        preload,
        REAL_FAULT_LAG_NANOS,
        0,
        tier -> describeCpu(scenario, tier, 0, 0));
  }

  public static ChainModel.CpuCosts describeCpu(
      Scenario scenario, Tier tier, long readNanos, long bookingNanos) {
    double cores = scenario.getCpuLimit(tier);
    return new ChainModel.CpuCosts(
        Double.isInfinite(cores) ? 0 : cores, CpuQuota.BURST_PERIOD_NANOS, readNanos, bookingNanos);
  }

  /**
   * Returns whether a gateway may answer reads by itself, with {@code controls} or after a switch.
   */
  public static boolean hasGatewayCaches(Scenario scenario, ControlSet controls) {
    return controls.has(Control.EDGE_CACHE)
        || scenario.actions().stream()
            .anyMatch(
                action ->
                    action instanceof Action.SetControls set
                        && set.controls().has(Control.EDGE_CACHE));
  }

  private static ChainModel describeChain(
      Scenario scenario,
      ControlSet controls,
      CachePreload preload,
      long faultLagNanos,
      long startupNanos,
      Function<Tier, ChainModel.CpuCosts> cpuOfTier) {
    ChainSettings settings = scenario.toChainSettings(ControlSet.ON);
    boolean hasGatewayCaches = hasGatewayCaches(scenario, controls);
    return new ChainModel(
        scenario.inventory().days(),
        preload.findUncachedKeys().toByteArray(),
        hasGatewayCaches,
        hasGatewayCaches ? UncommonKeys.findKeys(scenario).toByteArray() : new byte[0],
        faultLagNanos,
        startupNanos,
        scenario.listRiders().stream()
            .mapToLong(rider -> computeRetrySpanNanos(rider.calls(), faultLagNanos))
            .max()
            .orElseThrow(),
        Arrays.stream(Tier.values())
            .map(
                tier -> describeCosts(tier, settings.getStage(tier).costs(), cpuOfTier.apply(tier)))
            .toList(),
        scenario.faults().stream().map(ChainModels::describeFault).toList());
  }

  private static long computeRetrySpanNanos(Scenario.Calls calls, long faultLagNanos) {
    return Math.min(
        calls.timeout().toNanos(),
        calls.retries() * (calls.backoff().getMaxDelayNanos(calls.retries()) + 2 * faultLagNanos));
  }

  private static ChainModel.TierCosts describeCosts(
      Tier tier, CostModel costs, ChainModel.CpuCosts cpu) {
    return new ChainModel.TierCosts(
        RunDescription.Tier.valueOf(tier.name()),
        costs.bookingCost(),
        costs.distribution().getVariation(),
        cpu);
  }

  private static ChainModel.ScheduledFault describeFault(Fault fault) {
    Fault.Direction direction =
        fault instanceof Fault.Partition partition ? partition.direction() : Fault.Direction.BOTH;
    return new ChainModel.ScheduledFault(
        fault.duration().toNanos(),
        direction != Fault.Direction.OUTBOUND,
        direction != Fault.Direction.INBOUND);
  }
}
