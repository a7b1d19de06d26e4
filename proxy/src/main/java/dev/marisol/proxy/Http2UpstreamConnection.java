package dev.marisol.proxy;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpScheme;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.util.AsciiString;
import java.net.InetAddress;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An HTTP/2 connection to an upstream, which the requests of many clients share. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed operation closes its channel or stream.
final class Http2UpstreamConnection extends Http2Endpoint {
  /**
   * Bounds the open streams plus those that the proxy has reset. Servers take many resets for an
   * attack, and end the connection: Netty's default allows 200.
   */
  private static final int MAX_STREAM_COUNT = 200;

  /** A connection with this many resets takes no more streams. */
  private static final int MAX_RESET_COUNT = MAX_STREAM_COUNT / 2;

  /** The time without a frame after which the server is probed, and then given to answer. */
  private static final long PROBE_DELAY_NANOS = SECONDS.toNanos(1);

  /** Streams whose clients do not read must never use up the window of the others. */
  private static final int CONNECTION_WINDOW_BYTES =
      4 * MAX_STREAM_COUNT * Limits.STREAM_WINDOW_BYTES;

  private static final long SETTINGS_TIMEOUT_SECONDS = 5;

  /**
   * After a partition, TCP may wait two minutes before it retransmits. A connection that is {@link
   * #UNRESPONSIVE} therefore gets no new stream, although its open ones may still be answered.
   */
  private enum Liveness {
    RESPONSIVE,
    /** A stream was opened, and no frame has arrived since. */
    AWAITED,
    PROBED,
    UNRESPONSIVE
  }

  private final Upstream upstream;
  private final InetAddress hostAddress;
  private final AsciiString scheme;
  private Liveness liveness = Liveness.RESPONSIVE;
  private long livenessChangeNanos;
  private int resetCount;

  /** Not null until the server's settings have arrived. */
  private @Nullable Consumer<@Nullable Http2UpstreamConnection> onReady;

  private final class ResponseStream extends EndpointStream<UpstreamListener>
      implements UpstreamStream {
    private boolean isHeadRequest;
    private boolean hasFinalHead;
    private boolean isResponseComplete;

    /** The error code of the server's RST_STREAM, or null if it has sent none. */
    private @Nullable Http2Error resetError;

    /** Netty accepts a response that states a length and then has no data at all. */
    private boolean awaitsData;

    ResponseStream(int id) {
      super(id);
    }

    @Override
    public void writeHead(HttpRequest head, boolean isLast) {
      isHeadRequest = head.method().equals(HttpMethod.HEAD);
      writeHeaders(Http2Messages.writeRequest(head, scheme), isLast);
      Http2Stream stream = connection.stream(id);
      if (stream != null) {
        registerStream(stream, this);
      } else {
        loop.eventLoop.execute(this::onClosed);
      }
    }

    @Override
    public boolean isSending() {
      return getListener() != null && !isRequestSent();
    }

    private boolean isRequestSent() {
      ChannelFuture lastWrite = getLastWrite();
      return lastWrite != null && lastWrite.isSuccess();
    }

    /** A stream whose two messages are complete closes by itself. */
    @Override
    public void abort() {
      if (getListener() != null || !isResponseComplete || !isRequestSent()) {
        super.abort();
      }
    }

    @Override
    public void awaitRequestSent() {
      Objects.requireNonNull(getLastWrite()).addListener(written -> endUpload(written.isSuccess()));
    }

    @Override
    void sendReset(Http2Error error) {
      resetCount += connection.stream(id) == null ? 0 : 1;
      super.sendReset(error);
    }

    /** A server that needs no more of the request says so with NO_ERROR (RFC 9113, 8.1). */
    private void endUpload(boolean isSent) {
      UpstreamListener current = detachListener();
      if (current != null && (isSent || resetError == Http2Error.NO_ERROR)) {
        if (isSent) {
          abort();
        }
        current.onUploadEnd();
      } else if (current != null) {
        failStream(current);
      }
    }

    /** A complete request that the server has begun to answer is sent first. */
    @Override
    public void forwardDisconnect() {
      ChannelFuture lastWrite = getLastWrite();
      UpstreamListener current = getListener();
      if (hasFinalHead && lastWrite != null && !lastWrite.isDone()) {
        lastWrite.addListener(written -> forwardDisconnect());
      } else if (current != null) {
        failStream(current);
      }
    }

    void readHead(HttpResponse head, boolean isLast, UpstreamListener current) {
      hasFinalHead = !Responses.isInformational(head);
      boolean isBodiless = hasFinalHead && Responses.isBodiless(head, isHeadRequest);
      awaitsData = hasFinalHead && !isBodiless && HttpUtil.getContentLength(head, 0L) > 0;
      if (isLast && (awaitsData || !hasFinalHead)) {
        failStream(current);
        return;
      }
      if (isLast || isBodiless) {
        endResponse();
      }
      current.onHead(head, isLast || isBodiless);
    }

    @Override
    void readContent(HttpContent content) {
      UpstreamListener current = Objects.requireNonNull(getListener());
      liveness = Liveness.RESPONSIVE;
      if (isResponseComplete) { // A response that can have no body ends with its head.
        content.release();
        return;
      }
      boolean isLast = content instanceof LastHttpContent;
      awaitsData &= !content.content().isReadable();
      if (!hasFinalHead || (isLast && awaitsData)) {
        content.release();
        failStream(current);
        return;
      }
      if (isLast) {
        endResponse();
      }
      current.onContent(content);
    }

    private void endResponse() {
      isResponseComplete = true;
      if (!isSending()) {
        detachListener();
      }
    }

    private void failStream(UpstreamListener current) {
      abort();
      current.onAbort();
    }

    @Override
    void onClosed() {
      UpstreamListener current = getListener();
      boolean isBeyondGoAway =
          connection.goAwayReceived() && id > connection.local().lastStreamKnownByPeer();
      boolean isRefused = resetError == Http2Error.REFUSED_STREAM;
      if (current != null && !hasFinalHead && (isRefused || isBeyondGoAway)) {
        detachListener();
        current.onNotProcessed();
      } else if (current != null && isResponseComplete) {
        if (getLastWrite() == null) {
          endUpload(/* isSent= */ false);
        } else {
          awaitRequestSent();
        }
      } else {
        super.onClosed();
      }
    }
  }

  private Http2UpstreamConnection(Channel channel, ProxyLoop loop, Upstream upstream) {
    super(channel, loop, /* isServer= */ false, Limits.STREAM_WINDOW_BYTES);
    this.upstream = upstream;
    hostAddress = Upstream.getHostAddress(channel);
    scheme = (upstream.address.usesTls() ? HttpScheme.HTTPS : HttpScheme.HTTP).name();
  }

  /**
   * Calls {@code onReady} once: with the connection, or with null if the server sent no settings.
   */
  static void install(
      Channel channel,
      ProxyLoop loop,
      Upstream upstream,
      Consumer<@Nullable Http2UpstreamConnection> onReady) {
    Http2UpstreamConnection endpoint = new Http2UpstreamConnection(channel, loop, upstream);
    endpoint.onReady = onReady;
    channel.config().setAutoClose(true);
    endpoint.addToPipeline(CONNECTION_WINDOW_BYTES);
    channel.closeFuture().addListener(closed -> endpoint.endHandshake(/* isUsable= */ false));
    var unused =
        loop.eventLoop.schedule(
            () -> endpoint.endHandshake(/* isUsable= */ false), SETTINGS_TIMEOUT_SECONDS, SECONDS);
  }

  @Override
  public void onSettingsRead(ChannelHandlerContext unused, Http2Settings settings) {
    endHandshake(isOpenForStreams());
  }

  private void endHandshake(boolean isUsable) {
    Consumer<@Nullable Http2UpstreamConnection> callback = onReady;
    onReady = null;
    if (callback != null) {
      if (!isUsable) {
        channel.close();
      }
      callback.accept(isUsable ? this : null);
    }
  }

  private boolean isOpenForStreams() {
    return channel.isActive()
        && !connection.goAwayReceived()
        && !connection.goAwaySent()
        && connection.local().canOpenStream()
        && connection.local().lastStreamCreated() < Integer.MAX_VALUE - 2;
  }

  boolean canOpenStream(ClientRequest request) {
    return connection.numActiveStreams() + resetCount < MAX_STREAM_COUNT
        && resetCount < MAX_RESET_COUNT
        && !isUnresponsive()
        && isOpenForStreams()
        && upstream.isCurrentAddress(hostAddress)
        && (!request.hasBody()
            || connection.remote().flowController().windowSize(connection.connectionStream()) > 0);
  }

  void openStream(UpstreamListener listener) {
    if (liveness == Liveness.RESPONSIVE) {
      setLiveness(Liveness.AWAITED);
    }
    ResponseStream stream = new ResponseStream(connection.local().incrementAndGetNextStreamId());
    stream.attachListener(listener);
    listener.onStreamOpened(stream, /* mayBeStale= */ false);
  }

  boolean isUnresponsive() {
    return liveness == Liveness.UNRESPONSIVE && channel.isActive();
  }

  private void setLiveness(Liveness newValue) {
    liveness = newValue;
    livenessChangeNanos = loop.getCoarseNanos();
  }

  /** Returns whether the connection is closed. */
  boolean checkTimeouts(long nowNanos) {
    resetStalledStreams();
    if (getIdleNanos(nowNanos) >= Limits.UPSTREAM_IDLE_NANOS
        || (resetCount >= MAX_RESET_COUNT && connection.numActiveStreams() == 0)) {
      channel.close();
    }
    if (channel.isActive() && nowNanos - livenessChangeNanos >= PROBE_DELAY_NANOS) {
      if (liveness == Liveness.AWAITED) {
        setLiveness(Liveness.PROBED);
        // A server must acknowledge empty settings too. gRPC ends a connection for its third PING.
        handler.encoder().writeSettings(getContext(), new Http2Settings(), channel.newPromise());
        channel.flush();
      } else if (liveness == Liveness.PROBED) {
        setLiveness(Liveness.UNRESPONSIVE);
      }
    }
    return !channel.isActive();
  }

  @Override
  public void onSettingsAckRead(ChannelHandlerContext unused) {
    liveness = Liveness.RESPONSIVE;
  }

  @Override
  void readHeaders(int streamId, Http2Headers headers, boolean isLast) {
    liveness = Liveness.RESPONSIVE;
    ResponseStream stream = findStream(streamId, ResponseStream.class);
    UpstreamListener listener = stream == null ? null : stream.getListener();
    if (stream == null || listener == null) {
      return;
    }
    if (stream.hasFinalHead) {
      stream.readContent(Http2Messages.readTrailers(headers));
    } else {
      stream.readHead(Http2Messages.readResponse(headers), isLast, listener);
    }
  }

  @Override
  public void onRstStreamRead(ChannelHandlerContext unused, int streamId, long errorCode) {
    ResponseStream stream = findStream(streamId, ResponseStream.class);
    if (stream != null) {
      stream.resetError = Http2Error.valueOf(errorCode);
    }
  }
}
