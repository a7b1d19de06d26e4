package dev.marisol.testbed.fault;

import dev.marisol.runtime.EventLoop;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import dev.marisol.services.tier.Metric;
import dev.marisol.testbed.fault.LatestSamples.Sample;
import dev.marisol.testbed.scenario.AutoscalerSettings;
import dev.marisol.testbed.scenario.Scenario;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Resizes one tier by the rule of Kubernetes' horizontal pod autoscaler. At each interval it
 * recommends {@code ceil(nodes * utilization / target)} nodes, or no change while the utilization
 * is within a tenth of the target. It adds nodes after the start delay, and removes them only down
 * to the highest recommendation of the scale-in delay.
 *
 * <p>Like the real one, it sees only utilization, and cannot tell useful work from retries. On
 * several hosts, each measures its own nodes and the highest recommendation counts. Everything else
 * follows from the number of the round, so all hosts make the same changes. Confined to the
 * runner's event loop.
 */
public final class Autoscaler {
  private static final double TOLERANCE = 0.1;
  private static final long NO_RECOMMENDATION = 0;

  /** Carries out the decisions of autoscalers. */
  @FunctionalInterface
  public interface Resizer {
    /**
     * See {@link ClusterScaler#resizeTier}.
     *
     * @param expectedCount the count from which the change was decided. A resizer must change
     *     nothing if another host has replaced that count
     */
    CompletableFuture<Void> resizeTier(String key, Tier tier, int expectedCount, int count);

    /** Returns the count of {@code tier}, if a resize may be skipped or come from another host. */
    default OptionalInt findCount(Tier tier) {
      return OptionalInt.empty();
    }

    /** Returns whether the samples of this host now stand for the whole tier. */
    default boolean canMeasureTier() {
      return true;
    }
  }

  private final Tier tier;
  private final AutoscalerSettings settings;
  private final Topology topology;
  private final EventLoop loop;
  private final HostGroup hosts;
  private final LatestSamples samples;
  private final ClusterScaler scaler;
  private final Resizer resizer;

  /** The share of the time for which a fully loaded node is busy: under 1 with a CPU limit. */
  private final double maxBusyShare;

  private final Map<Integer, Sample> previousSamples = new HashMap<>();

  /** The recommendations of the rounds within the scale-in delay, oldest first. */
  private final Deque<Integer> recommendations = new ArrayDeque<>();

  private long originNanos;
  private int requestedCount;
  private int pendingResizeCount;

  /** The time, from time zero, at which the nodes that were last requested start. */
  private long lastStartNanos;

  private boolean isStopped;

  private Autoscaler(
      AutoscalerSettings settings,
      Scenario scenario,
      EventLoop loop,
      HostGroup hosts,
      LatestSamples samples,
      ClusterScaler scaler,
      Resizer resizer) {
    this.resizer = resizer;
    this.settings = settings;
    this.loop = loop;
    this.hosts = hosts;
    this.samples = samples;
    this.scaler = scaler;
    tier = settings.tier();
    topology = scenario.topology();
    maxBusyShare = scenario.getCapacity(tier) > 0 ? 1 : Math.min(1, scenario.getCpuLimit(tier));
    requestedCount = resizer.findCount(tier).orElse(topology.countNodes(tier));
    recommendations.add(requestedCount);
  }

  /** Returns the autoscalers of {@code scenario}, which have not started. */
  public static List<Autoscaler> createAll(
      Scenario scenario,
      EventLoop loop,
      HostGroup hosts,
      LatestSamples samples,
      ClusterScaler scaler) {
    return createAll(
        scenario,
        loop,
        hosts,
        samples,
        scaler,
        (key, tier, expectedCount, count) -> scaler.resizeTier(key, tier, count));
  }

  /** The same with a {@code resizer} other than {@code scaler}. */
  public static List<Autoscaler> createAll(
      Scenario scenario,
      EventLoop loop,
      HostGroup hosts,
      LatestSamples samples,
      ClusterScaler scaler,
      Resizer resizer) {
    return scenario.autoscalers().stream()
        .map(settings -> new Autoscaler(settings, scenario, loop, hosts, samples, scaler, resizer))
        .toList();
  }

  /** Starts the rounds, which count from {@code timeZeroNanos} on the loop's clock. */
  public void start(long timeZeroNanos) {
    originNanos = timeZeroNanos;
    // The first measurement only records the counters, which include the warm-up.
    runAfter(sleepUntil(0), this::measureUtilization);
    scheduleRound(1);
  }

  /** Begins no further change. */
  public void stop() {
    isStopped = true;
  }

  private void scheduleRound(long round) {
    long timeNanos = round * settings.interval().toNanos();
    String key = "autoscaler/" + tier.getName() + "/" + round;
    runAfter(
        sleepUntil(timeNanos),
        () -> {
          CompletableFuture<Long> agreed = hosts.agreeOnMaximum(key, recommendCount());
          runAfter(
              agreed,
              () -> {
                applyRecommendation(key + "/resize", agreed.join(), timeNanos);
                scheduleRound(round + 1);
              });
        });
  }

  private long recommendCount() {
    if (pendingResizeCount == 0) {
      int count = resizer.findCount(tier).orElse(requestedCount);
      if (count > requestedCount) {
        // Another host has recommended it, and that delays a scale-in here too.
        recommendations.add(count);
      }
      requestedCount = count;
    }
    OptionalDouble utilization = measureUtilization();
    if (utilization.isEmpty() || !resizer.canMeasureTier()) {
      return NO_RECOMMENDATION;
    }
    int servingCount = scaler.getMembership().getTier(tier).ranges().listOwners().size();
    double ratio = utilization.getAsDouble() / settings.targetUtilization();
    long count =
        Math.abs(ratio - 1) <= TOLERANCE ? requestedCount : (long) Math.ceil(servingCount * ratio);
    return Math.max(settings.minCount(), Math.min(settings.maxCount(), count));
  }

  /**
   * Returns the work of this host's nodes since the previous call, as a share of what those that
   * now get traffic can do. A node that has just started counts with all its work, and one that has
   * sent no new sample does not count.
   */
  private OptionalDouble measureUtilization() {
    Set<Integer> serving = scaler.getMembership().getTier(tier).ranges().listOwners();
    double busyShareSum = 0;
    int servingCount = 0;
    for (Sample sample : samples.getSamples()) {
      Sample previous = previousSamples.put(sample.node(), sample);
      if (topology.getTier(sample.node()) != tier
          || (previous != null && previous.nanoTime() == sample.nanoTime())) {
        continue;
      }
      long busyNanos = sample.getValue(Metric.BUSY_NANOS);
      long spanNanos = settings.interval().toNanos();
      if (previous != null && previous.incarnation() == sample.incarnation()) {
        busyNanos -= previous.getValue(Metric.BUSY_NANOS);
        spanNanos = sample.nanoTime() - previous.nanoTime();
      }
      busyShareSum += Math.min(1, (double) busyNanos / (double) spanNanos / maxBusyShare);
      servingCount += serving.contains(topology.getTierIndex(sample.node())) ? 1 : 0;
    }
    return servingCount == 0
        ? OptionalDouble.empty()
        : OptionalDouble.of(busyShareSum / servingCount);
  }

  private void applyRecommendation(String key, long recommendation, long timeNanos) {
    int count = recommendation == NO_RECOMMENDATION ? requestedCount : (int) recommendation;
    recommendations.add(count);
    while (recommendations.size() > settings.scaleInDelay().dividedBy(settings.interval()) + 1) {
      recommendations.remove();
    }
    int highestCount = Collections.max(recommendations);
    if (count > requestedCount) {
      lastStartNanos = timeNanos + settings.startDelay().toNanos();
      requestResize(key, count, lastStartNanos);
    } else if (highestCount < requestedCount && timeNanos > lastStartNanos) {
      requestResize(key, highestCount, timeNanos);
    } else if (recommendation == NO_RECOMMENDATION && timeNanos > lastStartNanos) {
      // No node reports. A live chain's resize to the same count moves the nodes of lost hosts.
      requestResize(key, count, timeNanos);
    }
  }

  private void requestResize(String key, int count, long timeNanos) {
    int expectedCount = requestedCount;
    requestedCount = count;
    pendingResizeCount++;
    runAfter(
        sleepUntil(timeNanos),
        () ->
            runAfter(
                resizer.resizeTier(key, tier, expectedCount, count), () -> pendingResizeCount--));
  }

  private CompletableFuture<Void> sleepUntil(long timeNanos) {
    return Futures.sleep(loop, originNanos + timeNanos - loop.nanoTime());
  }

  /**
   * A future would swallow an exception, so {@code task} runs on the loop, where it ends the run.
   */
  private void runAfter(CompletableFuture<?> future, Runnable task) {
    var unused =
        future.whenComplete(
            (result, failure) ->
                loop.execute(
                    () -> {
                      if (!isStopped) {
                        future.join();
                        task.run();
                      }
                    }));
  }
}
