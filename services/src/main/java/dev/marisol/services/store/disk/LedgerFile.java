package dev.marisol.services.store.disk;

import dev.marisol.runtime.FileChangedException;
import dev.marisol.services.store.ledger.BookingFormat;
import dev.marisol.services.store.ledger.BookingLedger;
import dev.marisol.services.store.ledger.SavedBooking;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves a ledger in {@code bookings.log}. It never holds a second copy, in memory or on disk.
 *
 * <p>Each booking is <i>flushed</i> to the file before it is acknowledged, so that a copy of the
 * file has it, and is <i>saved</i> by a later sync. A one-byte <i>separator</i> record precedes
 * each run of flushed bookings, and from the first such run on, follows each saved batch. So the
 * bookings after the last separator are the unsaved ones. A file without a separator has only saved
 * bookings.
 */
final class LedgerFile {
  private static final int MAX_BOOKINGS_PER_WRITE = 16_384;
  private static final int SEPARATOR_BYTES = 1;
  private static final Logger LOGGER = LoggerFactory.getLogger(LedgerFile.class);

  private final RecordFile file;
  private final BookingLedger ledger;

  // The prefix of the file that is known to have been synced.
  private int savedCount;
  private FilePrefix savedPrefix = FilePrefix.EMPTY;

  /** The bookings that have been passed to {@link #file}, saved or not. */
  private int writtenCount;

  /** Whether the file may have a separator, so that each batch of saved bookings needs one. */
  private boolean hasSeparator;

  /** The failure of a flush. Only a rewrite repairs the file. */
  private @Nullable IOException flushFailure;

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
   * Loads the saved bookings of the valid prefix, and returns the unsaved ones that follow them.
   *
   * @param syncedCount how many bookings are known to have been synced
   */
  List<SavedBooking> loadBookings(int syncedCount) throws IOException {
    List<SavedBooking> unsavedBookings = new ArrayList<>();
    file.readRecords(
        (input, prefix) -> {
          if (isSeparator(input)) {
            hasSeparator = true;
            List<SavedBooking> batch = List.copyOf(unsavedBookings);
            unsavedBookings.clear();
            batch.forEach(ledger::appendBooking);
          } else if (savedCount < syncedCount) {
            ledger.appendBooking(BookingFormat.readBooking(input));
            savedCount++;
            savedPrefix = prefix;
          } else if (hasSeparator) {
            unsavedBookings.add(BookingFormat.readBooking(input));
          } else {
            ledger.appendBooking(BookingFormat.readBooking(input));
          }
        });
    return unsavedBookings;
  }

  /** Keeps {@link #rewriteTail} from truncating any booking. It must follow the loading. */
  void markLoadedAsSaved() {
    savedCount = ledger.countBookings();
    savedPrefix = file.getSyncedPrefix();
  }

  /** Writes the bookings after the synced prefix again, since only the page cache may have them. */
  void rewriteTail() throws IOException {
    flushFailure = null;
    if (savedCount > 0 && !file.hasBytes(savedPrefix.size())) {
      limitSavedPrefixToFile();
    }
    if (savedCount > 0) {
      file.truncateTo(savedPrefix);
    } else {
      file.beginRewrite();
    }
    writtenCount = savedCount;
    appendUnsavedBookings();
  }

  /**
   * Flushes the ledger's new bookings. It never fails, because the log holds them durably. {@link
   * #rewriteTail} must have come first.
   */
  void flushBookings() {
    if (flushFailure != null || writtenCount == ledger.countBookings()) {
      return;
    }
    if (writtenCount == savedCount) {
      appendSeparator();
    }
    appendBookings(ledger.countBookings());
    try {
      file.flush();
    } catch (IOException failure) {
      LOGGER.warn("a copy of bookings.log would lack the latest bookings: {}", failure.toString());
      flushFailure = failure;
    }
  }

  /** Makes the whole ledger durable. After a failure, {@link #rewriteTail} must come next. */
  void saveBookings() throws IOException {
    try {
      if (flushFailure == null) {
        appendUnsavedBookings();
      } else if (flushFailure instanceof FileChangedException) {
        throw flushFailure;
      } else {
        rewriteTail();
      }
    } catch (FileChangedException change) {
      LOGGER.warn("{}", change.getMessage());
      repairFile();
    }
  }

  /** Returns whether a flush has failed, which the next {@link #saveBookings} repairs. */
  boolean hasFailedFlush() {
    return flushFailure != null;
  }

  /** Reads the file, and writes it again from the first booking that it lacks. */
  void repairFile() throws IOException {
    limitSavedPrefixToFile();
    LOGGER.warn("rewriting {} bookings of bookings.log from memory", countUnsavedBookings());
    rewriteTail();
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
            if (isSeparator(input)) {
              return;
            }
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
      appendBookings(Math.min(ledger.countBookings(), writtenCount + MAX_BOOKINGS_PER_WRITE));
      if (hasSeparator && writtenCount > savedCount) {
        appendSeparator();
      }
      file.sync();
      savedCount = writtenCount;
      savedPrefix = file.getSyncedPrefix();
    } while (countUnsavedBookings() > 0);
  }

  private void appendBookings(int endIndex) {
    for (; writtenCount < endIndex; writtenCount++) {
      SavedBooking booking = ledger.getBooking(writtenCount);
      file.appendRecord(output -> BookingFormat.writeBooking(booking, output));
    }
  }

  private void appendSeparator() {
    hasSeparator = true;
    file.appendRecord(output -> output.writeZero(SEPARATOR_BYTES));
  }

  private static boolean isSeparator(ByteBuf payload) {
    return payload.readableBytes() == SEPARATOR_BYTES;
  }
}
