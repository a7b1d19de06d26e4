package dev.marisol.services.store.disk;

import dev.marisol.runtime.FileChangedException;
import dev.marisol.services.store.ledger.BookingFormat;
import dev.marisol.services.store.ledger.BookingLedger;
import dev.marisol.services.store.ledger.SavedBooking;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Saves a ledger in {@code bookings.log}. It never holds a second copy, in memory or on disk. */
final class LedgerFile {
  private static final int MAX_BOOKINGS_PER_WRITE = 16_384;
  private static final Logger LOGGER = LoggerFactory.getLogger(LedgerFile.class);

  private final RecordFile file;
  private final BookingLedger ledger;

  // The prefix of the file that is known to have been synced.
  private int savedCount;
  private FilePrefix savedPrefix = FilePrefix.EMPTY;

  LedgerFile(RecordFile file, BookingLedger ledger) {
    this.file = file;
    this.ledger = ledger;
  }

  BookingLedger getLedger() {
    return ledger;
  }

  boolean exists() throws IOException {
    return file.exists();
  }

  /** Thread-safe. */
  long countBytes() {
    return file.getSyncedPrefix().size();
  }

  /** See {@link RecordFile#hasSyncedRecords}. */
  boolean hasSyncedRecords(FileOpener opener) throws IOException {
    return file.hasSyncedRecords(opener);
  }

  int countUnsavedBookings() {
    return ledger.countBookings() - savedCount;
  }

  /**
   * Loads the valid prefix, of which {@code syncedCount} bookings are known to have been synced.
   */
  void loadBookings(int syncedCount) throws IOException {
    file.readRecords(
        (input, prefix) -> {
          ledger.appendBooking(BookingFormat.readBooking(input));
          if (savedCount < syncedCount) {
            savedCount++;
            savedPrefix = prefix;
          }
        });
  }

  /** Keeps {@link #rewriteTail} from truncating any booking. It must follow the loading. */
  void markLoadedAsSaved() {
    savedCount = ledger.countBookings();
    savedPrefix = file.getSyncedPrefix();
  }

  /** Writes the bookings after the synced prefix again, since only the page cache may have them. */
  void rewriteTail() throws IOException {
    if (savedCount > 0 && !file.hasBytes(savedPrefix.size())) {
      limitSavedPrefixToFile();
    }
    if (savedCount > 0) {
      file.truncateTo(savedPrefix);
    } else {
      file.beginRewrite();
    }
    appendUnsavedBookings();
  }

  /** Makes the whole ledger durable. After a failure, {@link #rewriteTail} must come next. */
  void saveBookings() throws IOException {
    try {
      appendUnsavedBookings();
    } catch (FileChangedException change) {
      limitSavedPrefixToFile();
      LOGGER.warn(
          "{}; rewriting {} bookings from memory", change.getMessage(), countUnsavedBookings());
      rewriteTail();
    }
  }

  /**
   * Ends the saved prefix at the first booking that a changed file lacks. A rewrite takes several
   * writes, so one from the start would lose the others in a crash.
   */
  private void limitSavedPrefixToFile() throws IOException {
    int previousCount = savedCount;
    savedCount = 0;
    try {
      file.readRecords(
          (input, prefix) -> {
            if (savedCount == previousCount
                || !BookingFormat.readBooking(input).equals(ledger.getBooking(savedCount))) {
              throw new IllegalArgumentException("record " + savedCount + " is no saved booking");
            }
            savedCount++;
            savedPrefix = prefix;
          });
    } catch (DataDirectoryException otherHeader) {
      LOGGER.warn("{}; replacing the whole file", otherHeader.getMessage());
    }
  }

  private void appendUnsavedBookings() throws IOException {
    do {
      int endIndex = Math.min(ledger.countBookings(), savedCount + MAX_BOOKINGS_PER_WRITE);
      for (int index = savedCount; index < endIndex; index++) {
        SavedBooking booking = ledger.getBooking(index);
        file.appendRecord(output -> BookingFormat.writeBooking(booking, output));
      }
      file.sync();
      savedCount = endIndex;
      savedPrefix = file.getSyncedPrefix();
    } while (countUnsavedBookings() > 0);
  }
}
