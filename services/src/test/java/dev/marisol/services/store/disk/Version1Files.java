package dev.marisol.services.store.disk;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.CRC32C;

/** Turns a data directory into what format version 1 would have written for the same events. */
public final class Version1Files {
  private static final int PREFIX_BYTES = 12;
  private static final int VERSION_1_SNAPSHOT_BYTES = 17;
  private static final int VERSION_1_HEADER_BYTES = 32;
  private static final int SEPARATOR_BYTES = 1;
  private static final int OPERATION_OFFSET = 13;

  private Version1Files() {}

  /** Converts the records of each file up to its first invalid one, and copies the rest. */
  public static Map<String, byte[]> convertFiles(Map<String, byte[]> files) {
    Map<String, byte[]> converted = new TreeMap<>();
    files.forEach((name, bytes) -> converted.put(name, convertFile(name, bytes)));
    return converted;
  }

  /** Returns the {@code raft.log} of a single replica with the header of format version 2. */
  static byte[] removeSyncMark(byte[] log) {
    ByteBuf input = Unpooled.copiedBuffer(log).skipBytes(PREFIX_BYTES);
    ByteBuf output = Unpooled.buffer();
    writeRecord(input.readSlice(VERSION_1_HEADER_BYTES).setInt(0, 2), output);
    return ByteBufUtil.getBytes(output.writeBytes(input.skipBytes(Long.BYTES)));
  }

  private static byte[] convertFile(String name, byte[] bytes) {
    ByteBuf input = Unpooled.copiedBuffer(bytes);
    ByteBuf output = Unpooled.buffer();
    while (hasValidRecord(input)) {
      int length = input.readInt();
      ByteBuf payload = input.skipBytes(PREFIX_BYTES - Integer.BYTES).readSlice(length);
      if (!output.isReadable()) {
        writeRecord(payload.setInt(0, 1).slice(0, VERSION_1_HEADER_BYTES), output);
      } else if (!name.equals(RaftLogFile.NAME)) {
        if (length != SEPARATOR_BYTES) {
          writeRecord(payload, output);
        }
      } else {
        convertLogRecord(payload, output);
      }
    }
    return ByteBufUtil.getBytes(output.writeBytes(input));
  }

  private static void convertLogRecord(ByteBuf payload, ByteBuf output) {
    byte type = payload.getByte(0);
    if (type == 4) {
      writeRecord(payload.setByte(0, 2).slice(0, VERSION_1_SNAPSHOT_BYTES), output);
    } else if (type == 3 && payload.getByte(OPERATION_OFFSET) == 2) {
      writeRecord(payload.setByte(OPERATION_OFFSET, 0).slice(0, OPERATION_OFFSET + 1), output);
    } else if (type != 5) {
      writeRecord(payload, output);
    }
  }

  private static boolean hasValidRecord(ByteBuf input) {
    ByteBuf rest = input.slice();
    return rest.readableBytes() >= PREFIX_BYTES
        && rest.getInt(4) == computeChecksum(rest.slice(0, 4))
        && rest.getInt(0) <= rest.readableBytes() - PREFIX_BYTES
        && rest.getInt(8) == computeChecksum(rest.slice(PREFIX_BYTES, rest.getInt(0)));
  }

  private static void writeRecord(ByteBuf payload, ByteBuf output) {
    output.writeInt(payload.readableBytes());
    output.writeInt(computeChecksum(Unpooled.copyInt(payload.readableBytes())));
    output.writeInt(computeChecksum(payload)).writeBytes(payload);
  }

  private static int computeChecksum(ByteBuf bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.nioBuffer());
    return (int) checksum.getValue();
  }
}
