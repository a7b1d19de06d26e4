package dev.marisol.runtime.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;

/**
 * Reuses one buffer for every read of an event loop, so that a wake-up runs no allocator code and
 * touches the same memory each time. Confined to that loop.
 */
final class ReceiveBufferAllocator extends DefaultMaxMessagesRecvByteBufAllocator {
  /** A connection gets one read in a poll, so this bounds its share of an iteration. */
  private static final int CAPACITY = 64 << 10;

  private static final int MIN_READ_BYTES = 2048;

  private final long bytesPerPoll;
  private final ReadListener listener;
  private long readByteCount;
  private ByteBuf buffer = Unpooled.directBuffer(CAPACITY);

  interface ReadListener {
    /** A read that {@code isFull} may have left input in the socket. */
    void onRead(boolean isFull);
  }

  /**
   * Creates an allocator.
   *
   * @param bytesPerPoll past this total, each further connection gets only a small read
   */
  ReceiveBufferAllocator(long bytesPerPoll, ReadListener listener) {
    super(1);
    this.bytesPerPoll = bytesPerPoll;
    this.listener = listener;
  }

  @Override
  @SuppressWarnings("deprecation") // The interface declares the deprecated return type.
  public Handle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public ByteBuf allocate(ByteBufAllocator allocator) {
        return acquireSharedBuffer(allocator);
      }

      @Override
      public void lastBytesRead(int byteCount) {
        super.lastBytesRead(byteCount);
        readByteCount += Math.max(0, byteCount);
        listener.onRead(byteCount == attemptedBytesRead());
      }

      @Override
      public int guess() {
        return CAPACITY;
      }
    };
  }

  void startPoll() {
    readByteCount = 0;
  }

  void releaseBuffer() {
    buffer.release();
  }

  private ByteBuf acquireSharedBuffer(ByteBufAllocator allocator) {
    // A decoder that has read part of a message keeps the buffer, and may shrink it.
    if (buffer.refCnt() > 1 || buffer.capacity() != CAPACITY) {
      buffer.release();
      buffer = allocator.directBuffer(CAPACITY);
    }
    int start = readByteCount < bytesPerPoll ? 0 : buffer.capacity() - MIN_READ_BYTES;
    return buffer.setIndex(start, start).retain();
  }
}
