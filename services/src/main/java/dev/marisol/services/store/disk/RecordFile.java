package dev.marisol.services.store.disk;

import dev.marisol.runtime.Storage;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file of checksummed records, the first of which is the {@link ReplicaIdentity}. A record is its
 * payload length, the CRC-32C of that length, the CRC-32C of the payload, and the payload. The
 * first checksum distinguishes a corrupt length from a write that a crash cut short.
 */
final class RecordFile {
  private static final int PREFIX_BYTES = 3 * Integer.BYTES;
  private static final int SECTOR_BYTES = 512;

  /** The largest write of one booking: its log entry and a commit index. */
  private static final int MAX_SINGLE_WRITE_BYTES = 129;

  private static final Logger LOGGER = LoggerFactory.getLogger(RecordFile.class);

  private final Storage storage;
  private final String name;
  private final ReplicaIdentity identity;
  private ByteBuf unsyncedRecords = Unpooled.buffer();
  private boolean rewriting;
  private boolean hasAmbiguousZeros;
  private volatile long syncedBytes;

  RecordFile(Storage storage, String name, ReplicaIdentity identity) {
    this.storage = storage;
    this.name = name;
    this.identity = identity;
  }

  /** Returns the payload of the first record in {@code fileStart}, if it is whole and valid. */
  static Optional<ByteBuf> findFirstPayload(byte[] fileStart) {
    ByteBuf file = Unpooled.wrappedBuffer(fileStart);
    int length = fileStart.length < PREFIX_BYTES ? 0 : file.getInt(0);
    return length > 0
            && length <= fileStart.length - PREFIX_BYTES
            && file.getInt(8) == computeChecksum(file, PREFIX_BYTES, length)
        ? Optional.of(file.slice(PREFIX_BYTES, length))
        : Optional.empty();
  }

  boolean exists() throws IOException {
    return storage.listFiles().contains(name);
  }

  /**
   * Passes {@code reader} each payload after the header and the offset of its end, up to the first
   * invalid record. A reader rejects a payload by throwing what {@link MessageCodec#decode} throws.
   *
   * @return false if the file is corrupt; true if it is absent, complete or has a torn tail
   */
  boolean readRecords(ObjLongConsumer<ByteBuf> reader) throws IOException {
    if (!exists()) {
      return true;
    }
    long offset = 0;
    try (InputStream input = storage.openFile(name)) {
      ByteBuf prefix = Unpooled.wrappedBuffer(new byte[PREFIX_BYTES]);
      ByteBuf previousPayload = Unpooled.EMPTY_BUFFER;
      int prefixSize;
      while ((prefixSize = input.readNBytes(prefix.array(), 0, PREFIX_BYTES)) > 0) {
        if (prefixSize < PREFIX_BYTES) {
          logDroppedTail(offset, prefixSize);
          break;
        }
        int length = prefix.getInt(0);
        if (length <= 0 || prefix.getInt(4) != computeChecksum(prefix, 0, 4)) {
          return tryDropZeroFilledTail(offset, previousPayload, prefix, input);
        }
        ByteBuf payload = Unpooled.wrappedBuffer(input.readNBytes(length));
        if (payload.readableBytes() < length) {
          logDroppedTail(offset, (long) PREFIX_BYTES + payload.readableBytes());
          break;
        }
        if (prefix.getInt(8) != computeChecksum(payload, 0, length)) {
          return tryDropZeroFilledTail(
              offset, previousPayload, Unpooled.copiedBuffer(prefix, payload), input);
        }
        previousPayload = payload;
        long endOffset = offset + PREFIX_BYTES + length;
        if (offset == 0) {
          identity.verifyHeader(name, payload);
        } else {
          reader.accept(payload, endOffset);
        }
        offset = endOffset;
      }
    } catch (IllegalArgumentException | IndexOutOfBoundsException invalidPayload) {
      return false;
    } finally {
      syncedBytes = offset;
    }
    // The header is written atomically, so it cannot be torn.
    return offset > 0;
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

  /** Drops the buffered records and those past {@code size}, which must be the end of a record. */
  void truncateTo(long size) throws IOException {
    rewriting = false;
    unsyncedRecords.clear();
    storage.truncateFile(name, size);
    syncedBytes = size;
  }

  /** Makes the next {@link #sync} replace the file with the records appended from now on. */
  void beginRewrite() {
    rewriting = true;
    unsyncedRecords.clear();
    appendRecord(identity::writeHeader);
  }

  /** Buffers a record until the next {@link #sync}. */
  void appendRecord(Consumer<ByteBuf> writer) {
    int offset = unsyncedRecords.writerIndex();
    writer.accept(unsyncedRecords.writeZero(PREFIX_BYTES));
    int length = unsyncedRecords.writerIndex() - offset - PREFIX_BYTES;
    unsyncedRecords.setInt(offset, length);
    unsyncedRecords.setInt(offset + 4, computeChecksum(unsyncedRecords, offset, 4));
    unsyncedRecords.setInt(
        offset + 8, computeChecksum(unsyncedRecords, offset + PREFIX_BYTES, length));
  }

  boolean isSynced() {
    return !unsyncedRecords.isReadable();
  }

  /**
   * Makes the buffered records durable with one write. After a failure, the file must be truncated
   * or rewritten.
   */
  void sync() throws IOException {
    if (isSynced()) {
      return;
    }
    byte[] bytes = ByteBufUtil.getBytes(unsyncedRecords);
    long newSize = (rewriting ? 0 : syncedBytes) + bytes.length;
    if (rewriting) {
      storage.replaceFile(name, bytes);
      rewriting = false;
      unsyncedRecords = Unpooled.buffer();
    } else {
      storage.append(name, bytes);
      storage.sync(name);
      unsyncedRecords.clear();
    }
    syncedBytes = newSize;
  }

  /** Returns the size of the file's valid records. Thread-safe. */
  long countBytes() {
    return syncedBytes;
  }

  private static int computeChecksum(ByteBuf buffer, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer.array(), buffer.arrayOffset() + offset, length);
    return (int) checksum.getValue();
  }

  /**
   * Returns whether the invalid {@code record} at {@code offset} and {@code rest} are a torn write.
   * A file system may extend a file before the data reaches the disk, which leaves zeros. So does
   * the loss of synced sectors. Zeros therefore count as torn only if the tail is no longer than
   * one booking's write, or if they begin with the record and after other data of their sector.
   */
  private boolean tryDropZeroFilledTail(
      long offset, ByteBuf previousPayload, ByteBuf record, InputStream rest) throws IOException {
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
    if (!hasAmbiguousZeros) {
      logDroppedTail(offset, tailBytes);
    }
    return !hasAmbiguousZeros;
  }

  private void logDroppedTail(long offset, long byteCount) {
    LOGGER.warn(
        "{} ends in a torn write: ignoring {} bytes from offset {}", name, byteCount, offset);
  }

  private static int countTrailingZeros(ByteBuf buffer) {
    int endIndex = buffer.writerIndex();
    return endIndex - 1 - buffer.forEachByteDesc(0, endIndex, value -> value == 0);
  }
}
