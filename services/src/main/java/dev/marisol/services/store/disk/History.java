package dev.marisol.services.store.disk;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What identifies the contents of a data directory. Two histories of one shard never contradict
 * each other, however old or damaged either is.
 *
 * @param termStarts the latest terms of the log, oldest first
 * @param position the end of the log
 * @param committed the last entry that is known to have been committed in its own term, so that
 *     every log with a later term holds it
 * @param appliedIndex the ledger holds every booking up to this log index
 * @param isLedgerAhead whether the ledger ends with a booking that the log lacks
 * @param ledgerHashes for some log indexes, the hash chain of the bookings up to there. Past {@code
 *     appliedIndex} it is what the entries of the log would make it
 */
public record History(
    List<TermStart> termStarts,
    LogPosition position,
    LogPosition committed,
    long appliedIndex,
    boolean isLedgerAhead,
    Map<Long, Long> ledgerHashes) {
  private static final int MAX_TERMS_WITHOUT_ID = 16;

  /** Returns the log indexes at which other replicas should compare their ledger hashes. */
  public Set<Long> listCheckpoints() {
    Set<Long> indexes = new TreeSet<>(Set.of(appliedIndex));
    for (int offset = termStarts.size() - 1;
        offset >= 0 && indexes.size() <= MAX_TERMS_WITHOUT_ID;
        offset--) {
      if (!termStarts.get(offset).hasId()) {
        indexes.add(getEndIndex(offset));
      }
    }
    return indexes;
  }

  /** Returns whether this history and {@code other} cannot both be of one shard. */
  public boolean contradicts(History other) {
    return hasOtherIdForTerm(other)
        || skipsEntry(other.committed)
        || other.skipsEntry(committed)
        || hasOtherBookings(other);
  }

  /** Returns whether both logs have a first term, and its id, which names the shard, differs. */
  public boolean hasOtherOrigin(History other) {
    return hasOriginId() && other.hasOriginId() && getOrigin().id() != other.getOrigin().id();
  }

  /** Returns false if the log holds {@code entry}, or if its term is older than the listed ones. */
  public boolean lacksEntry(LogPosition entry) {
    return !isUnlisted(entry.term()) && findEndIndex(entry.term()) < entry.index();
  }

  /** Returns whether the log has gone on to a later term without {@code entry}. */
  public boolean skipsEntry(LogPosition entry) {
    return position.term() > entry.term() && lacksEntry(entry);
  }

  /**
   * Returns whether this log, which ends in a later term, may have left entries of {@code other}
   * behind at a cold start. A shard resumes from its longest log, so that is the sign of a copy,
   * whose original went on and may have acknowledged the entries. The terms of earlier releases
   * have no mark, so each counts as following a cold start.
   */
  public boolean mayHaveForkedFrom(History other) {
    if (hasAllBookingsOf(other)) {
      return false;
    }
    for (int offset = 1; offset < termStarts.size(); offset++) {
      TermStart start = termStarts.get(offset);
      if ((!start.hasMark() || start.followsColdStart())
          && other.findEndIndex(termStarts.get(offset - 1).term()) >= start.index()) {
        return true;
      }
    }
    return isUnlisted(other.position.term()) && other.position.index() > other.appliedIndex;
  }

  /**
   * Returns whether this history has applied as much as the ledger of {@code other}, so that {@link
   * #contradicts} has compared the two, or has entries that make the same bookings.
   *
   * <p>Beyond the terms without an id, it has hashes of such entries only while its log holds an
   * uncommitted replacement. That may commit only with the help of {@code other}, which therefore
   * cannot wait for it.
   */
  public boolean confirmsLedgerOf(History other) {
    long index = other.appliedIndex;
    Long hash = ledgerHashes.get(index);
    return appliedIndex >= index
        || (hash != null
            && hash.equals(other.ledgerHashes.get(index))
            && termStarts.stream().anyMatch(start -> start.hasId() && start.index() <= index));
  }

  /** Returns the last index of the latest term that {@code other} has too, or 0. */
  public long findEndOfSharedTerms(History other) {
    return findEndIndex(findLastSharedTerm(other));
  }

  public void writeTo(ByteBuf output) {
    TermStart.writeList(termStarts, output);
    committed.writeTo(position.writeTo(output)).writeLong(appliedIndex).writeBoolean(isLedgerAhead);
    output.writeShort(ledgerHashes.size());
    ledgerHashes.forEach((index, hash) -> output.writeLong(index).writeLong(hash));
  }

  public static History readFrom(ByteBuf input) {
    return new History(
        TermStart.readList(input),
        LogPosition.readFrom(input),
        LogPosition.readFrom(input),
        input.readLong(),
        input.readBoolean(),
        readHashes(input));
  }

  private static Map<Long, Long> readHashes(ByteBuf input) {
    Map<Long, Long> hashes = new TreeMap<>();
    for (int remaining = input.readUnsignedShort(); remaining > 0; remaining--) {
      long index = input.readLong();
      if (hashes.put(index, input.readLong()) != null) {
        throw new IllegalArgumentException("log index " + index + " has two ledger hashes");
      }
    }
    return hashes;
  }

  private boolean isUnlisted(int term) {
    return !termStarts.isEmpty() && getOrigin().index() > 1 && term < getOrigin().term();
  }

  private boolean hasAllBookingsOf(History other) {
    Long hash = ledgerHashes.get(other.position.index());
    return hash != null && hash.equals(other.ledgerHashes.get(other.position.index()));
  }

  private boolean hasOtherIdForTerm(History other) {
    Map<Integer, Long> idsByTerm = new TreeMap<>();
    other.termStarts.forEach(start -> idsByTerm.put(start.term(), start.id()));
    return termStarts.stream()
        .anyMatch(start -> idsByTerm.getOrDefault(start.term(), start.id()) != start.id());
  }

  /** Bookings must be equal where both are committed, and where both logs have the same term. */
  private boolean hasOtherBookings(History other) {
    int sharedTerm = findLastSharedTerm(other);
    long matchingIndex =
        isLedgerAhead || other.isLedgerAhead
            ? 0
            : Math.min(findEndIndex(sharedTerm), other.findEndIndex(sharedTerm));
    long comparedIndex = Math.max(matchingIndex, Math.min(appliedIndex, other.appliedIndex));
    return ledgerHashes.entrySet().stream()
        .filter(hash -> hash.getKey() <= comparedIndex)
        .anyMatch(
            hash ->
                !other
                    .ledgerHashes
                    .getOrDefault(hash.getKey(), hash.getValue())
                    .equals(hash.getValue()));
  }

  private int findLastSharedTerm(History other) {
    for (int offset = termStarts.size() - 1; offset >= 0; offset--) {
      if (other.findEndIndex(termStarts.get(offset).term()) > 0) {
        return termStarts.get(offset).term();
      }
    }
    return 0;
  }

  /** Returns the index of the last entry of {@code term}, or 0 if the term is not listed. */
  private long findEndIndex(int term) {
    for (int offset = termStarts.size() - 1; offset >= 0; offset--) {
      if (termStarts.get(offset).term() == term) {
        return getEndIndex(offset);
      }
    }
    return 0;
  }

  private long getEndIndex(int offset) {
    return offset + 1 < termStarts.size()
        ? termStarts.get(offset + 1).index() - 1
        : position.index();
  }

  private boolean hasOriginId() {
    return !termStarts.isEmpty() && getOrigin().index() == 1 && getOrigin().hasId();
  }

  private TermStart getOrigin() {
    return termStarts.get(0);
  }
}
