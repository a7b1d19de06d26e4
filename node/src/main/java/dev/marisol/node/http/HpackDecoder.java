package dev.marisol.node.http;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_HEADER_TABLE_SIZE;
import static io.netty.handler.codec.http2.Http2Error.COMPRESSION_ERROR;
import static io.netty.handler.codec.http2.Http2Exception.connectionError;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http2.Http2Exception;
import java.util.Arrays;

/**
 * Decodes the header blocks of one connection's requests (RFC 7541). A table entry keeps the
 * meaning of its name, so that an indexed field costs one lookup; Netty's decoder hashes and
 * validates it for each request. See journal/event-loop-admission.md.
 */
final class HpackDecoder {
  /** No entry is smaller than 32 bytes. */
  private static final int MAX_ENTRY_COUNT = DEFAULT_HEADER_TABLE_SIZE / 32;

  /** A larger block gets buffers of its own, so that an idle connection holds little memory. */
  private static final int REUSED_BLOCK_BYTES = 256;

  private static final int MAX_INTEGER_SHIFT = 21;
  private static final int PATH_INDEX = 4;

  private final byte[] reusedBlock = new byte[REUSED_BLOCK_BYTES];
  private final byte[] reusedText =
      new byte[HuffmanDecoder.getMaxDecodedLength(REUSED_BLOCK_BYTES)];

  /** A ring, whose entry at {@code newestSlot} has the lowest index. */
  private final HeaderField[] entries = new HeaderField[MAX_ENTRY_COUNT];

  private int newestSlot;
  private int entryCount;
  private int tableBytes;
  private int maxTableBytes = DEFAULT_HEADER_TABLE_SIZE;
  private byte[] block = reusedBlock;
  private int position;
  private int blockLength;

  /** Decodes {@code length} bytes of {@code input} from {@code start} into {@code headers}. */
  void decodeBlock(ByteBuf input, int start, int length, RequestHeaders headers)
      throws Http2Exception {
    if (length > REUSED_BLOCK_BYTES) {
      block = new byte[length];
    }
    input.getBytes(start, block, 0, length);
    position = 0;
    blockLength = length;
    headers.clear();
    while (position < length && (block[position] & 0xe0) == 0x20) {
      resizeTable(readInteger(5));
    }
    while (position < length) {
      headers.addField(readField());
    }
    if (length > REUSED_BLOCK_BYTES) {
      block = reusedBlock;
    }
  }

  private HeaderField readField() throws Http2Exception {
    int first = block[position];
    if ((first & 0x80) != 0) {
      return getEntry(readInteger(7));
    } else if ((first & 0x40) != 0) {
      HeaderField field = readLiteral(readInteger(6));
      addEntry(field);
      return field;
    } else if ((first & 0x20) != 0) {
      throw connectionError(COMPRESSION_ERROR, "a table size update must precede every field");
    }
    int nameIndex = readInteger(4);
    return nameIndex == PATH_INDEX && isShortString() ? readPath() : readLiteral(nameIndex);
  }

  private boolean isShortString() {
    return position < blockLength && (block[position] & 0x7f) != 0x7f;
  }

  /** Decoding and validating the path would be half of the cost of a refusal. */
  private HeaderField readPath() throws Http2Exception {
    boolean isHuffmanCoded = block[position] < 0;
    int length = skipString();
    byte[] code = Arrays.copyOfRange(block, position - length, position);
    return new HeaderField(
        HeaderField.Name.PATH, ":path".length(), code, isHuffmanCoded, /* hasValidValue= */ true);
  }

  /** Advances to the end of a string, and returns its encoded length. */
  private int skipString() throws Http2Exception {
    int length = readInteger(7);
    if (length > blockLength - position) {
      throw connectionError(COMPRESSION_ERROR, "a string of %d bytes exceeds its block", length);
    }
    position += length;
    return length;
  }

  private HeaderField readLiteral(int nameIndex) throws Http2Exception {
    if (nameIndex == 0) {
      byte[] name = readString();
      return new HeaderField(HeaderField.classifyName(name), name.length, readString());
    }
    HeaderField named = getEntry(nameIndex);
    return new HeaderField(named.name(), named.nameLength(), readString());
  }

  private byte[] readString() throws Http2Exception {
    int start = position;
    int length = skipString();
    if ((block[start] & 0x80) == 0) {
      return Arrays.copyOfRange(block, position - length, position);
    }
    byte[] text =
        length <= REUSED_BLOCK_BYTES
            ? reusedText
            : new byte[HuffmanDecoder.getMaxDecodedLength(length)];
    return Arrays.copyOf(
        text, HuffmanDecoder.decodeString(block, position - length, position, text));
  }

  private int readInteger(int prefixBits) throws Http2Exception {
    int mask = (1 << prefixBits) - 1;
    int value = readByte() & mask;
    if (value < mask) {
      return value;
    }
    for (int shift = 0; shift <= MAX_INTEGER_SHIFT; shift += 7) {
      int next = readByte();
      value += (next & 0x7f) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw connectionError(COMPRESSION_ERROR, "an integer must have at most 5 bytes");
  }

  private byte readByte() throws Http2Exception {
    if (position == blockLength) {
      throw connectionError(COMPRESSION_ERROR, "the header block ends within a field");
    }
    return block[position++];
  }

  private HeaderField getEntry(int index) throws Http2Exception {
    int age = index - 1 - HeaderField.STATIC_TABLE.size();
    if (index == 0 || age >= entryCount) {
      throw connectionError(COMPRESSION_ERROR, "no table entry has index %d", index);
    }
    return age < 0 ? HeaderField.STATIC_TABLE.get(index - 1) : entries[getSlot(age)];
  }

  private void addEntry(HeaderField field) {
    evictEntries(maxTableBytes - field.countBytes());
    if (field.countBytes() <= maxTableBytes) {
      newestSlot = getSlot(-1);
      entries[newestSlot] = field;
      entryCount++;
      tableBytes += field.countBytes();
    }
  }

  private void resizeTable(int byteCount) throws Http2Exception {
    if (byteCount > DEFAULT_HEADER_TABLE_SIZE) {
      throw connectionError(
          COMPRESSION_ERROR,
          "the table size must be at most %d, got %d",
          DEFAULT_HEADER_TABLE_SIZE,
          byteCount);
    }
    maxTableBytes = byteCount;
    evictEntries(byteCount);
  }

  private void evictEntries(int maxBytes) {
    while (entryCount > 0 && tableBytes > maxBytes) {
      int slot = getSlot(--entryCount);
      tableBytes -= entries[slot].countBytes();
      entries[slot] = null;
    }
  }

  private int getSlot(int age) {
    return (newestSlot + age) & (MAX_ENTRY_COUNT - 1);
  }
}
