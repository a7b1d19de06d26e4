package dev.marisol.runtime.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;

/**
 * Lends one buffer to every read of an event loop, so that a wake-up runs no allocator code and
 * touches the same memory each time. Confined to that loop.
 */
final class ReceiveBufferAllocator extends DefaultMaxMessagesRecvByteBufAllocator {
  /** A connection gets one read in a poll, so this bounds its share of an iteration. */
  private static final int CAPACITY = 64 << 10;

  private final Runnable onFullRead;
  private ByteBuf buffer = allocateBuffer();

  /** {@code onFullRead} runs after a read that may have left input in the socket. */
  ReceiveBufferAllocator(Runnable onFullRead) {
    super(1);
    this.onFullRead = onFullRead;
  }

  @Override
  @SuppressWarnings("deprecation") // The interface declares the deprecated return type.
  public Handle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public ByteBuf allocate(ByteBufAllocator pool) {
        return lendBuffer();
      }

      @Override
      public void lastBytesRead(int byteCount) {
        super.lastBytesRead(byteCount);
        if (byteCount == attemptedBytesRead()) {
          onFullRead.run();
        }
      }

      @Override
      public int guess() {
        return CAPACITY;
      }
    };
  }

  void releaseBuffer() {
    buffer.release();
  }

  private static ByteBuf allocateBuffer() {
    return ByteBufAllocator.DEFAULT.directBuffer(CAPACITY);
  }

  private ByteBuf lendBuffer() {
    // A decoder that has read part of a message keeps the buffer.
    if (buffer.refCnt() > 1) {
      buffer.release();
      buffer = allocateBuffer();
    }
    return buffer.clear().retain();
  }
}
