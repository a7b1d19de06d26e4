package dev.marisol.services.store.disk;

import dev.marisol.runtime.FileChangedException;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.store.disk.LogEntryFormat.NewTerm;
import io.microraft.model.log.LogEntry;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The term, the vote, the commit index, the generations, the latest snapshot and the entries after
 * it, in memory and in {@code raft.log}. Changes are buffered until {@link #sync}. An entry record
 * replaces all entries from its index on, so truncation needs no record of its own.
 */
public final class RaftLogFile {
  static final String NAME = "raft.log";

  private static final byte TERM_RECORD = 1;
  private static final byte VERSION_1_SNAPSHOT_RECORD = 2;
  private static final byte ENTRY_RECORD = 3;
  private static final byte SNAPSHOT_RECORD = 4;
  private static final byte COMMIT_RECORD = 5;
  private static final byte GENERATIONS_RECORD = 6;
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftLogFile.class);

  private final RecordFile file;
  private final List<LogEntry> entries = new ArrayList<>();
  private final List<TermStart> termStarts = new ArrayList<>();
  private Snapshot snapshot = Snapshot.NONE;
  private Generations generations = Generations.ORIGINAL;
  private boolean hasSnapshotRecord;
  private int term;
  private int vote = -1;
  private long commitIndex;
  private long writtenCommitIndex;

  RaftLogFile(RecordFile file) {
    this.file = file;
  }

  /**
   * Returns the committed generations in the valid prefix of {@code contents}, those of a log file.
   *
   * @throws DataDirectoryException if the header has an unknown format version
   */
  public static Generations parseGenerations(byte[] contents) {
    Generations generations = Generations.ORIGINAL;
    if (ReplicaIdentity.parseFileStart(NAME, contents).isPresent()) {
      for (ByteBuf payload : RecordFile.listPayloads(contents)) {
        if (payload.readByte() == GENERATIONS_RECORD) {
          generations = Generations.readFrom(payload);
        }
      }
    }
    return generations;
  }

  public int getTerm() {
    return term;
  }

  /** Returns the replica that has the vote in this term, or -1. */
  public int getVote() {
    return vote;
  }

  public Snapshot getSnapshot() {
    return snapshot;
  }

  /** Returns the generations that are known to be committed. No truncation lowers them. */
  public Generations getGenerations() {
    return generations;
  }

  /** Returns the generations that the entries name, whether or not they are committed. */
  public Generations findLoggedGenerations() {
    return Generations.findIn(entries);
  }

  /** Merges {@code committed} into the generations, and buffers them if that raises any. */
  public void addGenerations(Generations committed) {
    if (committed.isAheadOf(generations)) {
      generations = generations.mergeWith(committed);
      writeGenerations();
    }
  }

  public List<LogEntry> getEntries() {
    return List.copyOf(entries);
  }

  /**
   * Returns the entries after {@code position}, or none unless it is that of an entry or the
   * snapshot.
   */
  public List<LogEntry> listEntriesAfter(LogPosition position) {
    long skippedCount = position.index() - snapshot.position().index();
    return position.equals(snapshot.position()) || hasEntryAt(position)
        ? List.copyOf(entries.subList((int) skippedCount, entries.size()))
        : List.of();
  }

  public LogPosition getLastPosition() {
    return entries.isEmpty() ? snapshot.position() : getPosition(entries.size() - 1);
  }

  /** Returns the latest terms that start at or before {@code lastIndex}. */
  public List<TermStart> listTermStarts(long lastIndex) {
    return TermStart.copyLatest(
        termStarts.stream().filter(start -> start.index() <= lastIndex).toList());
  }

  /**
   * Notes that the entries up to {@code index} are committed and applied. It counts only if that
   * entry is of the current term, and is written with the next other change.
   */
  public void recordCommit(long index) {
    TermStart last = termStarts.isEmpty() ? null : termStarts.get(termStarts.size() - 1);
    if (last != null && last.term() == term && index >= last.index()) {
      commitIndex = Math.max(commitIndex, index);
    }
  }

  /** Buffers the commit index, unless the file has it. */
  public void writeCommit() {
    if (writtenCommitIndex != commitIndex) {
      writtenCommitIndex = commitIndex;
      file.appendRecord(output -> output.writeByte(COMMIT_RECORD).writeLong(commitIndex));
    }
  }

  /** Drops the entries after {@code index}, which must not precede the snapshot, in memory. */
  public void dropEntriesAfter(long index) {
    if (index < getLastPosition().index()) {
      entries.subList((int) (index - snapshot.position().index()), entries.size()).clear();
      termStarts.removeIf(start -> start.index() > index);
    }
  }

  public void setTerm(int newTerm, int newVote) {
    term = newTerm;
    vote = newVote;
    writeTerm();
  }

  /** Appends {@code entry}, replacing any entries from its index on. */
  public void appendEntry(LogEntry entry) {
    addEntry(entry);
    writeEntry(entry);
  }

  public boolean isSynced() {
    return file.isSynced();
  }

  public void sync() throws IOException {
    if (!isSynced()) {
      writeCommit();
    }
    try {
      file.sync();
    } catch (FileChangedException change) {
      LOGGER.warn("{}; rewriting {} entries from memory", change.getMessage(), entries.size());
      compact();
    }
  }

  /** Loads the valid prefix of the file, and returns false if the file is corrupt. */
  boolean load() throws IOException {
    // The snapshot record is written atomically with the header, so it cannot be torn.
    boolean isIntact = file.readRecords((input, prefix) -> replayRecord(input));
    commitIndex = findCommittedPosition().index();
    return isIntact && (hasSnapshotRecord || !file.exists());
  }

  /** Returns whether {@link #load} has read a snapshot, without which no entry has a meaning. */
  boolean hasSnapshotRecord() {
    return hasSnapshotRecord;
  }

  long getCommitIndex() {
    return commitIndex;
  }

  /**
   * Returns the last entry that is known to have been committed in its own term. A leader appends a
   * second entry only once its first is committed.
   */
  LogPosition findCommittedPosition() {
    long endIndex = getLastPosition().index();
    for (int offset = termStarts.size() - 1; offset >= 0; offset--) {
      TermStart start = termStarts.get(offset);
      if (commitIndex >= start.index() || endIndex > start.index()) {
        return new LogPosition(start.term(), Math.max(commitIndex, start.index()));
      }
      endIndex = start.index() - 1;
    }
    return LogPosition.EMPTY;
  }

  /** Returns the last entry whose term has no id. */
  LogPosition findEndWithoutId() {
    long endIndex = getLastPosition().index();
    for (int offset = termStarts.size() - 1; offset >= 0; offset--) {
      TermStart start = termStarts.get(offset);
      if (!start.hasId()) {
        return new LogPosition(start.term(), endIndex);
      }
      endIndex = start.index() - 1;
    }
    return LogPosition.EMPTY;
  }

  /** Returns the booking requests in {@code (previousIndex, lastIndex]}, by log index. */
  SortedMap<Long, BookSeat> listRequests(long previousIndex, long lastIndex) {
    SortedMap<Long, BookSeat> requests = new TreeMap<>();
    for (LogEntry entry : entries) {
      if (entry.getIndex() > previousIndex
          && entry.getIndex() <= lastIndex
          && entry.getOperation() instanceof BookSeat request) {
        requests.put(entry.getIndex(), request);
      }
    }
    return requests;
  }

  /** Replaces the log up to {@code newSnapshot}, and the rest too unless it follows from there. */
  void setSnapshot(Snapshot newSnapshot) {
    long coveredCount = newSnapshot.position().index() - snapshot.position().index();
    boolean matches = hasEntryAt(newSnapshot.position());
    entries.subList(0, matches ? (int) coveredCount : entries.size()).clear();
    snapshot = newSnapshot;
    termStarts.removeIf(start -> !matches || start.index() <= newSnapshot.position().index());
    termStarts.addAll(0, newSnapshot.termStarts());
    commitIndex = Math.min(commitIndex, getLastPosition().index());
  }

  /** Replaces the file with the current state. */
  void compact() throws IOException {
    file.beginRewrite();
    writeTerm();
    if (generations.isAheadOf(Generations.ORIGINAL)) {
      // The record precedes the snapshot, so no valid prefix covers a replacement without it.
      writeGenerations();
    }
    file.appendRecord(output -> snapshot.writeTo(output.writeByte(SNAPSHOT_RECORD)));
    entries.forEach(this::writeEntry);
    writtenCommitIndex = 0;
    sync();
  }

  private boolean hasEntryAt(LogPosition position) {
    long entryOffset = position.index() - snapshot.position().index() - 1;
    return entryOffset >= 0
        && entryOffset < entries.size()
        && getPosition((int) entryOffset).equals(position);
  }

  private LogPosition getPosition(int entryOffset) {
    LogEntry entry = entries.get(entryOffset);
    return new LogPosition(entry.getTerm(), entry.getIndex());
  }

  /** Buffers the term and the vote, even if the file has them. */
  public void writeTerm() {
    file.appendRecord(output -> output.writeByte(TERM_RECORD).writeInt(term).writeByte(vote));
  }

  private void writeGenerations() {
    file.appendRecord(output -> generations.writeTo(output.writeByte(GENERATIONS_RECORD)));
  }

  private void writeEntry(LogEntry entry) {
    file.appendRecord(output -> LogEntryFormat.writeEntry(entry, output.writeByte(ENTRY_RECORD)));
  }

  private void addEntry(LogEntry entry) {
    long entryOffset = entry.getIndex() - snapshot.position().index() - 1;
    Objects.checkIndex(entryOffset, entries.size() + 1L);
    dropEntriesAfter(entry.getIndex() - 1);
    if (entry.getTerm() != getLastPosition().term()) {
      long id = entry.getOperation() instanceof NewTerm newTerm ? newTerm.id() : TermStart.NO_ID;
      termStarts.add(new TermStart(entry.getTerm(), entry.getIndex(), id));
    }
    entries.add(entry);
  }

  private void replayRecord(ByteBuf input) {
    byte type = input.readByte();
    switch (type) {
      case TERM_RECORD -> {
        term = input.readInt();
        vote = input.readByte();
      }
      case VERSION_1_SNAPSHOT_RECORD -> {
        setSnapshot(Snapshot.readVersion1(input));
        commitIndex = snapshot.position().index();
        hasSnapshotRecord = true;
      }
      case COMMIT_RECORD ->
          commitIndex = Objects.checkIndex(input.readLong(), getLastPosition().index() + 1);
      case SNAPSHOT_RECORD -> {
        setSnapshot(Snapshot.readFrom(input));
        hasSnapshotRecord = true;
      }
      case GENERATIONS_RECORD -> generations = Generations.readFrom(input);
      case ENTRY_RECORD -> addEntry(LogEntryFormat.readEntry(input));
      default -> throw new IllegalArgumentException("unknown record type " + type);
    }
  }
}
