package dev.marisol.services.store.disk;

import dev.marisol.runtime.Storage;
import dev.marisol.services.store.ledger.BookingFormat;
import dev.marisol.services.store.ledger.HighWaterMark;
import dev.marisol.services.store.ledger.LedgerDigest;
import dev.marisol.services.store.ledger.SavedBooking;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Consumer;

/**
 * The backup of one shard: a file with the records of a {@code bookings.log}, and the header of the
 * shard's first replica. It has no Raft state, so it can be restored to any of the replicas.
 */
public final class LedgerBackup {
  private static final int BOOKINGS_PER_WRITE = 16_384;

  private final String fileName;
  private final RecordFile file;

  /** Opens the backup of the shard of {@code identity}, which need not exist yet. */
  public LedgerBackup(Storage storage, ReplicaIdentity identity) {
    ReplicaIdentity firstReplica =
        new ReplicaIdentity(
            identity.shard(),
            0,
            identity.shardCount(),
            identity.replicaCount(),
            identity.inventory());
    fileName = getFileName(identity);
    file = new RecordFile(storage, fileName, firstReplica, false);
  }

  /** Returns the id of a shard that is restored from a backup, made from {@code randomBits}. */
  public static long createShardId(long randomBits) {
    return TermStart.createId(randomBits, /* followsColdStart= */ true);
  }

  /** Creates the file, or replaces it by one without bookings. */
  public void createFile() throws IOException {
    file.beginRewrite();
    file.sync();
  }

  /** Appends {@code bookings} durably. {@link #createFile} must have come first. */
  public void appendBookings(List<SavedBooking> bookings) throws IOException {
    bookings.forEach(
        booking -> file.appendRecord(output -> BookingFormat.writeBooking(booking, output)));
    file.sync();
  }

  /**
   * Writes the files of a replica that holds the backup's bookings. Its log starts a new history,
   * with the id of {@code expected}, so that no directory of the original shard can join it.
   *
   * @param source opens the backup's files, which may be read-only
   * @throws DataDirectoryException unless the file has exactly the bookings of {@code expected}
   */
  public static void restoreReplica(
      FileOpener source, Storage destination, ReplicaIdentity identity, HighWaterMark expected)
      throws IOException {
    LedgerCopy copy =
        new LedgerCopy(new RecordFile(destination, DataDirectory.LEDGER_NAME, identity, false));
    new LedgerBackup(destination, identity).readBookings(source, copy::addBooking);
    LedgerDigest digest = copy.finishFile();
    if (digest.bookingCount() != expected.bookingCount() || digest.hash() != expected.hash()) {
      throw new DataDirectoryException(
          "%s is missing, damaged or from another backup: it has %d valid bookings, expected %d"
              .formatted(getFileName(identity), digest.bookingCount(), expected.bookingCount()));
    }
    TermStart origin = createOrigin(expected);
    LogPosition position =
        new LogPosition(origin.term(), Math.max(origin.index(), digest.lastLogIndex()));
    RaftLogFile log = new RaftLogFile(DataDirectory.createLogFile(destination, identity));
    log.setTerm(origin.term(), identity.replica());
    log.setSnapshot(new Snapshot(position, digest.bookingCount(), List.of(origin)));
    log.compact();
  }

  /**
   * Returns whether {@code destination} holds only what a complete or interrupted {@link
   * #restoreReplica} with these arguments writes, so that another restore would lose nothing.
   */
  public static boolean hasOnlyRestoredData(
      FileOpener source, Storage destination, ReplicaIdentity identity, HighWaterMark expected)
      throws IOException {
    try {
      return hasOnlyRestoredLog(destination, identity, expected)
          && hasOnlyRestoredBookings(source, destination, identity);
    } catch (DataDirectoryException otherHeaderOrMissingBackup) {
      return false;
    }
  }

  private static boolean hasOnlyRestoredLog(
      Storage destination, ReplicaIdentity identity, HighWaterMark expected) throws IOException {
    RecordFile logFile = DataDirectory.createLogFile(destination, identity);
    RaftLogFile log = new RaftLogFile(logFile);
    return !logFile.hasBytes(1)
        || (log.load()
            && log.getEntries().isEmpty()
            && log.getSnapshot().termStarts().equals(List.of(createOrigin(expected))));
  }

  /** Returns whether the ledger in {@code destination} is a prefix of the backup's. */
  private static boolean hasOnlyRestoredBookings(
      FileOpener source, Storage destination, ReplicaIdentity identity) throws IOException {
    RecordFile ledger = new RecordFile(destination, DataDirectory.LEDGER_NAME, identity, false);
    if (!ledger.hasBytes(1)) {
      return true;
    }
    PrefixDigest stored = new PrefixDigest(Integer.MAX_VALUE);
    boolean isIntact =
        ledger.readRecords(
            (payload, prefix) -> stored.addBooking(BookingFormat.readBooking(payload)));
    PrefixDigest saved = new PrefixDigest(stored.digest.bookingCount());
    new LedgerBackup(destination, identity).readBookings(source, saved::addBooking);
    // A power loss can leave a step of the copy as zeros, which hold no booking.
    return (isIntact || ledger.hasAmbiguousZeros()) && stored.digest.equals(saved.digest);
  }

  /** Passes the valid bookings of this backup's file in {@code source} to {@code consumer}. */
  private void readBookings(FileOpener source, Consumer<SavedBooking> consumer) throws IOException {
    try (InputStream input = source.openFile(fileName)) {
      file.readRecords(
          input,
          Long.MAX_VALUE,
          (payload, prefix) -> consumer.accept(BookingFormat.readBooking(payload)));
    }
  }

  private static TermStart createOrigin(HighWaterMark mark) {
    return new TermStart(1, 1, mark.shardId());
  }

  private static String getFileName(ReplicaIdentity identity) {
    return "store-" + identity.shard() + ".log";
  }

  /** The digest of the first {@code maxCount} bookings of a sequence. */
  private static final class PrefixDigest {
    private final int maxCount;
    private LedgerDigest digest = LedgerDigest.EMPTY;

    PrefixDigest(int maxCount) {
      this.maxCount = maxCount;
    }

    void addBooking(SavedBooking booking) {
      if (digest.bookingCount() < maxCount) {
        digest = digest.addBooking(booking);
      }
    }
  }

  /** A new {@code bookings.log}, which is written in steps to bound its memory. */
  private static final class LedgerCopy {
    private final RecordFile file;
    private LedgerDigest digest = LedgerDigest.EMPTY;

    LedgerCopy(RecordFile file) {
      this.file = file;
      file.beginRewrite();
    }

    void addBooking(SavedBooking booking) {
      digest = digest.addBooking(booking);
      file.appendRecord(output -> BookingFormat.writeBooking(booking, output));
      if (digest.bookingCount() % BOOKINGS_PER_WRITE == 0) {
        try {
          file.sync();
        } catch (IOException failure) {
          throw new UncheckedIOException(failure);
        }
      }
    }

    LedgerDigest finishFile() throws IOException {
      file.sync();
      return digest;
    }
  }
}
