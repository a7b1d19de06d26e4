package dev.marisol.services.store.replication;

import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.store.disk.DataDirectory;
import dev.marisol.services.store.disk.LogEntryFormat;
import dev.marisol.services.store.disk.LogEntryFormat.Replacement;
import io.microraft.statemachine.StateMachine;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies committed entries to the ledger. MicroRaft would skip an entry that throws and apply the
 * next, so after one failure every operation and snapshot fails, and {@link RaftSession} ends the
 * process.
 */
final class BookingStateMachine implements StateMachine {
  /** The operation of a ReadIndex query, and the result of every operation that has none. */
  static final Object NO_OPERATION = new Object();

  private final DataDirectory directory;
  private final LongSupplier termIds;
  private final Consumer<Replacement> onReplacement;
  private final Runnable beforeSnapshot;
  private @Nullable IllegalStateException failure;

  BookingStateMachine(
      DataDirectory directory,
      LongSupplier termIds,
      Consumer<Replacement> onReplacement,
      Runnable beforeSnapshot) {
    this.beforeSnapshot = beforeSnapshot;
    this.onReplacement = onReplacement;
    this.termIds = termIds;
    this.directory = directory;
  }

  void throwIfFailed() {
    if (failure != null) {
      throw failure;
    }
  }

  @Override
  public Object runOperation(long commitIndex, Object operation) {
    throwIfFailed();
    if (operation instanceof Replacement replacement) {
      onReplacement.accept(replacement);
    }
    // The ledger is ahead of the log after an interrupted snapshot or the repair of a log file.
    if (operation instanceof BookSeat request
        && commitIndex > directory.getLedger().getLastLogIndex()) {
      try {
        return directory.getLedger().bookSeat(commitIndex, request);
      } catch (RuntimeException | Error cause) {
        failure = new IllegalStateException("cannot apply log index " + commitIndex, cause);
        throw failure;
      }
    }
    return NO_OPERATION;
  }

  /** Emits one empty chunk, which makes {@link RaftStoreAdapter} save the ledger. */
  @Override
  public void takeSnapshot(long commitIndex, Consumer<Object> snapshotChunkConsumer) {
    throwIfFailed();
    beforeSnapshot.run();
    snapshotChunkConsumer.accept(NO_OPERATION);
  }

  /** Does nothing, because {@link SnapshotTransfer} or the disk has already filled the ledger. */
  @Override
  public void installSnapshot(long commitIndex, List<Object> snapshotChunks) {}

  @Override
  public Object getNewTermOperation() {
    return new LogEntryFormat.NewTerm(termIds.getAsLong());
  }
}
