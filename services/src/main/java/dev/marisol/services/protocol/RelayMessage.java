package dev.marisol.services.protocol;

import dev.marisol.runtime.Message;
import java.util.List;

/** How a node that polls the store passes the change feeds on to the others. */
public sealed interface RelayMessage extends Message {
  /**
   * Answered at once by {@link RelayedChanges}.
   *
   * @param versions of consecutive shards from {@code firstShard}, as in {@link
   *     StoreMessage.PollChanges}
   */
  record PollRelay(int firstShard, List<Long> versions) implements RelayMessage {}

  /** The shards whose feed the relay can continue without a gap. */
  record RelayedChanges(List<ShardChanges> shards) implements RelayMessage {
    @Override
    public RelayedChanges shiftTimes(long offsetNanos) {
      return new RelayedChanges(
          shards.stream()
              .map(
                  relayed ->
                      new ShardChanges(
                          relayed.shard(),
                          relayed.currentAtNanos() + offsetNanos,
                          relayed.changes()))
              .toList());
    }
  }

  /**
   * One shard's sales.
   *
   * @param currentAtNanos {@code changes} ends at a version that includes every sale acknowledged
   *     before this time
   */
  record ShardChanges(int shard, long currentAtNanos, StoreMessage.Changes changes) {}
}
