package dev.marisol.services.store.disk;

import dev.marisol.runtime.Storage;
import java.io.IOException;
import java.util.List;

/**
 * What a process found in its data directory beside the log and the ledger.
 *
 * @param isEmpty whether it had neither, and so was new or lost
 * @param discardedTerm the term of a log that the operator has renamed to {@link
 *     #DISCARDED_LOG_NAME}, or 0. The replica may have voted in it
 */
public record InitialDirectory(boolean isEmpty, int discardedTerm) {
  public static final String DISCARDED_LOG_NAME = RaftLogFile.NAME + ".discarded";

  /** Reads {@code storage} without changing it. */
  public static InitialDirectory load(Storage storage, ReplicaIdentity identity)
      throws IOException {
    List<String> names = storage.listFiles();
    if (names.contains(RaftLogFile.NAME)) {
      return new InitialDirectory(false, 0);
    }
    RaftLogFile discardedLog =
        new RaftLogFile(new RecordFile(storage, DISCARDED_LOG_NAME, identity, false));
    discardedLog.load();
    return new InitialDirectory(!names.contains(DataDirectory.LEDGER_NAME), discardedLog.getTerm());
  }
}
