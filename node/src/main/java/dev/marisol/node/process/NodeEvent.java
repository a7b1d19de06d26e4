package dev.marisol.node.process;

import dev.marisol.services.tier.Metric;
import java.util.List;

/** A line from a node to the runner. Logs go to standard error. */
public sealed interface NodeEvent {
  /** The node accepts connections on all of its ports. It is the first event. */
  record Ready() implements NodeEvent {}

  /** The oldest unconfirmed {@link NodeCommand} has taken effect. */
  record Confirmed() implements NodeEvent {}

  /** A replica's files hold all that it has synced. It precedes the command's confirmation. */
  record FilesVerified() implements NodeEvent {}

  /**
   * A replica that has caught up has learned that its shard's log has committed a replacement.
   *
   * @param generations by replica index
   */
  record GenerationsCommitted(List<Integer> generations) implements NodeEvent {}

  /**
   * The node's metrics, sent every 100 ms by store replicas and every 500 ms by other nodes.
   *
   * @param nanoTime {@link System#nanoTime} when the values were read
   * @param values in the order of {@link Metric#values()}
   */
  record MetricsRead(long nanoTime, List<Long> values) implements NodeEvent {
    @SuppressWarnings("EnumOrdinal") // Both ends of the pipe run the same build.
    public long getValue(Metric metric) {
      return values.get(metric.ordinal());
    }
  }
}
