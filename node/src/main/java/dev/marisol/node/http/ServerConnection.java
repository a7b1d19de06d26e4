package dev.marisol.node.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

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
  private final NettyEventLoop loop;
  private final Channel channel;
  private final WriteBatcher batcher;
  private final ConnectionTable table;
  private final ReadScheduler scheduler;
  private final ArrivalEstimator arrivals;
  private final long acceptNanos;
  private final long acceptLagNanos;
  private @Nullable Session session;
  private boolean hasInput;
  private boolean isInputDiscarded;
  private boolean acceptsInput = true;
  private boolean isSuspended;

  // The latest period in which the scheduler kept polls from seeing the socket.
  private long suspendedNanos;
  private long resumedNanos = Long.MIN_VALUE;

  private long inputLagNanos;
  private int executingCount;
  private long bufferedBytes;
  private boolean isAutoRead = true;
  private boolean hasPassedInput;

  /** The links of the {@link ConnectionTable}'s list of idle connections. */
  @Nullable ServerConnection previousIdle;

  @Nullable ServerConnection nextIdle;

  /** The protocol state of the HTTP version that the connection currently uses. */
  interface Session {
    /** Returns the memory of the requests and responses that wait for the client. */
    long countBufferedBytes();

    /** Called after a backlog, of up to {@code ageNanos}, that may have filled the socket. */
    default void onOverflowDrained(long ageNanos) {}

    /** Returns false if the client has cancelled the {@link PlainRead} of {@code streamId}. */
    default boolean isWaiting(int streamId) {
      return true;
    }

    /** Sends the response to a {@link PlainRead} of this session. */
    void sendReadResponse(int streamId, Response response);

    /** Returns true if it has taken all of {@code input}, which then skips the pipeline. */
    default boolean tryHandleInput(ByteBuf input) {
      return false;
    }

    void close();
  }

  ServerConnection(
      NettyEventLoop loop,
      Channel channel,
      WriteBatcher batcher,
      ConnectionTable table,
      ReadScheduler scheduler) {
    this.loop = loop;
    this.channel = channel;
    this.batcher = batcher;
    this.table = table;
    this.scheduler = scheduler;
    acceptNanos = loop.nanoTime();
    acceptLagNanos = loop.getLagNanos();
    arrivals = new ArrivalEstimator(acceptNanos);
    channel.closeFuture().addListener(closed -> table.remove(this));
  }

  void setSession(Session newSession) {
    session = newSession;
  }

  Session getSession() {
    return requireNonNull(session);
  }

  /**
   * Returns when {@code request}, which the current read has completed, began to wait.
   *
   * @param isLast whether no byte of that read follows {@code request}
   */
  long estimateStartNanos(Request request, boolean isLast) {
    try {
      return request.sentMillis() == null
          ? arrivals.estimateStartNanos(isLast)
          : arrivals.estimateStartNanos(isLast, RequestCodec.parseSentMillis(request.sentMillis()));
    } catch (ProblemException reportedByHandler) {
      return arrivals.estimateStartNanos(isLast);
    }
  }

  /** Returns the same for {@code read}. */
  long estimateStartNanos(PlainRead read, boolean isLast) {
    return read.sentMillis() == PlainRead.ABSENT
        ? arrivals.estimateStartNanos(isLast)
        : arrivals.estimateStartNanos(isLast, read.sentMillis());
  }

  /** Returns whether the current read has waited so long that a client may have timed out. */
  boolean isInputDelayed() {
    return inputLagNanos > ArrivalEstimator.MAX_NORMAL_LAG_NANOS;
  }

  /** Sets whether the session has room for more input. */
  void setAcceptsInput(boolean newAcceptsInput) {
    if (!acceptsInput) {
      arrivals.recordBlockedInput();
    }
    acceptsInput = newAcceptsInput;
    updateAutoRead();
  }

  /** Suspends reading until the connection's next turn, if the server has too many to read. */
  void suspendIfSaturated() {
    if (!isSuspended && scheduler.isSaturated()) {
      isSuspended = true;
      suspendedNanos = loop.nanoTime();
      updateAutoRead();
      scheduler.addResumption(this::resumeReading);
    }
  }

  /** Drops all further input before the decoders. */
  void discardInput() {
    isInputDiscarded = true;
  }

  /** The client may have left altogether, so its connection must not keep a new one out. */
  void recordInputEnd() {
    if (channel.isOpen()) {
      table.markHalfClosed(this);
    }
  }

  /** Returns whether a request is executing, or input may be waiting for its turn. */
  boolean isBusy() {
    return executingCount > 0 || wasSuspended();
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
    batcher.recordRead();
    if (isInputDiscarded) {
      input.release();
      return;
    }
    long nowNanos = loop.nanoTime();
    loop.detectStall(nowNanos);
    boolean wasSuspended = wasSuspended();
    long previousPollNanos = wasSuspended ? suspendedNanos : loop.getPreviousPollNanos();
    long lagNanos = wasSuspended ? nowNanos - suspendedNanos : loop.getLagNanos();
    if (!hasInput && previousPollNanos <= acceptNanos) {
      // The connection waited for the iteration that accepted it, and is read in the next.
      lagNanos = Math.max(lagNanos, acceptLagNanos);
    }
    inputLagNanos = wasSuspended ? loop.getLagNanos() : lagNanos;
    InputState state =
        arrivals.mayInputBeOld(nowNanos, lagNanos, previousPollNanos)
            ? InputState.readFrom(channel)
            : InputState.FRESH;
    if (isAbandoned(state) || (!hasInput && !mayBeHttp(input))) {
      input.release();
      Sockets.close(channel);
      return;
    }
    arrivals.recordRead(nowNanos, lagNanos, previousPollNanos, state.ageNanos());
    boolean endsOverflow = arrivals.recordLength(input.readableBytes(), input.isWritable());
    hasInput = true;
    if (getSession().tryHandleInput(input)) {
      input.release();
    } else {
      hasPassedInput = true;
      context.fireChannelRead(input);
    }
    if (endsOverflow) {
      requireNonNull(session).onOverflowDrained(nowNanos - arrivals.estimateStartNanos(false));
    }
    reportBufferedBytes();
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (hasPassedInput) {
      hasPassedInput = false;
      context.fireChannelReadComplete();
    }
  }

  /** Executing the requests of clients that timed out during a pause would prolong the outage. */
  static boolean isAbandoned(InputState state) {
    return state.isRemoteClosed() && state.ageNanos() > ArrivalEstimator.MAX_NORMAL_LAG_NANOS;
  }

  private boolean wasSuspended() {
    return isSuspended || resumedNanos >= loop.getPreviousPollNanos();
  }

  private void resumeReading() {
    isSuspended = false;
    resumedNanos = loop.nanoTime();
    updateAutoRead();
  }

  private void updateAutoRead() {
    if (isAutoRead != (acceptsInput && !isSuspended)) {
      isAutoRead = !isAutoRead;
      channel.config().setAutoRead(isAutoRead);
    }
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
