package dev.marisol.node.http;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/** The limits of the HTTP server and client. docs/rider-api.md lists the main ones. */
final class HttpLimits {
  /** 8,192 that execute requests, and the {@link ConnectionTable}'s reserve for refusals. */
  static final int MAX_CONNECTIONS = 9216;

  /** The limit of a metrics or control port. */
  static final int MAX_OPERATOR_CONNECTIONS = 256;

  static final int MAX_PIPELINE_DEPTH = 4096;
  static final int MAX_REQUEST_LINE_BYTES = 2048;
  static final int MAX_HEADER_BYTES = 8192;

  /**
   * A longer encoded HTTP/2 block is not decoded, which invalidates the connection's HPACK table.
   */
  static final int MAX_HEADER_BLOCK_BYTES = 64 << 10;

  static final int MAX_REQUEST_BODY_BYTES = 1024;
  static final int MAX_RESPONSE_HEADER_BYTES = 64 << 10;
  static final int MAX_RESPONSE_BODY_BYTES = 1 << 20;
  static final int MAX_CONCURRENT_STREAMS = 1 << 20;

  /**
   * Unsent responses, partial requests and pipelined requests, over all connections of a server.
   */
  static final int MAX_BUFFERED_BYTES = 64 << 20;

  /** Streams of one connection that wait for the client to send a body or accept a response. */
  static final int MAX_STALLED_STREAMS = 1 << 16;

  /**
   * For a whole HTTP/1.1 request after the previous response, or for an HTTP/2 frame, header block
   * or body.
   */
  static final long REQUEST_TIMEOUT_NANOS = SECONDS.toNanos(15);

  /** For an HTTP/1.1 client to stop sending a request that has been rejected. */
  static final long LINGER_NANOS = SECONDS.toNanos(5);

  static final long HTTP2_IDLE_TIMEOUT_NANOS = MINUTES.toNanos(10);

  static final Response REQUEST_TIMED_OUT =
      Problem.REQUEST_TIMEOUT.createResponse("the body did not arrive in time");

  static final Response HEADERS_TOO_LARGE =
      Problem.HEADERS_TOO_LARGE.createResponse(
          "the headers must have at most " + MAX_HEADER_BYTES + " bytes");

  private HttpLimits() {}

  static void checkBodyLength(long length, int maxBytes) throws ProblemException {
    if (length > maxBytes) {
      throw new ProblemException(
          Problem.BODY_TOO_LARGE, "body must have at most " + maxBytes + " bytes");
    }
  }

  /** Returns {@code body} followed by the readable bytes of {@code chunk}. */
  static byte[] appendChunk(byte[] body, ByteBuf chunk, int maxBytes) throws ProblemException {
    checkBodyLength((long) body.length + chunk.readableBytes(), maxBytes);
    byte[] joined = Arrays.copyOf(body, body.length + chunk.readableBytes());
    chunk.getBytes(chunk.readerIndex(), joined, body.length, chunk.readableBytes());
    return joined;
  }
}
