package dev.marisol.services.store.disk;

import dev.marisol.services.store.ledger.BookingLedger;
import dev.marisol.services.store.ledger.SavedBooking;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Builds the {@link History} of a log and its ledger. */
final class HistoryReader {
  private final RaftLogFile log;
  private final BookingLedger ledger;

  // The previewed entries are replayed once, and again only if a leader replaces them.
  private LogPosition previewEnd = LogPosition.EMPTY;
  private NavigableMap<Long, Long> previewHashes = Collections.emptyNavigableMap();

  HistoryReader(RaftLogFile log, BookingLedger ledger) {
    this.log = log;
    this.ledger = ledger;
  }

  /** Returns the history, with ledger hashes at its own checkpoints and at {@code logIndexes}. */
  History readHistory(Collection<Long> logIndexes) {
    long commitIndex = Math.max(log.getSnapshot().position().index(), log.getCommitIndex());
    long appliedIndex = Math.max(commitIndex, ledger.getLastLogIndex());
    Map<Long, Long> hashes = new TreeMap<>();
    History history =
        new History(
            log.listTermStarts(Long.MAX_VALUE),
            log.getLastPosition(),
            log.findCommittedPosition(),
            appliedIndex,
            appliedIndex > commitIndex && !hasEntryOfLastBooking(),
            hashes);
    LogPosition end = history.isLedgerAhead() ? LogPosition.EMPTY : findPreviewEnd();
    List<Long> indexes =
        Stream.concat(logIndexes.stream(), history.listCheckpoints().stream()).toList();
    for (long index : indexes) {
      if (index <= appliedIndex) {
        hashes.put(index, ledger.getHash(index));
      } else if (index <= end.index()) {
        hashes.put(index, previewHash(index, appliedIndex, end));
      }
    }
    return history;
  }

  /** See {@link History#confirmsLedgerOf} for the entries that follow a replacement. */
  private LogPosition findPreviewEnd() {
    return log.findLoggedGenerations().isAheadOf(log.getGenerations())
        ? log.getLastPosition()
        : log.findEndWithoutId();
  }

  private boolean hasEntryOfLastBooking() {
    SavedBooking booking = ledger.getBooking(ledger.countBookings() - 1);
    // The entry or the booking has no request id if it was saved before format version 3.
    return log.listRequests(booking.logIndex() - 1, booking.logIndex()).values().stream()
        .anyMatch(
            request ->
                request.withRequestId(booking.request().requestId()).equals(booking.request()));
  }

  private long previewHash(long index, long appliedIndex, LogPosition end) {
    if (!end.equals(previewEnd)) {
      previewEnd = end;
      previewHashes = ledger.previewHashes(log.listRequests(appliedIndex, end.index()));
    }
    Map.Entry<Long, Long> hash = previewHashes.floorEntry(index);
    return hash == null ? ledger.getHash(index) : hash.getValue();
  }
}
