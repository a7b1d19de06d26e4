package dev.marisol.testbed.load;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.Timer;
import dev.marisol.node.http.Http1Client;
import dev.marisol.node.http.TlsClient;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.netty.NettyEventLoop;
import dev.marisol.runtime.netty.Sockets;
import dev.marisol.runtime.netty.WriteBatcher;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.Caller;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.testbed.scenario.ServiceSpec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http2.DefaultHttp2DataFrame;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.EmptyHttp2Headers;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2DataFrame;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2FrameCodec;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2ResetFrame;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2StreamChannel;
import io.netty.handler.codec.http2.Http2StreamChannelBootstrap;
import io.netty.handler.codec.http2.Http2StreamFrame;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.AttributeKey;
import java.io.ByteArrayOutputStream;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Calls a user's service over HTTP/2: with prior knowledge for http, and with ALPN for https.
 * Riders are separate apps, so a connection carries one request at a time, and a failure closes it.
 * On a shared connection, its stream limit and its TCP backoff would hold back all riders.
 *
 * <p>A request that the server has declared unprocessed, by GOAWAY or REFUSED_STREAM, is sent again
 * on a new connection within the same call (RFC 9113, section 8.7).
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the stream.
final class ServiceHttp2Client implements Caller {

  private static final long MAX_IDLE_NANOS = Duration.ofSeconds(4).toNanos();

  /** A server may decline every connection, and must then not get new ones without end. */
  private static final int MAX_RESEND_COUNT = 3;

  /** Unlike the pipeline, an attribute outlasts the connection's close. */
  private static final AttributeKey<Http2Connection> STATE_KEY =
      AttributeKey.valueOf(ServiceHttp2Client.class, "state");

  private record IdleConnection(Channel channel, long sinceNanos) {}

  private final NettyEventLoop loop;
  private final URI url;
  private final InetSocketAddress address;
  private final int maxBodyBytes;
  private final @Nullable TlsClient tls;

  /** The most recently used is first. */
  private final Deque<IdleConnection> idleConnections = new ArrayDeque<>();

  ServiceHttp2Client(NettyEventLoop loop, URI url, InetSocketAddress address, int maxBodyBytes) {
    this.maxBodyBytes = maxBodyBytes;
    this.loop = loop;
    this.url = url;
    this.address = address;
    tls = ServiceSpec.usesTls(url) ? new TlsClient(address, ApplicationProtocolNames.HTTP_2) : null;
  }

  @Override
  public void call(
      Message request, RequestContext context, long timeoutNanos, ReplyHandler handler) {
    Exchange exchange =
        new Exchange((ServiceRequest) request, loop.nanoTime() + timeoutNanos, 0, handler);
    Channel idle = takeIdleConnection();
    exchange.connection = idle == null ? openConnection(exchange) : idle;
    if (idle != null) {
      exchange.openStream(idle);
    }
  }

  private @Nullable Channel takeIdleConnection() {
    while (!idleConnections.isEmpty()
        && loop.nanoTime() - idleConnections.getLast().sinceNanos() > MAX_IDLE_NANOS) {
      Sockets.close(idleConnections.removeLast().channel());
    }
    while (!idleConnections.isEmpty()) {
      Channel channel = idleConnections.pop().channel();
      if (channel.isActive() && !channel.attr(STATE_KEY).get().goAwayReceived()) {
        return channel;
      }
      Sockets.close(channel);
    }
    return null;
  }

  private Channel openConnection(Exchange firstExchange) {
    Http2FrameCodec codec =
        Http2FrameCodecBuilder.forClient()
            .initialSettings(
                new Http2Settings()
                    .pushEnabled(false)
                    .maxHeaderListSize(Http1Client.MAX_RESPONSE_HEADER_BYTES))
            .gracefulShutdownTimeoutMillis(0)
            .build();
    ChannelInboundHandlerAdapter lifecycle =
        new ChannelInboundHandlerAdapter() {
          @Override
          public void channelActive(ChannelHandlerContext context) {
            if (tls == null) {
              loop.execute(() -> firstExchange.openStream(context.channel()));
            }
          }

          @Override
          public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
              String protocol = context.pipeline().get(SslHandler.class).applicationProtocol();
              if (ApplicationProtocolNames.HTTP_2.equals(protocol)) {
                loop.execute(() -> firstExchange.openStream(context.channel()));
              } else {
                Sockets.close(context.channel());
              }
            }
          }

          @Override
          public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            Sockets.closeOnException(loop, context.channel(), cause);
          }
        };
    return Sockets.connect(
        loop,
        address,
        channel -> {
          channel.attr(STATE_KEY).set(codec.connection());
          WriteBatcher.install(loop, channel, Long.MAX_VALUE);
          Sockets.shortenFinTimeout(channel);
          Sockets.useAllLocalPorts(channel);
          if (tls != null) {
            tls.addHandler(channel);
          }
          channel
              .pipeline()
              .addLast(
                  codec, new Http2MultiplexHandler(new ChannelInboundHandlerAdapter()), lifecycle);
        },
        cause ->
            firstExchange.failExchange(
                cause == Sockets.CloseCause.NO_LOCAL_SOCKET
                    ? CallFailure.NO_LOCAL_SOCKET
                    : firstExchange.stream == null
                        ? CallFailure.NOT_SENT
                        : CallFailure.CONNECTION_LOST));
  }

  private final class Exchange extends SimpleChannelInboundHandler<Http2StreamFrame> {
    private final ServiceRequest request;
    private final long endNanos;
    private final int resendCount;
    private final ReplyHandler handler;
    private final Timer timer;
    private final ByteArrayOutputStream responseBody = new ByteArrayOutputStream(0);
    private @Nullable Channel connection;
    private @Nullable Http2StreamChannel stream;
    private Http2Headers responseHeaders = EmptyHttp2Headers.INSTANCE;
    private int statusCode;
    private boolean isFinished;
    private boolean isRefused;

    Exchange(ServiceRequest request, long endNanos, int resendCount, ReplyHandler handler) {
      this.request = request;
      this.endNanos = endNanos;
      this.resendCount = resendCount;
      this.handler = handler;
      timer =
          loop.schedule(
              Math.max(0, endNanos - loop.nanoTime()), () -> failExchange(CallFailure.TIMEOUT));
    }

    void openStream(Channel channel) {
      var opening = new Http2StreamChannelBootstrap(channel).handler(this).open();
      opening.addListener(
          result -> {
            stream = opening.getNow();
            if (stream == null || isFinished) {
              failExchange(CallFailure.NOT_SENT);
            } else {
              stream.closeFuture().addListener(closed -> failExchange(CallFailure.CONNECTION_LOST));
              writeRequest(stream);
            }
          });
    }

    private void writeRequest(Channel channel) {
      Http2Headers headers =
          new DefaultHttp2Headers()
              .method(request.method())
              .scheme(url.getScheme())
              .authority(request.headers().getOrDefault("host", url.getRawAuthority()))
              .path(request.getTarget(url));
      request.headers().forEach(headers::set);
      byte[] body = request.body().getBytes(StandardCharsets.UTF_8);
      channel.write(new DefaultHttp2HeadersFrame(headers, body.length == 0));
      if (body.length > 0) {
        channel.write(new DefaultHttp2DataFrame(Unpooled.wrappedBuffer(body), true));
      }
      channel.flush();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Http2StreamFrame frame) {
      boolean isLast = false;
      if (frame instanceof Http2DataFrame data) {
        ByteBuf chunk = data.content();
        int length = Math.min(chunk.readableBytes(), maxBodyBytes - responseBody.size());
        responseBody.writeBytes(ByteBufUtil.getBytes(chunk, chunk.readerIndex(), length));
        isLast = data.isEndStream();
      } else if (frame instanceof Http2HeadersFrame head) {
        loop.recordInput();
        // Trailers have no status.
        if (head.headers().status() != null) {
          responseHeaders = head.headers();
          statusCode = responseHeaders.getInt(Http2Headers.PseudoHeaderName.STATUS.value(), 0);
        }
        isLast = head.isEndStream();
      }
      if (isLast && statusCode >= HttpURLConnection.HTTP_OK) {
        if (connection != null) {
          idleConnections.push(new IdleConnection(connection, loop.nanoTime()));
          connection = null;
        }
        finishExchange(
            () ->
                handler.onReply(
                    request.judgeResponse(
                        url, statusCode, this::listHeaderValues, responseBody.toByteArray())));
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      failExchange(CallFailure.CONNECTION_LOST);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      isRefused |=
          event instanceof Http2ResetFrame reset
              && reset.errorCode() == Http2Error.REFUSED_STREAM.code();
      context.fireUserEventTriggered(event);
    }

    private List<String> listHeaderValues(String name) {
      return responseHeaders.getAll(name).stream().map(CharSequence::toString).toList();
    }

    void failExchange(CallFailure failure) {
      boolean isResent =
          failure != CallFailure.TIMEOUT && resendCount < MAX_RESEND_COUNT && isUnprocessed();
      finishExchange(isResent ? this::resendRequest : () -> handler.onFailure(failure));
    }

    private boolean isUnprocessed() {
      Http2Connection state = connection == null ? null : connection.attr(STATE_KEY).get();
      if (state == null || !state.goAwayReceived()) {
        return isRefused;
      }
      // The id is negative until the request's headers have been written.
      int streamId = stream == null ? -1 : stream.stream().id();
      return isRefused || streamId < 0 || streamId > state.local().lastStreamKnownByPeer();
    }

    /** The idle connections may be about to get a GOAWAY as well. */
    private void resendRequest() {
      Exchange next = new Exchange(request, endNanos, resendCount + 1, handler);
      next.connection = openConnection(next);
    }

    private void finishExchange(Runnable notification) {
      if (!isFinished) {
        isFinished = true;
        timer.cancel();
        loop.execute(notification);
      }
      if (stream != null) {
        Sockets.close(stream);
      }
      Channel failedConnection = connection;
      connection = null;
      if (failedConnection != null) {
        Sockets.close(failedConnection);
      }
    }
  }
}
