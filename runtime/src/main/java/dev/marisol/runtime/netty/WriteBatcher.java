package dev.marisol.runtime.netty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.Timer;
import dev.marisol.runtime.TcpStatistics;
import dev.marisol.runtime.fault.EmulatedTcp;
import dev.marisol.runtime.fault.NetworkFaults;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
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
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects all output of one loop iteration for one connection, and writes it with one system call
 * when the iteration ends. Only what the socket does not take at once passes through Netty's queue.
 * It closes a connection whose remote end leaves too much output unread. After {@link
 * #enablePacing}, a batch may span several iterations.
 *
 * <p>Between hosts, a call waits to share a packet only at its client, in {@link RequestRounds}.
 * The server may write once for each read. So its replies leave in the iteration that read their
 * requests, carry the acknowledgement, and take no more packets than the requests did.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
public final class WriteBatcher extends ChannelOutboundHandlerAdapter {
  private static final long CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  /** A batch of this size saves little by waiting, and may be part of a bulk transfer. */
  private static final int FULL_BATCH_BYTES = 48 << 10;

  /** A server without reply credit writes after this many of the longest rounds. */
  private static final int MAX_REPLY_WAIT_ROUNDS = 3;

  /** Lets the slow replies to a few reads leave separately. */
  private static final int MAX_REPLY_CREDIT = 4;

  private final NettyEventLoop loop;
  private final Channel channel;
  private final long maxUnsentBytes;
  private final Runnable flushTask = this::flushBatch;
  private final Runnable flushRequest = this::requestFlush;
  private Consumer<ByteBuf> outputCheck = batch -> {};
  private @Nullable ByteBuf buffer;
  private @Nullable ChannelFuture lastQueuedWrite;
  private boolean flushRequested;
  private long lastCheckNanos;
  private boolean isInBackoff;
  private @Nullable Pacing pacing;
  private @Nullable Timer flushTimer;
  private long flushTimerNanos;

  /** The latest round in which this connection has had a request. */
  private long roundIndex = -1;

  /** The reads that no write has answered. */
  private int replyCredit;

  private @Nullable NetworkFaults faults;

  /** Null except during a packet fault, and until its writes have been delivered. */
  private @Nullable EmulatedTcp emulatedTcp;

  /** {@code hasRemoteHost} is whether the connection leaves this host. */
  private record Pacing(
      WritePacer pacer, LongConsumer intervalSender, boolean hasRemoteHost, boolean isServer) {}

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

  /** Subjects this connection to the packet faults of {@code newFaults}. */
  public void setFaults(NetworkFaults newFaults) {
    faults = newFaults;
  }

  /**
   * Lets a {@link WritePacer} delay the writes of this open connection, which must multiplex
   * requests.
   *
   * @param intervalSender appends a message for the remote end's {@link #adoptInterval}, in
   *     nanoseconds
   */
  public void enablePacing(boolean isServer, LongConsumer intervalSender) {
    pacing =
        new Pacing(
            new WritePacer(loop.nanoTime()),
            intervalSender,
            Sockets.hasRemoteHost(channel),
            isServer);
  }

  /** Applies the write interval that the remote end has sent. */
  public void adoptInterval(long intervalNanos) {
    if (pacing != null) {
      pacing.pacer().adoptInterval(loop.nanoTime(), intervalNanos);
    }
  }

  /** Must follow each read of the socket, which permits a reply and needs an acknowledgement. */
  public void recordRead() {
    replyCredit = Math.min(replyCredit + 1, MAX_REPLY_CREDIT);
    if (buffer != null) {
      requestFlush();
    }
    EmulatedTcp tcp = findActiveTcp();
    if (tcp != null) {
      tcp.recordRead();
    }
  }

  /** Must accompany each request that is appended to {@link #getBuffer}. */
  public void recordRequest() {
    if (pacing != null && pacing.hasRemoteHost()) {
      RequestRounds rounds = loop.getRequestRounds();
      rounds.recordRequest();
      if (roundIndex != rounds.getRoundIndex()) {
        roundIndex = rounds.getRoundIndex();
        rounds.addConnection(flushRequest);
      }
    }
  }

  /** Returns the buffer of this iteration, to which the caller appends. */
  public ByteBuf getBuffer() {
    requestFlush();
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
        + (queue == null ? 0 : queue.totalPendingWriteBytes())
        + (emulatedTcp == null ? 0 : emulatedTcp.getUndeliveredBytes());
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
    if (emulatedTcp != null && emulatedTcp.isUnreachable()) {
      releaseBuffer();
      emulatedTcp.discardAll();
      Sockets.close(channel);
    }
  }

  /** Returns whether the last check found TCP in retransmission backoff. */
  public boolean isInBackoff() {
    return isInBackoff;
  }

  /** Closes the output of a TCP connection once the socket has taken all of it. */
  public void shutdownOutput() {
    writeFinalOutput();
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
    writeFinalOutput();
    context.close(promise);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    releaseBuffer();
    if (emulatedTcp != null) {
      emulatedTcp.discardAll();
    }
  }

  private void requestFlush() {
    if (!flushRequested) {
      flushRequested = true;
      loop.addFlush(flushTask);
    }
  }

  private void flushBatch() {
    boolean isDue = pacing == null || tryBeginPacedWrite(pacing);
    flushRequested = false;
    if (isDue) {
      closeIfStalled();
      writeBuffer();
      if ((lastQueuedWrite != null || emulatedTcp != null) && countUnsentBytes() > maxUnsentBytes) {
        channel.close();
      }
    }
  }

  /** Returns false if the batch must wait. Its round or a timer then requests another flush. */
  private boolean tryBeginPacedWrite(Pacing current) {
    if (buffer == null || !channel.isOpen()) {
      return true;
    }
    WritePacer pacer = current.pacer();
    long nowNanos = loop.nanoTime();
    if (buffer.readableBytes() < FULL_BATCH_BYTES) {
      if (roundIndex == loop.getRoundIndex()) {
        return false;
      }
      boolean awaitsRead = current.hasRemoteHost() && current.isServer() && replyCredit == 0;
      long minIntervalNanos = awaitsRead ? MAX_REPLY_WAIT_ROUNDS * loop.getMaxRoundNanos() : 0;
      long delayNanos = pacer.getDelayNanos(nowNanos, minIntervalNanos);
      if (delayNanos > 0) {
        scheduleFlush(nowNanos, delayNanos);
        return false;
      }
    }
    replyCredit = Math.max(0, replyCredit - 1);
    long intervalNanos = pacer.recordWrite(nowNanos, () -> readStatistics(current.hasRemoteHost()));
    if (intervalNanos != WritePacer.NO_RISE) {
      current.intervalSender().accept(intervalNanos);
    }
    return true;
  }

  /** Within one host, TCP retransmits only to a process that does not read. */
  private TcpStatistics readStatistics(boolean hasRemoteHost) {
    TcpStatistics statistics = hasRemoteHost ? TcpInfo.readStatistics(channel) : TcpStatistics.NONE;
    return emulatedTcp == null ? statistics : statistics.add(emulatedTcp.getStatistics());
  }

  private void scheduleFlush(long nowNanos, long delayNanos) {
    if (flushTimer != null) {
      if (flushTimerNanos <= nowNanos + delayNanos) {
        return;
      }
      flushTimer.cancel();
    }
    flushTimerNanos = nowNanos + delayNanos;
    flushTimer =
        loop.schedule(
            delayNanos,
            () -> {
              flushTimer = null;
              requestFlush();
            });
  }

  private @Nullable EmulatedTcp findActiveTcp() {
    if (faults != null) {
      emulatedTcp = faults.selectTcp(emulatedTcp);
    }
    return emulatedTcp;
  }

  private void writeFinalOutput() {
    writeBuffer();
    if (emulatedTcp != null) {
      emulatedTcp.deliverAll();
    }
  }

  /** Writes the output of this iteration now, instead of at its end. */
  public void writeBuffer() {
    ByteBuf output = buffer;
    if (output == null || !output.isReadable() || !channel.isOpen()) {
      releaseBuffer();
      return;
    }
    loop.invalidateClock();
    outputCheck.accept(output);
    EmulatedTcp tcp = findActiveTcp();
    if (tcp == null) {
      writeBytes(output);
    } else {
      byte[] bytes = ByteBufUtil.getBytes(output);
      tcp.write(bytes.length, () -> writeDeliveredBytes(bytes));
    }
    releaseBuffer();
  }

  private void writeDeliveredBytes(byte[] bytes) {
    if (channel.isOpen()) {
      ByteBuf output = loop.getSendBuffers().acquireBuffer().writeBytes(bytes);
      writeBytes(output);
      loop.getSendBuffers().releaseBuffer(output);
    }
  }

  private void writeBytes(ByteBuf output) {
    if (lastQueuedWrite != null && lastQueuedWrite.isDone()) {
      lastQueuedWrite = null;
    }
    if (lastQueuedWrite == null && channel instanceof UnixChannel socket) {
      output.skipBytes(writeToSocket(socket, output));
    }
    if (output.isReadable()) {
      // A copy, since the pooled buffer may be far larger than the unsent part.
      ByteBuf unsent = channel.alloc().directBuffer(output.readableBytes()).writeBytes(output);
      lastQueuedWrite = channel.pipeline().context(this).writeAndFlush(unsent);
    }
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
