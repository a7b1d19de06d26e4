package dev.marisol.proxy;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.ReferenceCountUtil;
import java.util.Objects;

/** An HTTP/2 connection from a client. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed operation closes its channel or stream.
final class Http2ClientConnection extends Http2Endpoint {
  /** Each stream begins with this window, which bounds what a stalled upload holds here. */
  private static final int INITIAL_WINDOW_BYTES = Http2CodecUtil.DEFAULT_WINDOW_SIZE;

  /** This many large uploads at a time get {@link Limits#STREAM_WINDOW_BYTES}, for throughput. */
  private static final int MAX_LARGE_WINDOW_COUNT = 16;

  /**
   * Netty renews a window once half of it is consumed. This one is over twice the sum of all
   * streams' windows, so stalled streams can never use it up.
   */
  private static final int CONNECTION_WINDOW_BYTES =
      2 * Limits.MAX_STREAMS_PER_CONNECTION * Limits.STREAM_WINDOW_BYTES;

  /** curl 7.88 discards a response if it reads the stream's reset at the same time. */
  private static final long RESET_DELAY_NANOS = SECONDS.toNanos(1);

  /** The time for requests that crossed the first GOAWAY to arrive. */
  private static final long GOAWAY_DELAY_NANOS = SECONDS.toNanos(1);

  private final RequestRewriter rewriter;
  private int largeWindowCount;
  private boolean isDraining;
  private boolean isOutputClosed;
  private long drainStartNanos;

  private final class RequestStream extends EndpointStream<RequestHandler> implements ClientStream {
    private long receivedBytes;
    private boolean hasLargeWindow;
    private boolean isRequestComplete;
    private boolean isEndDeferred;

    RequestStream(int id, boolean isRequestComplete) {
      super(id);
      this.isRequestComplete = isRequestComplete;
    }

    @Override
    void readContent(HttpContent content) {
      isRequestComplete = content instanceof LastHttpContent;
      receivedBytes += content.content().readableBytes();
      if (receivedBytes > INITIAL_WINDOW_BYTES / 2
          && !hasLargeWindow
          && largeWindowCount < MAX_LARGE_WINDOW_COUNT) {
        hasLargeWindow = true;
        largeWindowCount++;
        enlargeWindow(connection.stream(id), Limits.STREAM_WINDOW_BYTES - INITIAL_WINDOW_BYTES);
      }
      Objects.requireNonNull(getListener()).onContent(content);
    }

    @Override
    public void writeHead(HttpResponse head, boolean isLast) {
      boolean endsExchange = isLast && !isEndDeferred;
      if (endsExchange) {
        detachListener();
      }
      writeHeaders(Http2Messages.writeResponse(head), isLast);
      if (endsExchange) {
        endExchange();
      }
    }

    @Override
    public void writeContent(HttpContent content) {
      boolean endsExchange = content instanceof LastHttpContent && !isEndDeferred;
      if (endsExchange) {
        detachListener();
      }
      super.writeContent(content);
      if (endsExchange) {
        endExchange();
      }
    }

    @Override
    public void deferEnd() {
      isEndDeferred = true;
    }

    /** Once the response is sent, asks the client to stop sending (RFC 9113, section 8.1). */
    @Override
    public void endExchange() {
      detachListener();
      if (!isRequestComplete) {
        Objects.requireNonNull(getLastWrite()).addListener(written -> scheduleReset());
      }
    }

    private void scheduleReset() {
      boolean hasFreeStreams =
          connection.numActiveStreams() < Limits.MAX_STREAMS_PER_CONNECTION / 2;
      loop.eventLoop.schedule(
          () -> sendReset(Http2Error.NO_ERROR),
          hasFreeStreams ? RESET_DELAY_NANOS : 0,
          NANOSECONDS);
    }

    @Override
    void onClosed() {
      largeWindowCount -= hasLargeWindow ? 1 : 0;
      super.onClosed();
    }
  }

  private Http2ClientConnection(Channel channel, ProxyLoop loop) {
    super(channel, loop, /* isServer= */ true, INITIAL_WINDOW_BYTES);
    rewriter = new RequestRewriter(channel, loop.controls.settings);
  }

  static void install(Channel channel, ProxyLoop loop) {
    Http2ClientConnection endpoint = new Http2ClientConnection(channel, loop);
    endpoint.addToPipeline(CONNECTION_WINDOW_BYTES);
    LoopMember member = LoopMember.of(endpoint::checkTimeouts);
    loop.addMember(member);
    channel.closeFuture().addListener(closed -> loop.removeMember(member));
  }

  @Override
  void readHeaders(int streamId, Http2Headers headers, boolean isLast) {
    RequestStream known = findStream(streamId, RequestStream.class);
    if (known != null) {
      if (known.getListener() != null) {
        known.readContent(Http2Messages.readTrailers(headers));
      }
      return;
    }
    RequestStream stream = new RequestStream(streamId, isLast);
    registerStream(connection.stream(streamId), stream);
    HttpRequest head = Http2Messages.readRequest(headers);
    Problem problem = rewriter.findProblem(head);
    if (problem != null) {
      loop.controls.metrics.malformedRequests.inc();
      problem.writeTo(stream, head.method().equals(HttpMethod.HEAD));
      return;
    }
    RequestHandler requestHandler =
        loop.createHandler(
            stream,
            rewriter.rewriteRequest(
                head,
                /* hasBody= */ !isLast,
                /* isFurtherStream= */ connection.numActiveStreams() > 1));
    stream.attachListener(requestHandler);
    requestHandler.start();
  }

  /** A drain sends two GOAWAY frames, as RFC 9113 recommends in section 6.8. */
  private void checkTimeouts(long nowNanos) {
    resetStalledStreams();
    if (getIdleNanos(nowNanos) >= Limits.CLIENT_IDLE_NANOS) {
      if (!Transport.hasSentWithin(channel, Limits.CLIENT_IDLE_NANOS - GOAWAY_DELAY_NANOS)) {
        channel.close();
      } else if (!isOutputClosed) {
        closeOutput(); // The client may still be reading a response from the kernel's buffer.
      }
    } else if (loop.isDraining() && !isDraining) {
      isDraining = true;
      drainStartNanos = nowNanos;
      sendGoAway(Integer.MAX_VALUE);
    } else if (isDraining
        && !isOutputClosed
        && nowNanos - drainStartNanos >= GOAWAY_DELAY_NANOS
        && connection.numActiveStreams() == 0) {
      closeOutput();
    }
  }

  /**
   * Leaves the close to the client. It sends WINDOW_UPDATE frames while it reads, which a closed
   * socket would answer with a reset, discarding the responses that the kernel still holds.
   */
  private void closeOutput() {
    isOutputClosed = true;
    // A reply to a later frame could not be written, and that failure would close the channel.
    channel.pipeline().addFirst(new InputDiscarder());
    sendGoAway(connection.remote().lastStreamCreated())
        .addListener(written -> ((DuplexChannel) channel).shutdownOutput());
  }

  private ChannelFuture sendGoAway(int lastStreamId) {
    ChannelFuture written =
        handler.goAway(
            getContext(),
            lastStreamId,
            Http2Error.NO_ERROR.code(),
            Unpooled.EMPTY_BUFFER,
            channel.newPromise());
    channel.flush();
    return written;
  }

  private static final class InputDiscarder extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ReferenceCountUtil.release(message);
    }
  }
}
