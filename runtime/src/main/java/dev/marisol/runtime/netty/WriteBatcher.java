package dev.marisol.runtime.netty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.DuplexChannel;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects all output of one loop iteration for one connection, and writes it with one system call
 * when the iteration ends. Only what the socket does not take at once passes through Netty's queue.
 * It closes a connection whose remote end leaves too much output unread.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
public final class WriteBatcher extends ChannelOutboundHandlerAdapter {
  private static final long CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  private final NettyEventLoop loop;
  private final Channel channel;
  private final long maxUnsentBytes;
  private final Runnable flushTask = this::flushBatch;
  private Consumer<ByteBuf> outputCheck = batch -> {};
  private @Nullable ByteBuf buffer;
  private @Nullable ChannelFuture lastQueuedWrite;
  private boolean flushRequested;
  private long lastCheckNanos;
  private boolean isInBackoff;

  private WriteBatcher(NettyEventLoop loop, Channel channel, long maxUnsentBytes) {
    this.loop = loop;
    this.channel = channel;
    this.maxUnsentBytes = maxUnsentBytes;
    lastCheckNanos = loop.nanoTime();
  }

  /** Adds a batcher to the socket end of the pipeline of {@code channel}. */
  public static WriteBatcher install(NettyEventLoop loop, Channel channel, long maxUnsentBytes) {
    WriteBatcher batcher = new WriteBatcher(loop, channel, maxUnsentBytes);
    channel.pipeline().addFirst(batcher);
    return batcher;
  }

  /** Sets the last step before each write, which may remove output that is too old to send. */
  public void setOutputCheck(Consumer<ByteBuf> newOutputCheck) {
    outputCheck = newOutputCheck;
  }

  /** Returns the buffer of this iteration, to which the caller appends. */
  public ByteBuf getBuffer() {
    if (!flushRequested) {
      flushRequested = true;
      loop.addFlush(flushTask);
    }
    if (buffer == null) {
      buffer = loop.getSendBuffers().acquireBuffer();
    }
    return buffer;
  }

  /**
   * Returns the bytes of this iteration, and those of earlier ones that the socket has not taken.
   */
  public long countUnsentBytes() {
    ChannelOutboundBuffer queue = channel.unsafe().outboundBuffer();
    return (buffer == null ? 0 : buffer.readableBytes())
        + (queue == null ? 0 : queue.totalPendingWriteBytes());
  }

  /** Closes the connection if it is stalled by retransmission timeouts. Each flush calls this. */
  public void closeIfStalled() {
    if (loop.nanoTime() - lastCheckNanos > CHECK_INTERVAL_NANOS) {
      closeIfStalledNow();
    }
  }

  /** Does the same however recent the last check is, at the cost of a system call. */
  public void closeIfStalledNow() {
    lastCheckNanos = loop.nanoTime();
    isInBackoff = Sockets.closeIfStalled(channel);
  }

  /** Returns whether the last check found TCP in retransmission backoff. */
  public boolean isInBackoff() {
    return isInBackoff;
  }

  /** Closes the output of a TCP connection once the socket has taken all of it. */
  public void shutdownOutput() {
    writeBuffer();
    if (channel instanceof DuplexChannel socket) {
      ChannelFuture lastWrite =
          lastQueuedWrite == null ? channel.newSucceededFuture() : lastQueuedWrite;
      lastWrite.addListener(written -> socket.shutdownOutput());
    }
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    ByteBuf bytes = (ByteBuf) message;
    getBuffer().writeBytes(bytes, bytes.readerIndex(), bytes.readableBytes());
    bytes.release();
    promise.trySuccess();
  }

  /** Does nothing, since every write is flushed at the end of its iteration. */
  @Override
  public void flush(ChannelHandlerContext context) {}

  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) {
    writeBuffer();
    context.close(promise);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    releaseBuffer();
  }

  private void flushBatch() {
    flushRequested = false;
    closeIfStalled();
    writeBuffer();
    if (lastQueuedWrite != null && countUnsentBytes() > maxUnsentBytes) {
      channel.close();
    }
  }

  /** Writes the output of this iteration now, instead of at its end. */
  public void writeBuffer() {
    ByteBuf output = buffer;
    if (output == null || !output.isReadable() || !channel.isOpen()) {
      releaseBuffer();
      return;
    }
    if (lastQueuedWrite != null && lastQueuedWrite.isDone()) {
      lastQueuedWrite = null;
    }
    loop.invalidateClock();
    outputCheck.accept(output);
    if (lastQueuedWrite == null && channel instanceof UnixChannel socket) {
      output.skipBytes(writeToSocket(socket, output));
    }
    if (output.isReadable()) {
      // A copy, since the pooled buffer may be far larger than the unsent part.
      ByteBuf unsent = channel.alloc().directBuffer(output.readableBytes()).writeBytes(output);
      lastQueuedWrite = channel.pipeline().context(this).writeAndFlush(unsent);
    }
    releaseBuffer();
  }

  /** Returns the number of bytes written. After an error, Netty's own write closes the channel. */
  private static int writeToSocket(UnixChannel socket, ByteBuf output) {
    ByteBuffer bytes = output.internalNioBuffer(output.readerIndex(), output.readableBytes());
    try {
      return socket.fd().write(bytes, bytes.position(), bytes.limit());
    } catch (IOException exception) {
      return 0;
    }
  }

  private void releaseBuffer() {
    if (buffer != null) {
      loop.getSendBuffers().releaseBuffer(buffer);
      buffer = null;
    }
  }
}
