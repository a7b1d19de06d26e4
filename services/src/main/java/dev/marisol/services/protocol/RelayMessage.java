package dev.marisol.services.protocol;

import dev.marisol.runtime.Message;
import java.util.List;

/** How a node that polls the store passes the change feeds on to the others. */
public sealed interface RelayMessage extends Message {
  /**
   * Answered at once by {@link RelayedChanges}.
   *
   * @param versions by shard, as in {@link StoreMessage.PollChanges}
   */
  record PollRelay(List<Long> versions) implements RelayMessage {}

  /** The shards whose feed the relay can continue without a gap. */
  record RelayedChanges(List<ShardChanges> shards) implements RelayMessage {}

  /**
   * One shard's sales.
   *
   * @param ageNanos {@code changes} ends at a version that includes every sale acknowledged more
   *     than this long before the poll arrived
   */
  record ShardChanges(int shard, long ageNanos, StoreMessage.Changes changes) {}
}
