package dev.marisol.runtime.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The output buffers of one event loop. A connection holds one only from its first write of an
 * iteration to the flush, so an idle connection holds none. Confined to that loop.
 */
final class SendBufferPool {
  private static final int INITIAL_CAPACITY = 512;
  private static final int MAX_POOLED_BYTES = 4 << 20;

  private final Deque<ByteBuf> buffers = new ArrayDeque<>();
  private int pooledBytes;

  ByteBuf acquireBuffer() {
    if (buffers.isEmpty()) {
      return Unpooled.directBuffer(INITIAL_CAPACITY);
    }
    ByteBuf buffer = buffers.pop();
    pooledBytes -= buffer.capacity();
    return buffer;
  }

  void releaseBuffer(ByteBuf buffer) {
    if (buffer.capacity() > MAX_POOLED_BYTES - pooledBytes) {
      buffer.release();
    } else {
      pooledBytes += buffer.capacity();
      buffers.push(buffer.clear());
    }
  }

  void freeBuffers() {
    while (!buffers.isEmpty()) {
      acquireBuffer().release();
    }
  }
}
