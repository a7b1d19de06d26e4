package dev.marisol.node.http;

import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.longs.Long2IntArrayMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;

/**
 * The status codes of the response header blocks that one HTTP/2 connection has seen, so that a
 * repeated block needs no decoding. A block qualifies if it has only one-byte table indexes and
 * then a {@code Content-Length} that is not indexed, as a gateway's blocks do. Such a block leaves
 * the HPACK table unchanged, and keeps its meaning until a block of another form arrives.
 */
final class StatusCache {
  /** The key of a block that does not qualify. */
  static final long NO_KEY = 0;

  static final int UNKNOWN_STATUS = 0;

  private static final int MAX_ENTRY_COUNT = 16;

  private final Long2IntMap statusCodesByKey = new Long2IntArrayMap();

  /** Returns the indexes of the block of {@code length} bytes at {@code start}, or else NO_KEY. */
  static long readKey(ByteBuf input, int start, int length) {
    long key = 0;
    int indexCount = 0;
    for (; indexCount < Math.min(length, Long.BYTES); indexCount++) {
      byte field = input.getByte(start + indexCount);
      // An index has the high bit set, and one with all bits set continues in the next byte.
      if (field >= -1) {
        break;
      }
      key = key << Byte.SIZE | (field & 0xff);
    }
    int valueLength = length - indexCount - 3;
    boolean endsWithContentLength =
        valueLength > 0
            && valueLength < Byte.MAX_VALUE
            && input.getMedium(start + indexCount)
                == (Http2FrameWriter.CONTENT_LENGTH_PREFIX << Byte.SIZE | valueLength);
    return endsWithContentLength ? key : NO_KEY;
  }

  /** Returns the status code of the blocks with {@code key}, or {@link #UNKNOWN_STATUS}. */
  int findStatusCode(long key) {
    return statusCodesByKey.getOrDefault(key, UNKNOWN_STATUS);
  }

  /** Must be called for every block that the decoder reads. */
  void recordBlock(long key, int statusCode) {
    if (key == NO_KEY || statusCodesByKey.size() == MAX_ENTRY_COUNT) {
      statusCodesByKey.clear();
    } else {
      statusCodesByKey.put(key, statusCode);
    }
  }
}
