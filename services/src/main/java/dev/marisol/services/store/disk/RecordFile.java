package dev.marisol.services.store.disk;

import dev.marisol.runtime.Storage;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file of checksummed records, the first of which is the {@link ReplicaIdentity}. A record is its
 * payload length, the CRC-32C of that length, the CRC-32C of the payload, and the payload. The
 * first checksum distinguishes a corrupt length from a write that a crash cut short.
 *
 * <p>A torn write and a loss of synced data can leave the same records. A file with a <i>sync
 * mark</i> tells them apart: each sync ends by writing the file's size into its header, in place.
 */
final class RecordFile {
  private static final int PREFIX_BYTES = 3 * Integer.BYTES;
  private static final int SECTOR_BYTES = 512;
  private static final long NO_MARK = -1;

  /** The largest write of one booking in format version 2: its log entry and a commit index. */
  private static final int MAX_SINGLE_WRITE_BYTES = 129;

  private static final Logger LOGGER = LoggerFactory.getLogger(RecordFile.class);

  private final Storage storage;
  private final String name;
  private final ReplicaIdentity identity;
  private final boolean writesSyncMark;
  private ByteBuf unsyncedRecords = Unpooled.buffer();
  private boolean rewriting;

  /** How many bytes of {@link #unsyncedRecords} the storage already has. */
  private int flushedBytes;

  private boolean hasAmbiguousZeros;
  private long loadedMark = NO_MARK;
  private volatile FilePrefix syncedPrefix = FilePrefix.EMPTY;

  RecordFile(Storage storage, String name, ReplicaIdentity identity, boolean writesSyncMark) {
    this.writesSyncMark = writesSyncMark;
    this.storage = storage;
    this.name = name;
    this.identity = identity;
  }

  /** Returns the payload of the first record in {@code fileStart}, if it is whole and valid. */
  static Optional<ByteBuf> findFirstPayload(byte[] fileStart) {
    return readPayload(Unpooled.wrappedBuffer(fileStart));
  }

  /** Returns the payloads after the header of {@code contents}, up to the first invalid record. */
  static List<ByteBuf> listPayloads(byte[] contents) {
    ByteBuf file = Unpooled.wrappedBuffer(contents);
    return Stream.generate(() -> readPayload(file))
        .takeWhile(Optional::isPresent)
        .skip(1)
        .map(Optional::orElseThrow)
        .toList();
  }

  private static Optional<ByteBuf> readPayload(ByteBuf file) {
    int offset = file.readerIndex();
    int length = file.readableBytes() < PREFIX_BYTES ? 0 : file.getInt(offset);
    return length > 0
            && length <= file.readableBytes() - PREFIX_BYTES
            && file.getInt(offset + 8) == computeChecksum(file, offset + PREFIX_BYTES, length)
        ? Optional.of(file.skipBytes(PREFIX_BYTES).readSlice(length))
        : Optional.empty();
  }

  boolean exists() throws IOException {
    return storage.listFiles().contains(name);
  }

  /**
   * Passes {@code reader} each payload after the header and the prefix that it ends, up to the
   * first invalid record. A reader rejects a payload by throwing what {@link MessageCodec#decode}
   * throws.
   *
   * @return false if the file is corrupt; true if it is absent, complete or has a torn tail
   */
  boolean readRecords(BiConsumer<ByteBuf, FilePrefix> reader) throws IOException {
    if (!exists()) {
      return true;
    }
    try (InputStream input = storage.openFile(name)) {
      return readRecords(input, Long.MAX_VALUE, reader);
    }
  }

  /**
   * Returns whether the file that {@code opener} opens still begins with the synced records. It can
   * be false while a rewrite is in progress. Thread-safe.
   */
  boolean hasSyncedRecords(FileOpener opener) throws IOException {
    FilePrefix expected = syncedPrefix;
    RecordFile copy = new RecordFile(storage, name, identity, false);
    try (InputStream input = opener.openFile(name)) {
      copy.readRecords(input, expected.size(), (payload, prefix) -> {});
    } catch (DataDirectoryException otherHeader) {
      return false;
    }
    return copy.syncedPrefix.equals(expected);
  }

  /** Returns how many bytes before the sync mark {@link #readRecords} could not read. */
  long countLostBytes() {
    return Math.max(0, loadedMark - syncedPrefix.size());
  }

  /**
   * Returns whether {@link #readRecords} ended at zeros that may have been several synced writes.
   */
  boolean hasAmbiguousZeros() {
    return hasAmbiguousZeros;
  }

  /** Returns whether the file exists and has at least {@code size} bytes. */
  boolean hasBytes(long size) throws IOException {
    if (!storage.listFiles().contains(name)) {
      return false;
    }
    try (InputStream input = storage.openFile(name)) {
      input.skipNBytes(size);
      return true;
    } catch (EOFException missingBytes) {
      return false;
    }
  }

  /** Drops the buffered records and those after {@code prefix}. The file must have no sync mark. */
  void truncateTo(FilePrefix prefix) throws IOException {
    rewriting = false;
    clearUnsyncedRecords();
    storage.truncateFile(name, prefix.size());
    syncedPrefix = prefix;
  }

  /** Makes the next {@link #sync} replace the file with the records appended from now on. */
  void beginRewrite() {
    rewriting = true;
    clearUnsyncedRecords();
    unsyncedRecords.writeBytes(createHeader(0));
  }

  /** Buffers a record until the next {@link #sync}. */
  void appendRecord(Consumer<ByteBuf> writer) {
    writeRecord(writer, unsyncedRecords);
  }

  boolean isSynced() {
    return !unsyncedRecords.isReadable();
  }

  /**
   * Makes the buffered records visible to other programs, but not durable. No rewrite must be in
   * progress. After a failure, the file must be truncated or rewritten.
   */
  void flush() throws IOException {
    appendUnflushedRecords();
    storage.flush(name);
  }

  /**
   * Makes the buffered records durable with one write, and the sync mark with another. After a
   * failure, the file must be truncated or rewritten.
   */
  void sync() throws IOException {
    if (isSynced()) {
      return;
    }
    FilePrefix newPrefix = addUnsyncedRecords(rewriting ? FilePrefix.EMPTY : syncedPrefix);
    if (rewriting) {
      unsyncedRecords.setBytes(0, createHeader(newPrefix.size()));
      storage.replaceFile(name, ByteBufUtil.getBytes(unsyncedRecords));
      rewriting = false;
      unsyncedRecords = Unpooled.buffer();
    } else {
      appendUnflushedRecords();
      storage.sync(name);
      // With one sync for both, a crash could leave the mark without its records.
      if (writesSyncMark) {
        storage.overwriteFileStart(name, createHeader(newPrefix.size()));
      }
      clearUnsyncedRecords();
    }
    syncedPrefix = newPrefix;
  }

  /** Returns the file's valid records. Thread-safe. */
  FilePrefix getSyncedPrefix() {
    return syncedPrefix;
  }

  private void appendUnflushedRecords() throws IOException {
    int endIndex = unsyncedRecords.writerIndex();
    storage.append(
        name, ByteBufUtil.getBytes(unsyncedRecords, flushedBytes, endIndex - flushedBytes));
    flushedBytes = endIndex;
  }

  private void clearUnsyncedRecords() {
    unsyncedRecords.clear();
    flushedBytes = 0;
  }

  /** Reads the first {@code maxBytes} of {@code input} in place of the file. */
  boolean readRecords(InputStream input, long maxBytes, BiConsumer<ByteBuf, FilePrefix> reader)
      throws IOException {
    FilePrefix valid = FilePrefix.EMPTY;
    try {
      ByteBuf prefix = Unpooled.wrappedBuffer(new byte[PREFIX_BYTES]);
      ByteBuf previousPayload = Unpooled.EMPTY_BUFFER;
      int prefixSize;
      while (valid.size() < maxBytes
          && (prefixSize = input.readNBytes(prefix.array(), 0, PREFIX_BYTES)) > 0) {
        long offset = valid.size();
        if (prefixSize < PREFIX_BYTES) {
          return tryDropTail(offset, prefixSize);
        }
        int length = prefix.getInt(0);
        if (length <= 0 || prefix.getInt(4) != computeChecksum(prefix, 0, 4)) {
          return tryDropInvalidTail(offset, previousPayload, prefix, input);
        }
        ByteBuf payload = Unpooled.wrappedBuffer(input.readNBytes(length));
        if (payload.readableBytes() < length) {
          return tryDropTail(offset, (long) PREFIX_BYTES + payload.readableBytes());
        }
        if (prefix.getInt(8) != computeChecksum(payload, 0, length)) {
          return tryDropInvalidTail(
              offset, previousPayload, Unpooled.copiedBuffer(prefix, payload), input);
        }
        previousPayload = payload;
        FilePrefix extended = valid.addRecord(PREFIX_BYTES + length, prefix.getInt(8));
        if (offset == 0) {
          identity.verifyHeader(name, payload);
          loadedMark = payload.isReadable() ? payload.readLong() : NO_MARK;
        } else {
          reader.accept(payload, extended);
        }
        valid = extended;
      }
    } catch (IllegalArgumentException | IndexOutOfBoundsException invalidPayload) {
      return false;
    } finally {
      syncedPrefix = valid;
    }
    return mayEndAt(valid.size());
  }

  /** The header is written atomically, so it cannot be torn. Nor can anything before the mark. */
  private boolean mayEndAt(long offset) {
    return offset > 0 && offset >= loadedMark;
  }

  private FilePrefix addUnsyncedRecords(FilePrefix start) {
    FilePrefix prefix = start;
    int offset = 0;
    while (offset < unsyncedRecords.writerIndex()) {
      int recordSize = PREFIX_BYTES + unsyncedRecords.getInt(offset);
      prefix = prefix.addRecord(recordSize, unsyncedRecords.getInt(offset + 8));
      offset += recordSize;
    }
    return prefix;
  }

  private byte[] createHeader(long fileSize) {
    ByteBuf header = Unpooled.buffer();
    writeRecord(
        output -> {
          identity.writeHeader(output);
          if (writesSyncMark) {
            output.writeLong(fileSize);
          }
        },
        header);
    return ByteBufUtil.getBytes(header);
  }

  private static void writeRecord(Consumer<ByteBuf> writer, ByteBuf output) {
    int offset = output.writerIndex();
    writer.accept(output.writeZero(PREFIX_BYTES));
    int length = output.writerIndex() - offset - PREFIX_BYTES;
    output.setInt(offset, length);
    output.setInt(offset + 4, computeChecksum(output, offset, 4));
    output.setInt(offset + 8, computeChecksum(output, offset + PREFIX_BYTES, length));
  }

  private static int computeChecksum(ByteBuf buffer, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer.array(), buffer.arrayOffset() + offset, length);
    return (int) checksum.getValue();
  }

  /**
   * Returns whether the invalid {@code record} at {@code offset} and {@code rest} are a torn write.
   * A file system may extend a file before the data reaches the disk, which leaves zeros. So does
   * the loss of synced sectors. Without a sync mark, zeros therefore count as torn only if the tail
   * is no longer than one booking's write, or if they begin with the record and after other data of
   * their sector.
   */
  private boolean tryDropInvalidTail(
      long offset, ByteBuf previousPayload, ByteBuf record, InputStream rest) throws IOException {
    if (loadedMark != NO_MARK) {
      return tryDropTail(
          offset, record.writerIndex() + rest.transferTo(OutputStream.nullOutputStream()));
    }
    int zeroCount = countTrailingZeros(record);
    if (offset == 0 || zeroCount == 0) {
      return false;
    }
    long tailBytes = record.writerIndex();
    for (int value = rest.read(); value >= 0; value = rest.read()) {
      if (value != 0) {
        return false;
      }
      tailBytes++;
    }
    long sectorOffset = offset % SECTOR_BYTES;
    // The leading bytes of a valid length are zeros too, so all of it must lie in the sector.
    boolean isUnwrittenAppend =
        zeroCount == record.writerIndex()
            && countTrailingZeros(previousPayload) < sectorOffset
            && sectorOffset + Integer.BYTES <= SECTOR_BYTES;
    hasAmbiguousZeros = tailBytes > MAX_SINGLE_WRITE_BYTES && !isUnwrittenAppend;
    return !hasAmbiguousZeros && tryDropTail(offset, tailBytes);
  }

  private boolean tryDropTail(long offset, long byteCount) {
    if (!mayEndAt(offset)) {
      return false;
    }
    LOGGER.warn(
        "{} ends in a torn write: ignoring {} bytes from offset {}", name, byteCount, offset);
    return true;
  }

  private static int countTrailingZeros(ByteBuf buffer) {
    int endIndex = buffer.writerIndex();
    return endIndex - 1 - buffer.forEachByteDesc(0, endIndex, value -> value == 0);
  }
}
