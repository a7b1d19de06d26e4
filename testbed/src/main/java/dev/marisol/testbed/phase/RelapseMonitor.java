package dev.marisol.testbed.phase;

import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.Interval;
import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.history.Nanos;
import dev.marisol.checker.samples.ClusterSamples;
import dev.marisol.checker.samples.SampledMetric;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Tier;
import dev.marisol.testbed.scenario.RelapseDelay;
import dev.marisol.testbed.scenario.Scenario;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Watches this host's events for the two signs of a later relapse that {@link RelapseDelay} cannot
 * derive from the scenario. Confined to the runner's event loop.
 *
 * <ul>
 *   <li>An autoscaler takes a new step. A step that it has taken before is not new, so a run with
 *       an oscillating autoscaler ends too.
 *   <li>The entries of an eased refill still expire together, in a burst of queries. A chain that
 *       has survived one such burst can collapse at the next, so the run covers up to four.
 * </ul>
 *
 * <p>See journal/run-until-settled.md.
 */
final class RelapseMonitor {
  /** The expiries that a run covers after the first, while each causes a burst. */
  private static final int MAX_ADDED_LIFETIME_COUNT = 3;

  // A burst is a second in which a shard is at least this busy, and this far above its median.
  private static final double MIN_BURST_UTILIZATION = 0.5;
  private static final double MIN_BURST_RISE = 0.25;

  /** A shard that is this busy at the end shows its collapse without a longer run. */
  private static final double SATURATED_UTILIZATION = 0.95;

  private record Step(int node, boolean present) {}

  private final Scenario scenario;
  private final boolean watchesBursts;
  private final Duration lifetime;
  private final ClusterSamples storeSamples;
  private final Set<Step> steps = new HashSet<>();
  private long lastNewStepNanos = -1;

  RelapseMonitor(Scenario scenario) {
    this.scenario = scenario;
    watchesBursts = RelapseDelay.expectsExpiry(scenario);
    lifetime = RelapseDelay.getMaxEntryLifetime(scenario);
    RunDescription run = RunDescriptions.describeRun(scenario, ControlSet.OFF, false, 1, 1);
    storeSamples = new ClusterSamples(run);
  }

  /** Returns whether any event can prolong the run. */
  boolean isActive() {
    return watchesBursts;
  }

  void addEvent(Event event) {
    if (event instanceof Event.NodeSample sample
        && scenario.topology().getTier(sample.node()) == Tier.STORE) {
      storeSamples.addEvent(sample);
    } else if (event instanceof Event.PresenceChanged change
        && isAutoscaled(change.node())
        && change.timeNanos() > scenario.getTriggerEnd().toNanos()
        && steps.add(new Step(change.node(), change.present()))) {
      lastNewStepNanos = change.timeNanos();
    }
  }

  private boolean isAutoscaled(int node) {
    return scenario.autoscalers().stream()
        .anyMatch(settings -> settings.tier() == scenario.topology().getTier(node));
  }

  /** Returns the time until which the last new step can still cause a relapse, or 0 without one. */
  long getEndOfStepsNanos() {
    return lastNewStepNanos < 0
        ? 0
        : lastNewStepNanos + RelapseDelay.getMaxAutoscalerLag(scenario).plus(lifetime).toNanos();
  }

  /**
   * Returns the time until which the next burst can cause a relapse, or 0 if the lifetime before
   * {@code nowNanos} had none.
   *
   * @param firstExpiryEnd the time by which the entries of the last refill have expired once
   */
  long findEndOfBurstsNanos(long nowNanos, Duration firstExpiryEnd) {
    boolean hasBurst =
        nowNanos >= firstExpiryEnd.toNanos()
            && IntStream.range(0, scenario.topology().storeShards())
                .anyMatch(shard -> hasBurst(shard, nowNanos));
    if (!hasBurst) {
      return 0;
    }
    Duration lastExpiryEnd = firstExpiryEnd.plus(lifetime.multipliedBy(MAX_ADDED_LIFETIME_COUNT));
    return Math.min(nowNanos + lifetime.toNanos(), lastExpiryEnd.toNanos());
  }

  private boolean hasBurst(int shard, long nowNanos) {
    long endSecond = nowNanos / Nanos.SECOND - 1;
    long secondCount = Math.max(1, lifetime.toSeconds());
    double[] utilizations =
        LongStream.range(Math.max(0, endSecond - secondCount), endSecond)
            .mapToDouble(
                second ->
                    Nanos.toSeconds(
                        storeSamples.sumIncreases(
                            storeSamples.getReplicas(shard),
                            SampledMetric.BUSY_NANOS,
                            Interval.createSecond(second))))
            .toArray();
    double[] sorted = Arrays.stream(utilizations).sorted().toArray();
    double peak = sorted[sorted.length - 1];
    return peak >= MIN_BURST_UTILIZATION
        && peak >= sorted[sorted.length / 2] + MIN_BURST_RISE
        && utilizations[utilizations.length - 1] < SATURATED_UTILIZATION;
  }
}
