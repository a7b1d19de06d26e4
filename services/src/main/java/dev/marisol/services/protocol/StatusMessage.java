package dev.marisol.services.protocol;

import dev.marisol.controls.cache.KeyGroup;
import dev.marisol.runtime.Message;
import java.util.List;

/** Health and capacity traffic, which is never queued or shed. */
public sealed interface StatusMessage extends Message {
  /** Answered by any node, with {@link Pong}. The rider API echoes it. */
  record Ping() implements StatusMessage {}

  /**
   * The reply to a ping, of whose way the node has counted {@code transitNanos} against the
   * deadline.
   */
  record Pong(long transitNanos) implements StatusMessage {}

  /** Answered by any node, with {@link LoadReport}. */
  record ReadLoad() implements StatusMessage {}

  /**
   * A node's recent load.
   *
   * @param arrivalRate requests per second offered to it
   * @param capacity requests per second that it measures it could serve, or 0 before any work
   * @param answerRate riders' requests per second that it answers, if it is a gateway
   */
  record LoadReport(double arrivalRate, double capacity, double answerRate)
      implements StatusMessage {}

  /** Answered by a booking node, with {@link PopularityReport}. */
  record ReadPopularity() implements StatusMessage {}

  /**
   * How a booking node's reads spread over its keys. It has no groups unless the node ranks them.
   */
  record PopularityReport(int nearEntryCount, List<KeyGroup> groups) implements StatusMessage {}

  /**
   * Answered by a gateway, with the {@link LoadSummary} of {@code cellCount} consecutive cells. The
   * first cell follows the last.
   */
  record SurveyCells(int firstCell, int cellCount) implements StatusMessage {}

  /**
   * The load reports of some cells' nodes.
   *
   * @param cellCount the cells that were surveyed
   * @param answerRate the sum over their gateways
   * @param utilization that of the busiest node. It exceeds 1 if more arrives than can be served
   * @param shardUtilization that of the busiest shard, or 0 if no replica is serving
   * @param shardCapacity that shard's queries per second, or 0 if no replica is serving
   * @param bookingShares by shard, the share of these cells' requests that no cache can answer
   */
  record LoadSummary(
      int cellCount,
      double answerRate,
      double utilization,
      double shardUtilization,
      double shardCapacity,
      List<Double> bookingShares)
      implements StatusMessage {}

  /** Answered by a gateway, with {@link Capacity}. */
  record ReadCapacity() implements StatusMessage {}

  /** The advertised capacity of the chain, or 0 before any load has been measured. */
  record Capacity(long requestsPerSecond) implements StatusMessage {}
}
