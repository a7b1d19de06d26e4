package dev.marisol.proxy;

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
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.ReferenceCountUtil;
import java.util.Objects;

/** An HTTP/2 connection from a client. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed operation closes its channel or stream.
final class Http2ClientConnection extends Http2Endpoint {
  /** Bounds the request bodies that one connection can make the proxy hold. */
  private static final int CONNECTION_WINDOW_BYTES = 16 * Limits.STREAM_WINDOW_BYTES;

  /** The time for requests that crossed the first GOAWAY to arrive. */
  private static final long GOAWAY_DELAY_NANOS = SECONDS.toNanos(1);

  private final RequestRewriter rewriter;
  private boolean isDraining;
  private boolean isOutputClosed;
  private long drainStartNanos;

  private final class RequestStream extends EndpointStream<RequestHandler> implements ClientStream {
    RequestStream(int id) {
      super(id);
    }

    @Override
    void readContent(HttpContent content) {
      Objects.requireNonNull(getListener()).onContent(content);
    }

    @Override
    public void writeHead(HttpResponse head, boolean isLast) {
      if (isLast) {
        detachListener();
      }
      writeHeaders(Http2Messages.writeResponse(head), isLast);
    }

    @Override
    public void writeContent(HttpContent content) {
      if (content instanceof LastHttpContent) {
        detachListener();
      }
      super.writeContent(content);
    }
  }

  private Http2ClientConnection(Channel channel, ProxyLoop loop) {
    super(channel, loop, /* isServer= */ true);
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
    RequestStream stream = new RequestStream(streamId);
    registerStream(connection.stream(streamId), stream);
    HttpRequest head = Http2Messages.readRequest(headers);
    Problem problem = rewriter.findProblem(head);
    if (problem != null) {
      loop.controls.metrics.malformedRequests.inc();
      problem.writeTo(stream, head.method().equals(HttpMethod.HEAD));
      return;
    }
    RequestHandler requestHandler =
        loop.createHandler(stream, rewriter.rewriteRequest(head, /* hasBody= */ !isLast));
    stream.attachListener(requestHandler);
    requestHandler.start();
  }

  /** A drain sends two GOAWAY frames, as RFC 9113 recommends in section 6.8. */
  private void checkTimeouts(long nowNanos) {
    if (getIdleNanos(nowNanos) >= Limits.CLIENT_IDLE_NANOS) {
      channel.close();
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
