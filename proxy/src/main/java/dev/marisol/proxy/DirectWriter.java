package dev.marisol.proxy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Writes a small, complete HTTP/1.1 message straight to its socket, from buffers that all
 * connections of an event loop share. Netty's encoder, allocator and output queue would each add
 * cache misses; see journal/proxy-speed.md.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes its channel.
final class DirectWriter {
  private static final int MAX_MESSAGE_BYTES = 16 << 10;

  /** Bounds the start line, apart from its method and target or its reason phrase. */
  private static final int START_LINE_OVERHEAD = 32;

  private final byte[] bytes = new byte[MAX_MESSAGE_BYTES];
  private final ByteBuffer directBytes = ByteBuffer.allocateDirect(MAX_MESSAGE_BYTES);

  /**
   * Writes the message as it is, unless it is too large or earlier output is still queued.
   *
   * @param socket a channel without TLS
   * @return whether it was written. The caller still owns {@code body}
   */
  boolean tryWrite(UnixChannel socket, HttpMessage head, ByteBuf body) {
    ChannelOutboundBuffer queue = socket.unsafe().outboundBuffer();
    if (queue == null
        || queue.totalPendingWriteBytes() > 0
        || !(head.headers() instanceof HeaderList headers)
        || countStartLineBytes(head) + headers.countLineBytes() + body.readableBytes()
            > MAX_MESSAGE_BYTES) {
      return false;
    }
    int length = append("\r\n", headers.encodeLines(bytes, appendStartLine(head)));
    body.getBytes(body.readerIndex(), bytes, length, body.readableBytes());
    length += body.readableBytes();
    int writtenCount = writeBytes(socket, length);
    if (writtenCount < length) {
      socket
          .pipeline()
          .firstContext()
          .writeAndFlush(
              Unpooled.copiedBuffer(bytes, writtenCount, length - writtenCount),
              socket.voidPromise());
    }
    return true;
  }

  /** Returns the number of bytes written. After an error, Netty's own write reports it. */
  private int writeBytes(UnixChannel socket, int length) {
    directBytes.put(0, bytes, 0, length);
    try {
      return socket.fd().write(directBytes, 0, length);
    } catch (IOException failure) {
      return 0;
    }
  }

  private static int countStartLineBytes(HttpMessage head) {
    return START_LINE_OVERHEAD
        + (head instanceof HttpRequest request
            ? request.method().name().length() + request.uri().length()
            : ((HttpResponse) head).status().reasonPhrase().length());
  }

  private int appendStartLine(HttpMessage head) {
    if (head instanceof HttpRequest request) {
      int offset = append(" ", append(request.method().asciiName(), 0));
      return append(" HTTP/1.1\r\n", append(request.uri(), offset));
    }
    HttpResponse response = (HttpResponse) head;
    int offset = append(" ", append(response.status().codeAsText(), append("HTTP/1.1 ", 0)));
    return append("\r\n", append(response.status().reasonPhrase(), offset));
  }

  private int append(CharSequence text, int offset) {
    return HeaderList.copyBytes(text, bytes, offset);
  }
}
