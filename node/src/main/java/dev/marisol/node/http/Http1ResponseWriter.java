package dev.marisol.node.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import org.jspecify.annotations.Nullable;

/** Encodes HTTP/1.1 responses, reusing the previous one's head. Confined to one thread. */
final class Http1ResponseWriter {
  private static final byte[] KEEP_ALIVE =
      "\r\nconnection: keep-alive\r\n\r\n".getBytes(ISO_8859_1);
  private static final byte[] CLOSE = "\r\nconnection: close\r\n\r\n".getBytes(ISO_8859_1);

  private @Nullable Response previous;

  /** The head of {@code previous}, up to the value of its {@code Content-Length}. */
  private byte[] headPrefix = {};

  /** Appends all of {@code response} but its body to {@code output}. */
  void writeHead(ByteBuf output, Response response, boolean keepAlive) {
    if (previous == null
        || !previous.status().equals(response.status())
        || !previous.headers().equals(response.headers())) {
      previous = response;
      headPrefix = encodeHeadPrefix(response);
    }
    output.writeBytes(headPrefix);
    ByteBufUtil.writeAscii(output, Integer.toString(response.body().length));
    output.writeBytes(keepAlive ? KEEP_ALIVE : CLOSE);
  }

  private static byte[] encodeHeadPrefix(Response response) {
    StringBuilder text = new StringBuilder("HTTP/1.1 ").append(response.status()).append("\r\n");
    response
        .headers()
        .forEach((name, value) -> text.append(name).append(": ").append(value).append("\r\n"));
    return text.append("content-length: ").toString().getBytes(ISO_8859_1);
  }
}
