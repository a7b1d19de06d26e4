package dev.marisol.proxy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpVersion;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Writes a {@link SharedResponse} to one client as fast as that reads it. Netty copies whatever is
 * written, so the whole body at once would take its size in memory for each follower.
 */
final class SharedResponseWriter extends LoopMember {
  private static final int PIECE_BYTES = 16 << 10;

  private final ProxyLoop loop;
  private final SharedResponse response;

  /** Null once the response has ended. */
  private @Nullable ClientStream client;

  private int writtenByteCount;
  private long progressNanos;

  SharedResponseWriter(ProxyLoop loop, ClientStream client, SharedResponse response) {
    this.loop = loop;
    this.client = client;
    this.response = response;
  }

  void start() {
    ClientStream target = client;
    boolean isEmpty = !response.body().isReadable();
    if (isEmpty) {
      client = null;
    } else {
      loop.addMember(this);
    }
    Objects.requireNonNull(target)
        .writeHead(
            new DefaultHttpResponse(
                HttpVersion.HTTP_1_1, response.status(), response.headers().copy()),
            isEmpty);
    writePieces();
  }

  /** Writes until the client is not writable. It must be called again once it is. */
  void writePieces() {
    progressNanos = loop.getCoarseNanos();
    ByteBuf body = response.body();
    for (ClientStream target = client; target != null && target.isWritable(); target = client) {
      int length = Math.min(PIECE_BYTES, body.readableBytes() - writtenByteCount);
      ByteBuf piece = Unpooled.wrappedBuffer(body.array(), writtenByteCount, length);
      writtenByteCount += length;
      if (writtenByteCount < body.readableBytes()) {
        target.writeContent(new DefaultHttpContent(piece));
      } else {
        stop();
        target.writeContent(new DefaultLastHttpContent(piece));
      }
    }
  }

  /** Writes nothing more. */
  void stop() {
    client = null;
    loop.removeMember(this);
  }

  @Override
  void checkTimeouts(long nowNanos) {
    ClientStream target = client;
    if (target != null
        && nowNanos - progressNanos - ProxyLoop.SWEEP_PERIOD_NANOS >= loop.idleTimeoutNanos
        && !target.hasSentWithin(loop.idleTimeoutNanos)) {
      stop();
      target.abort();
    }
  }
}
