package dev.marisol.services.store.disk;

import io.microraft.model.log.LogEntry;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * The term, the vote, the latest snapshot and the entries after it, in memory and in {@code
 * raft.log}. Changes are buffered until {@link #sync}. An entry record replaces all entries from
 * its index on, so truncation needs no record of its own.
 */
public final class RaftLogFile {
  static final String NAME = "raft.log";

  private static final byte TERM_RECORD = 1;
  private static final byte SNAPSHOT_RECORD = 2;
  private static final byte ENTRY_RECORD = 3;

  private final RecordFile file;
  private final List<LogEntry> entries = new ArrayList<>();
  private Snapshot snapshot = Snapshot.NONE;
  private boolean hasSnapshotRecord;
  private int term;
  private int vote = -1;

  RaftLogFile(RecordFile file) {
    this.file = file;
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

  public List<LogEntry> getEntries() {
    return List.copyOf(entries);
  }

  public LogPosition getLastPosition() {
    return entries.isEmpty() ? snapshot.position() : getPosition(entries.size() - 1);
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
    file.sync();
  }

  /** Loads the valid prefix of the file, and returns false if the file is corrupt. */
  boolean load() throws IOException {
    // The snapshot record is written atomically with the header, so it cannot be torn.
    return file.readRecords(this::replayRecord) && (hasSnapshotRecord || !file.exists());
  }

  /** Replaces the log up to {@code newSnapshot}, and the rest too unless it follows from there. */
  void setSnapshot(Snapshot newSnapshot) {
    long coveredCount = newSnapshot.position().index() - snapshot.position().index();
    boolean matches =
        coveredCount > 0
            && coveredCount <= entries.size()
            && getPosition((int) coveredCount - 1).equals(newSnapshot.position());
    entries.subList(0, matches ? (int) coveredCount : entries.size()).clear();
    snapshot = newSnapshot;
  }

  /** Replaces the file with the current state. */
  void compact() throws IOException {
    file.beginRewrite();
    writeTerm();
    file.appendRecord(output -> snapshot.writeTo(output.writeByte(SNAPSHOT_RECORD)));
    entries.forEach(this::writeEntry);
    file.sync();
  }

  private LogPosition getPosition(int entryOffset) {
    LogEntry entry = entries.get(entryOffset);
    return new LogPosition(entry.getTerm(), entry.getIndex());
  }

  private void writeTerm() {
    file.appendRecord(output -> output.writeByte(TERM_RECORD).writeInt(term).writeByte(vote));
  }

  private void writeEntry(LogEntry entry) {
    file.appendRecord(output -> LogEntryFormat.writeEntry(entry, output.writeByte(ENTRY_RECORD)));
  }

  private void addEntry(LogEntry entry) {
    long entryOffset = entry.getIndex() - snapshot.position().index() - 1;
    Objects.checkIndex(entryOffset, entries.size() + 1L);
    entries.subList((int) entryOffset, entries.size()).clear();
    entries.add(entry);
  }

  private void replayRecord(ByteBuf input) {
    byte type = input.readByte();
    switch (type) {
      case TERM_RECORD -> {
        term = input.readInt();
        vote = input.readByte();
      }
      case SNAPSHOT_RECORD -> {
        setSnapshot(Snapshot.readFrom(input));
        hasSnapshotRecord = true;
      }
      case ENTRY_RECORD -> addEntry(LogEntryFormat.readEntry(input));
      default -> throw new IllegalArgumentException("unknown record type " + type);
    }
  }
}
