package dev.marisol.node.http;

import dev.marisol.runtime.netty.Sockets;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;

/**
 * The request path of {@link Http2ServerSession} on Netty's connection handler, for measurement. It
 * flushes once in each iteration, and has neither timeouts nor a memory bound.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class NettyHttp2ServerSession extends Http2FrameAdapter implements ServerConnection.Session {
  private final Executor loop;
  private final Channel channel;
  private final RequestDispatcher dispatcher;
  private final Map<Integer, Request> partialRequests = new HashMap<>();
  final Http2ConnectionHandler handler =
      new Http2ConnectionHandlerBuilder()
          .server(true)
          .initialSettings(
              new Http2Settings()
                  .maxConcurrentStreams(HttpLimits.MAX_CONCURRENT_STREAMS)
                  .maxHeaderListSize(HttpLimits.MAX_HEADER_BYTES))
          .frameListener(this)
          .build();
  private boolean isFlushScheduled;

  NettyHttp2ServerSession(Executor loop, Channel channel, RequestDispatcher dispatcher) {
    this.loop = loop;
    this.channel = channel;
    this.dispatcher = dispatcher;
  }

  @Override
  public long countBufferedBytes() {
    return 0;
  }

  @Override
  public void close() {
    Sockets.close(channel);
  }

  @Override
  public void onHeadersRead(
      ChannelHandlerContext context,
      int streamId,
      Http2Headers headers,
      int streamDependency,
      short weight,
      boolean exclusive,
      int padding,
      boolean endOfStream) {
    Request request =
        new Request(
            headers.method().toString(),
            headers.path().toString(),
            headers.get(RequestCodec.TIMEOUT_HEADER),
            headers.get(RequestCodec.SENT_HEADER),
            headers.get(RequestCodec.RETRY_HEADER),
            Request.NO_BODY);
    continueRequest(context, streamId, request, endOfStream);
  }

  @Override
  public int onDataRead(
      ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean endOfStream) {
    Request request = partialRequests.remove(streamId);
    if (request != null) {
      try {
        byte[] body =
            HttpLimits.appendChunk(request.body(), data, HttpLimits.MAX_REQUEST_BODY_BYTES);
        continueRequest(context, streamId, request.withBody(body), endOfStream);
      } catch (ProblemException exception) {
        sendResponse(context, streamId, exception.getResponse());
      }
    }
    return data.readableBytes() + padding;
  }

  private void continueRequest(
      ChannelHandlerContext context, int streamId, Request request, boolean endOfStream) {
    if (endOfStream) {
      dispatcher.dispatch(request, response -> sendResponse(context, streamId, response));
    } else {
      partialRequests.put(streamId, request);
    }
  }

  private void sendResponse(ChannelHandlerContext context, int streamId, Response response) {
    if (handler.connection().stream(streamId) == null) {
      return;
    }
    handler
        .encoder()
        .writeHeaders(
            context,
            streamId,
            Http2ServerSession.createHeaders(response),
            0,
            false,
            context.newPromise());
    handler
        .encoder()
        .writeData(
            context,
            streamId,
            Unpooled.wrappedBuffer(response.body()),
            0,
            true,
            context.newPromise());
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      loop.execute(
          () -> {
            isFlushScheduled = false;
            handler.flush(context);
          });
    }
  }
}
