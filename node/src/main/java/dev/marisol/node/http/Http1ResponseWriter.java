package dev.marisol.node.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Encodes HTTP/1.1 responses, reusing the heads of earlier ones. Confined to one thread. */
final class Http1ResponseWriter {
  private static final byte[] KEEP_ALIVE =
      "\r\nconnection: keep-alive\r\n\r\n".getBytes(ISO_8859_1);
  private static final byte[] CLOSE = "\r\nconnection: close\r\n\r\n".getBytes(ISO_8859_1);

  private static final int MAX_CACHED_HEADS = 8;
  private static final int MAX_LENGTH_DIGITS = 10;

  /**
   * The head of all responses with the status and headers of {@code example}.
   *
   * @param prefixLength of {@code bytes}, up to the value of {@code Content-Length}. The rest is
   *     room for that value and the last header
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record CachedHead(Response example, byte[] bytes, int prefixLength) {}

  private final List<CachedHead> heads = new ArrayList<>();

  /** Appends all of {@code response} but its body to {@code output}. */
  void writeHead(ByteBuf output, Response response, boolean keepAlive) {
    CachedHead head = getHead(response);
    int digitCount = Digits.countDigits(response.body().length);
    Digits.writeDigits(head.bytes(), head.prefixLength(), digitCount, response.body().length);
    byte[] suffix = keepAlive ? KEEP_ALIVE : CLOSE;
    int suffixStart = head.prefixLength() + digitCount;
    System.arraycopy(suffix, 0, head.bytes(), suffixStart, suffix.length);
    output.writeBytes(head.bytes(), 0, suffixStart + suffix.length);
  }

  private CachedHead getHead(Response response) {
    for (CachedHead head : heads) {
      if (head.example().hasSameHead(response)) {
        return head;
      }
    }
    if (heads.size() == MAX_CACHED_HEADS) {
      heads.clear();
    }
    byte[] prefix = encodeHeadPrefix(response);
    byte[] bytes = Arrays.copyOf(prefix, prefix.length + MAX_LENGTH_DIGITS + KEEP_ALIVE.length);
    heads.add(new CachedHead(response, bytes, prefix.length));
    return heads.get(heads.size() - 1);
  }

  private static byte[] encodeHeadPrefix(Response response) {
    StringBuilder text = new StringBuilder("HTTP/1.1 ").append(response.status()).append("\r\n");
    response
        .headers()
        .forEach((name, value) -> text.append(name).append(": ").append(value).append("\r\n"));
    return text.append("content-length: ").toString().getBytes(ISO_8859_1);
  }
}
