package dev.marisol.testbed.cluster;

import dev.marisol.services.store.ledger.HighWaterMark;

/** Remembers how far each shard has come, beyond the life of its replicas' directories. */
public interface MarkRecorder {
  /** Returns the mark that a replica of {@code shard} must include before it serves. */
  HighWaterMark getMark(int shard);

  /** Takes the present mark of a replica of {@code shard} that runs on this host. */
  void recordMark(int shard, HighWaterMark mark);
}
