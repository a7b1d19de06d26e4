package dev.marisol.services.store.disk;

import dev.marisol.runtime.Storage;
import dev.marisol.services.store.ledger.BookingLedger;
import dev.marisol.services.store.ledger.HighWaterMark;
import dev.marisol.services.store.ledger.SavedBooking;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The durable state of a replica: the Raft log, and the ledger up to the latest snapshot. Loading
 * keeps the valid prefix of each file. The result looks like an old disk, which the start-up gate
 * makes safe and the leader brings up to date.
 */
public final class DataDirectory {
  static final String LEDGER_NAME = "bookings.log";

  private static final Logger LOGGER = LoggerFactory.getLogger(DataDirectory.class);

  private final Storage storage;
  private final ReplicaIdentity identity;
  private final LedgerFile ledgerFile;
  private final RecordFile logFile;
  private final BookingLedger ledger;
  private final RaftLogFile log;
  private final HistoryReader historyReader;
  private final Set<String> damagedFiles = ConcurrentHashMap.newKeySet();

  /**
   * The last index of a snapshot that was discarded because the ledger lacks its bookings, or 0.
   */
  private long discardedIndex;

  /** The number of bookings in that snapshot. */
  private int discardedCount;

  private DataDirectory(Storage storage, ReplicaIdentity identity, LedgerFile ledgerFile) {
    this.storage = storage;
    this.identity = identity;
    this.ledgerFile = ledgerFile;
    logFile = createLogFile(storage, identity);
    ledger = ledgerFile.getLedger();
    log = new RaftLogFile(logFile);
    historyReader = new HistoryReader(log, ledger);
  }

  /**
   * Reads {@code storage} without changing it.
   *
   * @throws DataDirectoryException if a file has another identity or format version, or if the only
   *     replica of a shard has lost data
   */
  public static DataDirectory load(Storage storage, ReplicaIdentity identity) throws IOException {
    LedgerFile ledgerFile =
        new LedgerFile(
            new RecordFile(storage, LEDGER_NAME, identity, false),
            new BookingLedger(identity.inventory().seats()));
    DataDirectory directory = new DataDirectory(storage, identity, ledgerFile);
    boolean isLogIntact = directory.log.load();
    List<SavedBooking> unsavedBookings =
        ledgerFile.loadBookings(directory.log.getSnapshot().bookingCount());
    // In a copy, unsaved bookings can be newer than a log that is whole without them.
    if (!isLogIntact || !directory.log.hasSnapshotRecord() || directory.canStartFromLedger()) {
      unsavedBookings.forEach(directory.ledger::appendBooking);
    }
    if (directory.canStartFromLedger() && directory.hasAcceptanceFile()) {
      directory.startFromLedger();
      isLogIntact = true;
    }
    directory.finishLoading(isLogIntact);
    return directory;
  }

  /**
   * Returns the directory that replaces this one after a failed write. It reads the log again, and
   * keeps the ledger, which holds only committed bookings and may not fit in memory twice.
   */
  public DataDirectory reloadLog() throws IOException {
    DataDirectory directory = new DataDirectory(storage, identity, ledgerFile);
    directory.finishLoading(directory.log.load());
    return directory;
  }

  /** Only a single replica needs a sync mark: otherwise the start-up gate finds a lost end. */
  static RecordFile createLogFile(Storage storage, ReplicaIdentity identity) {
    return new RecordFile(storage, RaftLogFile.NAME, identity, identity.replicaCount() == 1);
  }

  public BookingLedger getLedger() {
    return ledger;
  }

  public RaftLogFile getLog() {
    return log;
  }

  /** Returns the last index of a snapshot whose bookings the ledger lacked when loaded, or 0. */
  public long getDiscardedIndex() {
    return discardedIndex;
  }

  /** Returns the history, with ledger hashes at its own checkpoints and at {@code logIndexes}. */
  public History readHistory(Collection<Long> logIndexes) {
    return historyReader.readHistory(logIndexes);
  }

  /**
   * Returns the id of the shard's first term, or {@link HighWaterMark#UNKNOWN_ID} unless the log
   * lists that term and shows that it is committed.
   */
  public long readShardId() {
    List<TermStart> origin = log.listTermStarts(1);
    boolean isCommitted = log.getCommitIndex() > 0 || log.getSnapshot().position().index() > 0;
    return isCommitted && !origin.isEmpty() ? origin.get(0).id() : HighWaterMark.UNKNOWN_ID;
  }

  /** Returns the most bookings that the ledger can have once the whole log is applied. */
  public int countPossibleBookings() {
    long appliedIndex = Math.max(ledger.getLastLogIndex(), log.getCommitIndex());
    return ledger.countBookings() + log.listRequests(appliedIndex, Long.MAX_VALUE).size();
  }

  /** Returns the size of both files. Thread-safe. */
  public long countBytes() {
    return ledgerFile.countBytes() + logFile.getSyncedPrefix().size();
  }

  /**
   * Reads both files, and returns whether they still hold everything that was synced. It can be
   * false while one is being rewritten. Thread-safe.
   */
  public boolean hasIntactFiles(FileOpener opener) throws IOException {
    return logFile.hasSyncedRecords(opener) && ledgerFile.hasSyncedRecords(opener);
  }

  /**
   * Writes the log and the ledger's tail anew, which must precede any other write. It removes
   * damaged tails, makes durable what an interrupted or failed sync left only in the page cache,
   * and brings the log to the current format version in one atomic step. The ledger's records of
   * earlier versions stay valid.
   *
   * @param term the highest term of the shard, in which the replica counts as having voted
   * @param shardPosition the most advanced log position of the shard
   * @throws DataDirectoryException if a file proves that the shard has lost committed entries
   */
  public void rewriteFiles(int term, LogPosition shardPosition) throws IOException {
    if (shardPosition.index() < ledger.getLastLogIndex()) {
      throw new DataDirectoryException(
          "%s has a booking at log index %d, but the shard's log ends at %d%s"
              .formatted(
                  LEDGER_NAME,
                  ledger.getLastLogIndex(),
                  shardPosition.index(),
                  describeLedgerStart()));
    }
    if (shardPosition.index() < discardedIndex) {
      throw new DataDirectoryException(
          "%s lacks bookings %d to %d, up to log index %d, and the shard's log ends at %d%s"
              .formatted(
                  LEDGER_NAME,
                  ledger.countBookings() + 1,
                  discardedCount,
                  discardedIndex,
                  shardPosition.index(),
                  describeLedgerStart()));
    }
    log.setTerm(term, identity.replica());
    // The log comes first, so that a ledger without a log is never the result of a crash.
    log.compact();
    ledgerFile.rewriteTail();
  }

  /**
   * Writes the ledger's new bookings without a sync. A copy of {@code bookings.log} that begins
   * after this call has them.
   */
  public void flushBookings() {
    ledgerFile.flushBookings();
  }

  /**
   * Makes the next {@link #repairFiles} rewrite the log, and the ledger if {@code opener} shows
   * damage in it. Thread-safe.
   */
  public void reportDamage(FileOpener opener) throws IOException {
    damagedFiles.add(RaftLogFile.NAME);
    if (!ledgerFile.hasSyncedRecords(opener)) {
      damagedFiles.add(LEDGER_NAME);
    }
  }

  /**
   * Rewrites from memory a file that was deleted, resized or reported as damaged, or whose flush
   * has failed. Without one, it reads only their attributes. {@link #rewriteFiles} must have come
   * first.
   */
  public void repairFiles() throws IOException {
    if (damagedFiles.remove(RaftLogFile.NAME) || storage.isChanged(RaftLogFile.NAME)) {
      LOGGER.warn("rewriting {} from memory", RaftLogFile.NAME);
      log.compact();
    }
    if (damagedFiles.remove(LEDGER_NAME) || storage.isChanged(LEDGER_NAME)) {
      ledgerFile.repairFile();
    } else if (ledgerFile.hasFailedFlush()) {
      ledgerFile.saveBookings();
    }
  }

  /**
   * Makes {@code committed} durable by writing the log anew. It may precede {@link #rewriteFiles}.
   */
  public void saveGenerations(Generations committed) throws IOException {
    log.addGenerations(committed);
    log.compact();
  }

  public int countUnsavedBookings() {
    return ledgerFile.countUnsavedBookings();
  }

  /** Makes the whole ledger durable. */
  public void saveLedger() throws IOException {
    ledgerFile.saveBookings();
  }

  /** Drops the log up to {@code position}. The ledger must hold every booking up to there. */
  public void saveSnapshot(LogPosition position, List<TermStart> termStarts) throws IOException {
    saveLedger();
    log.setSnapshot(new Snapshot(position, ledger.countBookings(), termStarts));
    log.compact();
  }

  private void finishLoading(boolean isLogIntact) throws IOException {
    String damage = findDamage(isLogIntact || isLossAccepted());
    if (damage != null) {
      if (identity.replicaCount() == 1) {
        throw new DataDirectoryException(
            damage + ", and the shard has no other replica" + describeRepair());
      }
      LOGGER.warn("{}; the rest will be copied from the shard's leader", damage);
    }
    log.listRequests(ledger.getLastLogIndex(), log.getCommitIndex()).forEach(ledger::bookSeat);
  }

  /** Returns whether the files do not match, as in a copy of a running chain. */
  private boolean canStartFromLedger() throws IOException {
    LogPosition lastPosition = log.getLastPosition();
    return ledgerFile.exists()
        && lastPosition.term() > 0
        && (ledger.getLastLogIndex() > lastPosition.index()
            || ledger.countBookings() < log.getSnapshot().bookingCount());
  }

  /** Replaces the log by a snapshot of the ledger, which by itself is a past state of the shard. */
  private void startFromLedger() {
    LOGGER.warn(
        "starting with only the {} bookings of {}, since {} exists",
        ledger.countBookings(),
        LEDGER_NAME,
        getAcceptanceFileName());
    LogPosition lastPosition = log.getLastPosition();
    long index = Math.max(lastPosition.index(), ledger.getLastLogIndex());
    ledgerFile.markLoadedAsSaved();
    log.setSnapshot(
        new Snapshot(
            new LogPosition(lastPosition.term(), index),
            ledger.countBookings(),
            log.listTermStarts(index)));
  }

  private String describeLedgerStart() throws IOException {
    return ledgerFile.exists() && (discardedIndex > 0 || canStartFromLedger())
        ? (". To start with only the %d bookings of %s, stop the chain, %screate the empty file %s"
                + " beside it, and start again")
            .formatted(
                ledger.countBookings(),
                LEDGER_NAME,
                identity.replicaCount() == 1 ? "" : "move the shard's other directories away, ",
                getAcceptanceFileName())
        : "";
  }

  private boolean hasAcceptanceFile() throws IOException {
    return storage.listFiles().contains(getAcceptanceFileName());
  }

  /** Returns whether the operator has allowed a start without the lost end of the log. */
  private boolean isLossAccepted() throws IOException {
    boolean isAccepted = hasLostTail() && hasAcceptanceFile();
    if (isAccepted) {
      LOGGER.warn(
          "starting without {} synced bytes of {}, since {} exists",
          logFile.countLostBytes(),
          RaftLogFile.NAME,
          getAcceptanceFileName());
    }
    return isAccepted;
  }

  private boolean hasLostTail() {
    return logFile.countLostBytes() > 0 && log.hasSnapshotRecord();
  }

  /** The name depends on the damage, so a file that is left over accepts no later loss. */
  private String getAcceptanceFileName() {
    return "accept-loss-%d-%08x"
        .formatted(logFile.countLostBytes(), (int) logFile.getSyncedPrefix().hash());
  }

  private String describeRepair() throws IOException {
    if (discardedIndex > 0) {
      return describeLedgerStart();
    }
    if (hasLostTail()) {
      return (". Its last %d synced bytes are missing or corrupt, and may have held acknowledged"
              + " bookings. To start without them, create the empty file %s beside it")
          .formatted(logFile.countLostBytes(), getAcceptanceFileName());
    }
    return logFile.hasAmbiguousZeros()
        ? (". %s ends in zeros, which are an interrupted write or lost sectors of acknowledged"
                + " bookings. To start without whatever they held, truncate it to %d bytes")
            .formatted(RaftLogFile.NAME, logFile.getSyncedPrefix().size())
        : "";
  }

  /** Returns a description of the damage, or null if there is none. */
  private @Nullable String findDamage(boolean logIntact) throws IOException {
    // Bookings past the snapshot are also in the log, so only the count shows a loss.
    int expectedCount = log.getSnapshot().bookingCount();
    if (ledger.countBookings() < expectedCount) {
      discardedIndex = log.getSnapshot().position().index();
      discardedCount = expectedCount;
      log.setSnapshot(Snapshot.NONE);
      return "%s has %d valid bookings, expected %d"
          .formatted(LEDGER_NAME, ledger.countBookings(), expectedCount);
    }
    long lastIndex = log.getLastPosition().index();
    if (ledgerFile.exists() && !logFile.exists()) {
      return RaftLogFile.NAME + " is missing";
    }
    if (lastIndex > 0 && !ledgerFile.exists()) {
      return LEDGER_NAME + " is missing";
    }
    if (!logIntact || (lastIndex == 0 && ledger.countBookings() > 0)) {
      return RaftLogFile.NAME + " is valid only up to index " + lastIndex;
    }
    return null;
  }
}
