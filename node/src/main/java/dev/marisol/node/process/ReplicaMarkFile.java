package dev.marisol.node.process;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.marisol.runtime.file.DurableFiles;
import dev.marisol.services.store.ledger.HighWaterMark;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.slf4j.LoggerFactory;

/**
 * The latest {@link HighWaterMark} of one replica, in a file outside its data directory. A leader
 * overwrites and syncs it before each acknowledgement. A follower does not sync it.
 *
 * <p>The file has a format version, the shard's index, the fields of the mark, and their CRC-32C.
 */
public final class ReplicaMarkFile {
  private static final int FORMAT_VERSION = 1;
  private static final int PAYLOAD_BYTES = 3 * Integer.BYTES + 2 * Long.BYTES;
  private static final int FILE_BYTES = PAYLOAD_BYTES + Integer.BYTES;

  private static final OpenOption[] UNSYNCED_WRITE = {CREATE, WRITE};
  private static final OpenOption[] SYNCED_WRITE = {CREATE, WRITE, DSYNC};

  private final Path path;
  private final int shard;
  private boolean hasFailedWrite;

  /** The contents of a file. */
  public record ShardMark(int shard, HighWaterMark mark) {}

  public ReplicaMarkFile(Path path, int shard) {
    this.path = path;
    this.shard = shard;
  }

  /** Returns nothing if the file is missing, or is not valid, as it can be during a write. */
  public static Optional<ShardMark> readMark(Path path) throws IOException {
    byte[] bytes;
    try (InputStream input = Files.newInputStream(path)) {
      bytes = input.readNBytes(FILE_BYTES + 1);
    } catch (NoSuchFileException deleted) {
      return Optional.empty();
    }
    ByteBuffer contents = ByteBuffer.wrap(bytes);
    if (bytes.length != FILE_BYTES
        || contents.getInt(PAYLOAD_BYTES) != computeChecksum(bytes)
        || contents.getInt() != FORMAT_VERSION) {
      return Optional.empty();
    }
    return Optional.of(
        new ShardMark(
            contents.getInt(),
            new HighWaterMark(contents.getLong(), contents.getInt(), contents.getLong())));
  }

  /**
   * Opens the file anew, since it may have been deleted. A failure is logged once and stops
   * nothing, because the mark only repeats what the replicas hold.
   */
  public void writeMark(HighWaterMark mark, boolean isSynced) {
    ByteBuffer contents = ByteBuffer.allocate(FILE_BYTES);
    contents.putInt(FORMAT_VERSION).putInt(shard);
    contents.putLong(mark.shardId()).putInt(mark.bookingCount()).putLong(mark.hash());
    contents.putInt(computeChecksum(contents.array()));
    try {
      boolean isNew = !Files.exists(path);
      Files.write(path, contents.array(), isSynced ? SYNCED_WRITE : UNSYNCED_WRITE);
      if (isNew) {
        DurableFiles.syncPath(path.toAbsolutePath().resolveSibling(""));
      }
      hasFailedWrite = false;
    } catch (IOException failure) {
      if (!hasFailedWrite) {
        LoggerFactory.getLogger(ReplicaMarkFile.class)
            .warn("cannot update the high-water mark: {}", failure.toString());
      }
      hasFailedWrite = true;
    }
  }

  private static int computeChecksum(byte[] contents) {
    CRC32C checksum = new CRC32C();
    checksum.update(contents, 0, PAYLOAD_BYTES);
    return (int) checksum.getValue();
  }
}
