package dev.marisol.node.http;

import dev.marisol.controls.Timer;
import dev.marisol.node.http.Http1Client.ResponseHandler;
import dev.marisol.runtime.netty.NettyEventLoop;
import dev.marisol.runtime.netty.Sockets;
import dev.marisol.runtime.netty.WriteBatcher;
import dev.marisol.runtime.rpc.CallFailure;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.ByteArrayOutputStream;
import java.net.SocketAddress;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One connection of an {@link Http1Client}. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class Http1ClientSession extends SimpleChannelInboundHandler<HttpObject> {
  private static final HttpDecoderConfig DECODER_CONFIG =
      new HttpDecoderConfig().setMaxHeaderSize(HttpLimits.MAX_RESPONSE_HEADER_BYTES);

  private final NettyEventLoop loop;
  private final int maxBodyBytes;
  private final Consumer<Http1ClientSession> onIdle;
  private @Nullable Channel channel;
  private @Nullable Exchange exchange;
  private boolean isEstablished;

  /** A request, and the part of its response that has arrived. */
  private static final class Exchange {
    final FullHttpRequest request;
    final ResponseHandler handler;
    final Timer timer;
    int statusCode;
    boolean keepAlive;
    final ByteArrayOutputStream body = new ByteArrayOutputStream(0);

    Exchange(FullHttpRequest request, ResponseHandler handler, Timer timer) {
      this.request = request;
      this.handler = handler;
      this.timer = timer;
    }
  }

  /** {@code onIdle} is called whenever the connection can take another request. */
  Http1ClientSession(NettyEventLoop loop, int maxBodyBytes, Consumer<Http1ClientSession> onIdle) {
    this.loop = loop;
    this.maxBodyBytes = maxBodyBytes;
    this.onIdle = onIdle;
  }

  void connect(
      SocketAddress address,
      @Nullable SocketAddress localAddress,
      Consumer<Channel> tlsInitializer) {
    channel =
        Sockets.connect(
            loop,
            address,
            localAddress,
            socket -> {
              WriteBatcher.install(loop, socket, HttpLimits.MAX_BUFFERED_BYTES);
              Sockets.shortenFinTimeout(socket);
              if (localAddress == null) {
                Sockets.useAllLocalPorts(socket);
              }
              tlsInitializer.accept(socket);
              socket.pipeline().addLast(new HttpClientCodec(DECODER_CONFIG, false, false), this);
            },
            cause -> failExchange(classifyClose(cause)));
  }

  void sendRequest(FullHttpRequest request, long timeoutNanos, ResponseHandler handler) {
    Timer timer = loop.schedule(timeoutNanos, () -> failExchange(CallFailure.TIMEOUT));
    exchange = new Exchange(request, handler, timer);
    if (isEstablished) {
      writeRequest();
    }
  }

  boolean isOpen() {
    return channel != null && channel.isOpen();
  }

  void close() {
    if (channel != null) {
      Sockets.close(channel);
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (context.pipeline().get(SslHandler.class) == null) {
      markEstablished(context.channel());
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
      markEstablished(context.channel());
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    Sockets.closeOnException(loop, context.channel(), cause);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    Exchange current = exchange;
    if (current == null || message.decoderResult().isFailure()) {
      failExchange(CallFailure.CONNECTION_LOST);
      return;
    }
    if (message instanceof HttpResponse head) {
      loop.recordInput();
      current.statusCode = head.status().code();
      current.keepAlive = HttpUtil.isKeepAlive(head) && HttpUtil.isKeepAlive(current.request);
      current.handler.onHeaders(head.headers());
    }
    if (message instanceof HttpContent chunk) {
      appendChunk(current, chunk.content());
    }
    if (message instanceof LastHttpContent
        && !HttpStatusClass.INFORMATIONAL.contains(current.statusCode)) {
      completeExchange(current);
    }
  }

  private void markEstablished(Channel socket) {
    channel = socket;
    isEstablished = true;
    writeRequest();
  }

  private void writeRequest() {
    if (channel != null && exchange != null) {
      channel.writeAndFlush(exchange.request);
    }
  }

  private void appendChunk(Exchange current, ByteBuf chunk) {
    int length = Math.min(chunk.readableBytes(), maxBodyBytes - current.body.size());
    if (length > 0) {
      current.body.writeBytes(ByteBufUtil.getBytes(chunk, chunk.readerIndex(), length));
    }
  }

  /** Releases the connection in a task, so that surplus input cannot answer the next request. */
  private void completeExchange(Exchange completed) {
    exchange = null;
    completed.timer.cancel();
    loop.execute(
        () -> {
          if (completed.keepAlive) {
            onIdle.accept(this);
          } else {
            close();
          }
          completed.handler.onResponse(completed.statusCode, completed.body.toByteArray());
        });
  }

  private void failExchange(CallFailure failure) {
    Exchange failed = exchange;
    exchange = null;
    close();
    if (failed != null) {
      failed.timer.cancel();
      loop.execute(() -> failed.handler.onFailure(failure));
    }
  }

  private CallFailure classifyClose(Sockets.CloseCause cause) {
    if (cause == Sockets.CloseCause.NO_LOCAL_SOCKET) {
      return CallFailure.NO_LOCAL_SOCKET;
    }
    return isEstablished ? CallFailure.CONNECTION_LOST : CallFailure.NOT_SENT;
  }
}
