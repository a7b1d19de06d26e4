package dev.marisol.services.store;

import dev.marisol.services.store.ledger.HighWaterMark;

/** Saves the marks of a replica. Called on its replication loop. */
@FunctionalInterface
public interface MarkWriter {
  /** With {@code isSynced}, the mark must survive a power loss once this returns. */
  void writeMark(HighWaterMark mark, boolean isSynced);
}
