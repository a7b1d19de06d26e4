package dev.marisol.proxy;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.DefaultHttp2RemoteFlowController;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2EventAdapter;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2RemoteFlowController;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.handler.codec.http2.UniformStreamByteDistributor;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What both ends of an HTTP/2 connection do: bodies, trailers, flow control and resets. It uses
 * Netty's connection handler directly, since a child channel for each stream costs more than the
 * rest of a request.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed operation closes its channel or stream.
abstract class Http2Endpoint extends Http2EventAdapter {
  /**
   * Netty's default of 200 resets in 30 s would disconnect a busy client whose requests time out.
   */
  private static final int MAX_RESETS_PER_SECOND = 2000;

  /** Empty DATA frames are legal. Netty's default ends the connection at the third in a row. */
  private static final int MAX_EMPTY_FRAME_COUNT = 1000;

  /** Turns off one of Netty's limits. They guard against clients, and an upstream is trusted. */
  private static final int NO_LIMIT = 0;

  final ProxyLoop loop;
  final Channel channel;
  final Http2Connection connection;
  final Http2ConnectionHandler handler;
  private final Http2Connection.PropertyKey streamKey;
  private final ProxyLoop.DeferredFlush flush;
  private @Nullable ChannelHandlerContext context;

  /** When a stream last closed. */
  private long idleSinceNanos;

  /**
   * One stream. It has a listener from the start of its exchange to the end, and may stay open
   * after that until the peer has taken its last bytes.
   */
  abstract class EndpointStream<L extends StreamListener> {
    final int id;
    private @Nullable L listener;
    private boolean isReading = true;
    private int unconsumedBytes;
    private int unsentBytes;

    /** When the stream was opened, lost its listener, or got more window from the peer. */
    private long progressNanos;

    /** The write of the frame that ends the outbound message, or null before that. */
    private @Nullable ChannelFuture lastWrite;

    EndpointStream(int id) {
      this.id = id;
      progressNanos = loop.getCoarseNanos();
    }

    @Nullable L getListener() {
      return listener;
    }

    void attachListener(L newListener) {
      listener = newListener;
    }

    @Nullable ChannelFuture getLastWrite() {
      return lastWrite;
    }

    /** Returns the listener, if any, which gets no further event. Further input is discarded. */
    @Nullable L detachListener() {
      L previous = listener;
      if (previous != null) {
        listener = null;
        progressNanos = loop.getCoarseNanos();
        setReading(true);
      }
      return previous;
    }

    /** Passes {@code content} to the listener, which exists. */
    abstract void readContent(HttpContent content);

    /** Called when the stream has closed, whether or not both messages are complete. */
    void onClosed() {
      L previous = detachListener();
      if (previous != null) {
        previous.onAbort();
      }
    }

    void writeHeaders(Http2Headers headers, boolean isLast) {
      ChannelPromise promise = channel.newPromise();
      if (isLast) {
        lastWrite = promise;
      }
      handler.encoder().writeHeaders(getContext(), id, headers, 0, isLast, promise);
      flush.request();
    }

    public void writeContent(HttpContent content) {
      ByteBuf bytes = content.content();
      ChannelPromise promise = channel.newPromise();
      if (!(content instanceof LastHttpContent last)) {
        trackUnsentBytes(bytes.readableBytes(), promise);
        handler.encoder().writeData(getContext(), id, bytes, 0, false, promise);
      } else if (last.trailingHeaders().isEmpty()) {
        lastWrite = promise;
        handler.encoder().writeData(getContext(), id, bytes, 0, true, promise);
      } else {
        if (bytes.isReadable()) {
          handler.encoder().writeData(getContext(), id, bytes, 0, false, promise);
        } else {
          bytes.release();
        }
        writeHeaders(Http2Messages.writeTrailers(last.trailingHeaders()), /* isLast= */ true);
      }
      flush.request();
    }

    private void trackUnsentBytes(int byteCount, ChannelPromise promise) {
      unsentBytes += byteCount;
      promise.addListener(
          written -> {
            boolean wasWritable = isWritable();
            unsentBytes -= byteCount;
            if (!wasWritable && isWritable() && listener != null) {
              listener.onWritable();
            }
          });
    }

    public boolean isWritable() {
      return unsentBytes < Limits.MAX_BUFFERED_BYTES;
    }

    /** A stream that has window and still holds data waits for the connection as a whole. */
    public boolean hasSentWithin(long periodNanos) {
      Http2Stream stream = connection.stream(id);
      Http2RemoteFlowController flowController = connection.remote().flowController();
      return loop.getCoarseNanos() - progressNanos < periodNanos + ProxyLoop.SWEEP_PERIOD_NANOS
          || (stream != null
              && (unsentBytes > 0 || (lastWrite != null && !lastWrite.isDone()))
              && flowController.windowSize(stream) > 0
              && Transport.hasSentWithin(channel, periodNanos));
    }

    public void setReading(boolean newValue) {
      isReading = newValue;
      if (isReading && unconsumedBytes > 0) {
        int byteCount = unconsumedBytes;
        unconsumedBytes = 0;
        consumeBytes(connection.stream(id), byteCount);
      }
    }

    public void abort() {
      detachListener();
      sendReset(connection.isServer() ? Http2Error.INTERNAL_ERROR : Http2Error.CANCEL);
    }

    /** Does nothing if the stream has closed. */
    void sendReset(Http2Error error) {
      if (connection.stream(id) != null) {
        handler.resetStream(getContext(), id, error.code(), channel.newPromise());
        flush.request();
      }
    }
  }

  Http2Endpoint(Channel channel, ProxyLoop loop, boolean isServer, int streamWindowBytes) {
    this.channel = channel;
    this.loop = loop;
    flush = loop.new DeferredFlush(channel::flush);
    idleSinceNanos = loop.getCoarseNanos();
    connection = new DefaultHttp2Connection(isServer);
    // RFC 9113 deprecates the priority tree that Netty's default distributor maintains.
    connection
        .remote()
        .flowController(
            new DefaultHttp2RemoteFlowController(
                connection, new UniformStreamByteDistributor(connection)));
    streamKey = connection.newKey();
    Http2Settings settings =
        new Http2Settings()
            .maxConcurrentStreams(Limits.MAX_STREAMS_PER_CONNECTION)
            .maxHeaderListSize(Limits.MAX_HEADER_BYTES)
            .initialWindowSize(streamWindowBytes);
    handler =
        new Http2ConnectionHandlerBuilder()
            .connection(connection)
            .frameListener(this)
            .initialSettings(isServer ? settings : settings.pushEnabled(false))
            .validateHeaders(true)
            .decoderEnforceMaxRstFramesPerWindow(isServer ? MAX_RESETS_PER_SECOND : NO_LIMIT, 1)
            .encoderEnforceMaxRstFramesPerWindow(isServer ? MAX_RESETS_PER_SECOND : NO_LIMIT, 1)
            .decoderEnforceMaxConsecutiveEmptyDataFrames(
                isServer ? MAX_EMPTY_FRAME_COUNT : NO_LIMIT)
            .gracefulShutdownTimeoutMillis(0)
            .build();
    connection.addListener(this);
  }

  /** Adds the codec to the pipeline, with a connection window of {@code windowBytes}. */
  void addToPipeline(int windowBytes) {
    ClosingHandler.addHandlers(channel.pipeline(), new FrameJoiner(), handler);
    context = channel.pipeline().context(handler);
    enlargeWindow(connection.connectionStream(), windowBytes - Http2CodecUtil.DEFAULT_WINDOW_SIZE);
  }

  void enlargeWindow(Http2Stream stream, int addedBytes) {
    try {
      connection.local().flowController().incrementWindowSize(stream, addedBytes);
    } catch (Http2Exception failure) {
      handler.onError(getContext(), /* outbound= */ true, failure);
    }
    flush.request();
  }

  ChannelHandlerContext getContext() {
    return Objects.requireNonNull(context);
  }

  /** Returns for how long no stream has been open. */
  long getIdleNanos(long nowNanos) {
    return connection.numActiveStreams() > 0 ? 0 : nowNanos - idleSinceNanos;
  }

  /** Applies the idle timeout to the streams that have no exchange to do that. */
  void resetStalledStreams() {
    try {
      connection.forEachActiveStream(
          stream -> {
            EndpointStream<?> state = stream.getProperty(streamKey);
            if (state != null
                && state.listener == null
                && !state.hasSentWithin(loop.idleTimeoutNanos)) {
              state.abort();
            }
            return true;
          });
    } catch (Http2Exception failure) {
      handler.onError(getContext(), /* outbound= */ true, failure);
    }
  }

  void registerStream(Http2Stream stream, EndpointStream<?> state) {
    stream.setProperty(streamKey, state);
  }

  <S extends EndpointStream<?>> @Nullable S findStream(int streamId, Class<S> type) {
    Http2Stream stream = connection.stream(streamId);
    return stream == null ? null : type.cast(stream.getProperty(streamKey));
  }

  private void consumeBytes(@Nullable Http2Stream stream, int byteCount) {
    try {
      // Netty returns the bytes of a closed stream to the connection's window by itself.
      if (stream != null && connection.local().flowController().consumeBytes(stream, byteCount)) {
        flush.request();
      }
    } catch (Http2Exception failure) {
      handler.onError(getContext(), /* outbound= */ true, failure);
    }
  }

  /** Handles a head or trailers. An {@link IllegalArgumentException} resets the stream. */
  abstract void readHeaders(int streamId, Http2Headers headers, boolean isLast);

  @Override
  public void onHeadersRead(
      ChannelHandlerContext unused,
      int streamId,
      Http2Headers headers,
      int streamDependency,
      short weight,
      boolean isExclusive,
      int padding,
      boolean isLast)
      throws Http2Exception {
    try {
      readHeaders(streamId, headers, isLast);
    } catch (IllegalArgumentException | TooLongHttpHeaderException malformed) {
      throw Http2Exception.streamError(
          streamId, Http2Error.PROTOCOL_ERROR, malformed, "malformed headers");
    }
  }

  @Override
  public int onDataRead(
      ChannelHandlerContext unused, int streamId, ByteBuf data, int padding, boolean isLast) {
    int byteCount = data.readableBytes();
    EndpointStream<?> stream = findStream(streamId, EndpointStream.class);
    if (stream == null || stream.listener == null || (byteCount == 0 && !isLast)) {
      return byteCount + padding;
    }
    ByteBuf bytes = data.retainedSlice();
    stream.readContent(isLast ? new DefaultLastHttpContent(bytes) : new DefaultHttpContent(bytes));
    if (stream.isReading) {
      return byteCount + padding;
    }
    stream.unconsumedBytes += byteCount;
    return padding;
  }

  @Override
  public void onWindowUpdateRead(ChannelHandlerContext unused, int streamId, int addedBytes) {
    EndpointStream<?> stream = findStream(streamId, EndpointStream.class);
    if (stream != null) {
      stream.progressNanos = loop.getCoarseNanos();
    }
  }

  @Override
  public void onStreamClosed(Http2Stream stream) {
    idleSinceNanos = loop.getCoarseNanos();
    EndpointStream<?> state = stream.getProperty(streamKey);
    if (state != null) {
      state.unconsumedBytes = 0;
      state.onClosed();
    }
  }
}
