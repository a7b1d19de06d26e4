package dev.marisol.node.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.runtime.netty.InputState;
import dev.marisol.runtime.netty.NettyEventLoop;
import dev.marisol.runtime.netty.Sockets;
import dev.marisol.runtime.netty.WriteBatcher;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import org.jspecify.annotations.Nullable;

/**
 * The part of an accepted connection that does not depend on its HTTP version: the age of its
 * input, and its entry in the {@link ConnectionTable}. It sees all input before the decoders.
 */
final class ServerConnection extends ChannelInboundHandlerAdapter {
  /** Up to this lag, the lag itself is a close enough estimate of the age of any input. */
  static final long MAX_NORMAL_LAG_NANOS = MILLISECONDS.toNanos(50);

  private final NettyEventLoop loop;
  private final Channel channel;
  private final WriteBatcher batcher;
  private final ConnectionTable table;
  private @Nullable Session session;
  private boolean hasInput;
  private long readNanos;
  private long arrivalNanos;

  /** When the connection was accepted, or a read last emptied its socket. */
  private long drainedNanos;

  private int executingCount;
  private long bufferedBytes;

  /** The protocol state of the HTTP version that the connection currently uses. */
  interface Session {
    /** Returns the memory of the requests and responses that wait for the client. */
    long countBufferedBytes();

    void close();
  }

  ServerConnection(
      NettyEventLoop loop, Channel channel, WriteBatcher batcher, ConnectionTable table) {
    this.loop = loop;
    this.channel = channel;
    this.batcher = batcher;
    this.table = table;
    drainedNanos = loop.nanoTime();
    channel.closeFuture().addListener(closed -> table.remove(this));
  }

  void setSession(Session newSession) {
    session = newSession;
  }

  /** Returns when the latest input reached the accept queue or the socket buffer. */
  long getArrivalNanos() {
    return arrivalNanos;
  }

  /** Returns when the latest input was read. */
  long getReadNanos() {
    return readNanos;
  }

  void recordRequest() {
    if (executingCount++ == 0) {
      table.markBusy(this);
    }
  }

  void recordResponse() {
    if (--executingCount == 0 && channel.isOpen()) {
      table.markIdle(this);
    }
    reportBufferedBytes();
  }

  /** Returns the result of the latest {@link #measureBufferedBytes}. */
  long getBufferedBytes() {
    return bufferedBytes;
  }

  long measureBufferedBytes() {
    bufferedBytes = batcher.countUnsentBytes() + requireNonNull(session).countBufferedBytes();
    return bufferedBytes;
  }

  void close() {
    requireNonNull(session).close();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    loop.recordInput();
    long nowNanos = loop.nanoTime();
    loop.detectStall(nowNanos);
    long lagNanos = loop.getLagNanos();
    InputState state =
        hasInput && lagNanos <= MAX_NORMAL_LAG_NANOS
            ? InputState.FRESH
            : InputState.readFrom(channel);
    if (isAbandoned(state) || (!hasInput && !mayBeHttp(input))) {
      input.release();
      Sockets.close(channel);
      return;
    }
    // Input that arrived after a pause is read in the same iteration as input from its start.
    long maxAgeNanos = Math.min(MAX_NORMAL_LAG_NANOS, nowNanos - drainedNanos);
    readNanos = nowNanos;
    arrivalNanos = nowNanos - Math.max(state.ageNanos(), Math.min(lagNanos, maxAgeNanos));
    if (input.isWritable()) {
      drainedNanos = nowNanos;
    }
    hasInput = true;
    context.fireChannelRead(input);
    reportBufferedBytes();
  }

  /** Executing the requests of clients that timed out during a pause would prolong the outage. */
  static boolean isAbandoned(InputState state) {
    return state.isRemoteClosed() && state.ageNanos() > MAX_NORMAL_LAG_NANOS;
  }

  private void reportBufferedBytes() {
    if (channel.isOpen()) {
      long previousBytes = bufferedBytes;
      table.addBufferedBytes(measureBufferedBytes() - previousBytes);
    }
  }

  /** A first line that names no HTTP version leaves no protocol in which to report the error. */
  private static boolean mayBeHttp(ByteBuf input) {
    int length = Math.min(input.readableBytes(), HttpLimits.MAX_REQUEST_LINE_BYTES);
    String text = input.toString(input.readerIndex(), length, ISO_8859_1).stripLeading();
    int lineEnd = text.indexOf('\n');
    return lineEnd < 0 || text.lastIndexOf("HTTP/", lineEnd) >= 0;
  }
}
