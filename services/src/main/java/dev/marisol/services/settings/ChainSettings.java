package dev.marisol.services.settings;

import dev.marisol.controls.retry.Backoff;
import java.util.Map;

/**
 * The settings that every node of a run shares, after scaling.
 *
 * @param controlParameters options of controls and peer presets, by name
 * @param hasHttp1Riders whether the scenario's riders use HTTP/1.1, which a gateway then warms up
 */
public record ChainSettings(
    long seed,
    Topology topology,
    Inventory inventory,
    long riderTimeoutNanos,
    Calls gatewayCalls,
    Calls bookingCalls,
    Stage gatewayStage,
    Stage bookingStage,
    Stage cacheStage,
    Stage storeStage,
    Cache cache,
    ControlSet controls,
    Map<String, String> controlParameters,
    boolean hasHttp1Riders) {

  /** The calls that a tier makes to the next one. {@code timeoutNanos} is per attempt. */
  public record Calls(long timeoutNanos, int retries, Backoff backoff) {}

  /**
   * The queue and workers of each node in a tier.
   *
   * @param capacity requests per second of one node or one shard, or 0 if only the CPU limits it
   * @param serviceTimeNanos the nominal mean service time; 1 ms outside the store
   * @param maxConcurrency the static pool of a node without controls, or {@code Integer.MAX_VALUE}
   * @param cpuQuota the cores of one node, as a process reads them from its control group, or 0
   *     without a quota. A {@code cpu_limit} fault does not show here
   * @param eventLoopCount the loops of one node that serve requests; above 1 only for a gateway
   */
  public record Stage(
      double capacity,
      long serviceTimeNanos,
      int maxConcurrency,
      long queueTimeoutNanos,
      CostModel costs,
      double cpuQuota,
      int eventLoopCount) {
    public Stage(
        double capacity, long serviceTimeNanos, int maxConcurrency, long queueTimeoutNanos) {
      this(capacity, serviceTimeNanos, maxConcurrency, queueTimeoutNanos, CostModel.DEFAULT, 0, 1);
    }

    /** Returns one event loop's equal share of the node's workers, pool and quota. */
    public Stage getLoopShare() {
      return new Stage(
          capacity / eventLoopCount,
          serviceTimeNanos,
          Math.max(1, maxConcurrency / eventLoopCount),
          queueTimeoutNanos,
          costs,
          cpuQuota / eventLoopCount,
          1);
    }
  }

  /**
   * The cache tier.
   *
   * @param maxEntries of one node
   * @param recoveryWindowNanos the time in which an emptied tier is promised to be refilled; only
   *     the advertised capacity depends on it
   */
  public record Cache(
      long ttlNanos,
      long maxStalenessNanos,
      boolean changeFeed,
      int maxEntries,
      Eviction eviction,
      long recoveryWindowNanos) {}

  public Stage getStage(Tier tier) {
    return switch (tier) {
      case GATEWAY -> gatewayStage;
      case BOOKING -> bookingStage;
      case CACHE -> cacheStage;
      case STORE -> storeStage;
    };
  }
}
