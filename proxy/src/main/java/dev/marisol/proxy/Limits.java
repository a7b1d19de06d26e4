package dev.marisol.proxy;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.handler.codec.http.HttpDecoderConfig;

/** The fixed limits of the proxy, which docs/proxy.md states. */
final class Limits {
  static final int MAX_REQUEST_LINE_BYTES = 16 << 10;
  static final int MAX_HEADER_BYTES = 64 << 10;
  static final int MAX_HEADER_COUNT = 256;
  static final int MAX_STREAMS_PER_CONNECTION = 128;

  /** Past this many unsent bytes of one body, the proxy stops reading it. */
  static final int MAX_BUFFERED_BYTES = 64 << 10;

  /** The HTTP/2 flow-control window of a stream. */
  static final int STREAM_WINDOW_BYTES = 256 << 10;

  /**
   * Closes a client connection that has sent no complete request head for this long. It exceeds the
   * 60 s after which common load balancers close theirs.
   */
  static final long CLIENT_IDLE_NANOS = SECONDS.toNanos(75);

  /** Below the 5 s after which Node.js, Apache and uvicorn close an idle connection. */
  static final long UPSTREAM_IDLE_NANOS = SECONDS.toNanos(4);

  private Limits() {}

  static HttpDecoderConfig createDecoderConfig() {
    return new HttpDecoderConfig()
        .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
        .setMaxHeaderSize(MAX_HEADER_BYTES)
        .setMaxChunkSize(MAX_BUFFERED_BYTES)
        .setHeadersFactory(HeaderList.FACTORY)
        .setStrictLineParsing(true)
        .setUseRfc9112TransferEncoding(true);
  }
}
