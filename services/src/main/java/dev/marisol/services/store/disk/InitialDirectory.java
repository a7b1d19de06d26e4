package dev.marisol.services.store.disk;

import dev.marisol.runtime.Storage;
import java.io.IOException;

/**
 * What a process found in its data directory beside the log and the ledger.
 *
 * @param discardedTerm the term of a log that the operator has renamed to {@link
 *     #DISCARDED_LOG_NAME}, or 0. The replica may have voted in it
 */
public record InitialDirectory(int discardedTerm) {
  public static final String DISCARDED_LOG_NAME = RaftLogFile.NAME + ".discarded";

  /** Reads {@code storage} without changing it. */
  public static InitialDirectory load(Storage storage, ReplicaIdentity identity)
      throws IOException {
    if (storage.listFiles().contains(RaftLogFile.NAME)) {
      return new InitialDirectory(0);
    }
    RaftLogFile discardedLog =
        new RaftLogFile(new RecordFile(storage, DISCARDED_LOG_NAME, identity, false));
    discardedLog.load();
    return new InitialDirectory(discardedLog.getTerm());
  }
}
