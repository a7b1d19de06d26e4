package dev.marisol.services.store.leadership;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.NanoClock;
import dev.marisol.services.protocol.StoreMessage.MeasureReplica;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Prefers a follower that serves much faster. Queueing does not count, so overload is no reason.
 *
 * <p>A leader that is slower than its baseline probes each follower, one probe at a time. A large
 * difference shows in four services, and a small one needs 256. The leader must be slower both
 * before and after the follower's probes, which rules out a slowdown of all that has just ended.
 */
final class ServiceTimeRule implements TransferRule {
  private static final long PROBE_PAUSE_NANOS = MILLISECONDS.toNanos(500);

  /** Probing stops early unless the follower looks at least this much faster. */
  private static final double MIN_RATIO_TO_CONTINUE = 1.25;

  /** At {@code timeNanos} the leader exceeded a threshold that a follower's probes had set. */
  private record Evidence(double thresholdNanos, int windowSize, long timeNanos) {}

  private final List<MeasureReplica> probes;
  private final List<Integer> windowSizes;
  private final ReplicaClients replicas;
  private final NanoClock clock;
  private final ServiceTimes times;
  private final Map<Integer, Comparison> comparisons = new TreeMap<>();

  /**
   * Followers get {@code probes} in rotation, and are compared after each of {@code windowSizes}.
   */
  ServiceTimeRule(
      List<MeasureReplica> probes,
      List<Integer> windowSizes,
      ReplicaClients replicas,
      NanoClock clock) {
    this.probes = probes;
    this.windowSizes = windowSizes;
    this.replicas = replicas;
    this.clock = clock;
    this.times = new ServiceTimes(clock);
    for (int follower : replicas.getReplicas()) {
      comparisons.put(follower, new Comparison(follower));
    }
  }

  LongConsumer startService() {
    return times.startService();
  }

  @Override
  public void onTick() {
    boolean isSlow =
        windowSizes.stream()
            .anyMatch(
                size ->
                    times.exceedsThreshold(
                        times.getBaselineNanos() * times.getSignificantRatio(size), size));
    comparisons.values().forEach(comparison -> comparison.onTick(isSlow));
  }

  @Override
  public boolean prefersFollower(int follower) {
    Evidence evidence = requireNonNull(comparisons.get(follower)).evidence;
    return evidence != null
        && times.exceedsThreshold(
            evidence.thresholdNanos(),
            evidence.windowSize() / 2,
            clock.nanoTime() - evidence.timeNanos());
  }

  private final class Comparison {
    private final int follower;
    private final List<Long> probeNanos = new ArrayList<>();
    private boolean isProbing;
    private long nextProbeNanos = clock.nanoTime();
    private @Nullable Evidence evidence;

    Comparison(int follower) {
      this.follower = follower;
    }

    void onTick(boolean isLeaderSlow) {
      if (evidence != null
          && !times.exceedsThreshold(evidence.thresholdNanos(), evidence.windowSize())) {
        evidence = null;
      }
      if (isLeaderSlow && !isProbing && clock.nanoTime() - nextProbeNanos >= 0) {
        isProbing = true;
        probeNanos.clear();
        sendProbe();
      }
    }

    private void sendProbe() {
      replicas.measureReplica(
          follower, probes.get(probeNanos.size() % probes.size()), this::recordProbe);
    }

    private void recordProbe(OptionalLong serviceNanos) {
      serviceNanos.ifPresent(probeNanos::add);
      boolean shouldContinue =
          serviceNanos.isPresent() && (!windowSizes.contains(probeNanos.size()) || compareWindow());
      if (!shouldContinue) {
        evidence = null;
      }
      isProbing = shouldContinue && probeNanos.size() < Collections.max(windowSizes);
      nextProbeNanos = clock.nanoTime() + PROBE_PAUSE_NANOS;
      if (isProbing) {
        sendProbe();
      }
    }

    /** Returns whether more probes could show a difference. */
    private boolean compareWindow() {
      int windowSize = probeNanos.size();
      Collections.sort(probeNanos);
      long upperMedianNanos = probeNanos.get(windowSize / 2 + 1);
      times.lowerBaseline(upperMedianNanos);
      double thresholdNanos = upperMedianNanos * times.getSignificantRatio(windowSize);
      if (evidence == null && times.exceedsThreshold(thresholdNanos, windowSize)) {
        evidence = new Evidence(thresholdNanos, windowSize, clock.nanoTime());
      }
      return times.exceedsThreshold(
          MIN_RATIO_TO_CONTINUE * probeNanos.get(windowSize / 2), windowSize);
    }
  }
}
