package dev.marisol.proxy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpMessage;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpObjectEncoder;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestEncoder;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Writes the messages of one HTTP/1.1 connection with Netty's encoder. It holds a head until the
 * first content or the end of the loop's iteration, so that a small message is one buffer and one
 * system call.
 *
 * @param <H> the type of the heads
 */
final class Http1Writer<H extends HttpMessage> {
  /** Up to this size, copying a body behind its head costs less than a gathering write. */
  private static final int MAX_COPIED_BYTES = 2048;

  private static final byte[] REQUEST_LINE_END = " HTTP/1.1\r\n".getBytes(ISO_8859_1);

  /** Every response of the proxy begins with these bytes. */
  private static final byte[] STATUS_LINE_PREFIX = "HTTP/1.1 ".getBytes(ISO_8859_1);

  final HttpObjectEncoder<H> encoder;
  private final BiFunction<H, LastHttpContent, FullHttpMessage> joiner;
  private final ProxyLoop.DeferredFlush flush;
  private @Nullable ChannelHandlerContext context;
  private @Nullable H heldHead;
  private int copiedBytes;
  private int contentCount;

  /** The bytes of {@link #STATUS_LINE_PREFIX} that were sent ahead of the next head. */
  private int sentPrefixLength;

  private Http1Writer(
      ProxyLoop loop,
      Function<Http1Writer<H>, HttpObjectEncoder<H>> encoderFactory,
      BiFunction<H, LastHttpContent, FullHttpMessage> joiner) {
    this.joiner = joiner;
    flush = loop.new DeferredFlush(this::flushNow);
    encoder = encoderFactory.apply(this);
  }

  static Http1Writer<HttpRequest> forRequests(ProxyLoop loop) {
    return new Http1Writer<>(
        loop,
        writer ->
            new HttpRequestEncoder() {
              /** The stock method would write each byte of the target above 127 as UTF-8. */
              @Override
              protected void encodeInitialLine(ByteBuf buffer, HttpRequest head) {
                ByteBufUtil.copy(head.method().asciiName(), buffer);
                buffer
                    .writeByte(' ')
                    .writeBytes(head.uri().getBytes(ISO_8859_1))
                    .writeBytes(REQUEST_LINE_END);
              }

              @Override
              protected void encodeHeaders(HttpHeaders headers, ByteBuf buffer) {
                writer.encodeHeaders(headers, buffer);
              }
            },
        (head, last) ->
            new DefaultFullHttpRequest(
                head.protocolVersion(),
                head.method(),
                head.uri(),
                last.content(),
                head.headers(),
                last.trailingHeaders(),
                /* validateRequestLine= */ false));
  }

  static Http1Writer<HttpResponse> forResponses(ProxyLoop loop, BooleanSupplier isHeadRequest) {
    return new Http1Writer<>(
        loop,
        writer ->
            new HttpResponseEncoder() {
              @Override
              protected void encodeInitialLine(ByteBuf buffer, HttpResponse head) throws Exception {
                super.encodeInitialLine(buffer, head);
                buffer.skipBytes(writer.sentPrefixLength);
                writer.sentPrefixLength = 0;
              }

              @Override
              protected boolean isContentAlwaysEmpty(HttpResponse head) {
                return isHeadRequest.getAsBoolean() || super.isContentAlwaysEmpty(head);
              }

              @Override
              protected void encodeHeaders(HttpHeaders headers, ByteBuf buffer) {
                writer.encodeHeaders(headers, buffer);
              }
            },
        (head, last) ->
            new DefaultFullHttpResponse(
                head.protocolVersion(),
                head.status(),
                last.content(),
                head.headers(),
                last.trailingHeaders()));
  }

  /** Must be called once the pipeline has the {@link #encoder}. */
  void attachTo(ChannelPipeline pipeline) {
    context = pipeline.context(encoder);
  }

  /** The encoder appends a body to the head's buffer if that has room for it. */
  private void encodeHeaders(HttpHeaders headers, ByteBuf buffer) {
    byte[] lines =
        (headers instanceof HeaderList list ? list : HeaderList.copyOf(headers)).encodeLines();
    buffer.ensureWritable(lines.length + "\r\n".length() + copiedBytes).writeBytes(lines);
    copiedBytes = 0;
  }

  void writeHead(H head) {
    heldHead = head;
    flush.request();
  }

  /** Returns the number of calls of {@link #writeContent}, which may have overflowed. */
  int getContentCount() {
    return contentCount;
  }

  void writeContent(HttpContent content) {
    contentCount++;
    H head = heldHead;
    if (head != null && content instanceof LastHttpContent last) {
      heldHead = null;
      int length = content.content().readableBytes();
      copiedBytes = length <= MAX_COPIED_BYTES ? length : 0;
      encodePart(joiner.apply(head, last));
    } else {
      encodeHeldHead();
      encodePart(content);
    }
    flush.request();
  }

  /**
   * Sends one more byte of the next response's status line, which must not be known yet. Returns
   * false if the bytes that all responses have in common are used up.
   */
  boolean trySendPrefixByte() {
    if (sentPrefixLength == STATUS_LINE_PREFIX.length) {
      return false;
    }
    ChannelHandlerContext encoderContext = Objects.requireNonNull(context);
    var unused =
        encoderContext.writeAndFlush(
            Unpooled.wrappedBuffer(STATUS_LINE_PREFIX, sentPrefixLength++, 1),
            encoderContext.voidPromise());
    return true;
  }

  /** Flushes, and returns a future that completes once the socket has taken all earlier writes. */
  ChannelFuture awaitWrites() {
    encodeHeldHead();
    return Objects.requireNonNull(context).writeAndFlush(Unpooled.EMPTY_BUFFER);
  }

  void flushNow() {
    encodeHeldHead();
    Objects.requireNonNull(context).flush();
  }

  private void encodeHeldHead() {
    H head = heldHead;
    if (head != null) {
      heldHead = null;
      encodePart(head);
    }
  }

  /** Calls the encoder directly, since each handler that a write passes is a cache miss. */
  private void encodePart(HttpObject part) {
    ChannelHandlerContext encoderContext = Objects.requireNonNull(context);
    try {
      encoder.write(encoderContext, part, encoderContext.voidPromise());
    } catch (Exception failure) {
      encoderContext.fireExceptionCaught(failure);
    }
  }
}
