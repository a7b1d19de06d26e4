package dev.marisol.proxy;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Copies the small writes of the HTTP/2 codec, which makes two for each frame, into one buffer.
 * Each would otherwise pass through the channel's queue; see journal/proxy-speed.md.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes its channel.
final class FrameJoiner extends ChannelOutboundHandlerAdapter {
  private static final int MAX_COPIED_BYTES = 2048;
  private static final int MAX_JOINED_BYTES = 16 << 10;

  private @Nullable ByteBuf buffer;

  /** Those of the writes in {@link #buffer}. */
  private final List<ChannelPromise> promises = new ArrayList<>();

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    ByteBuf bytes = (ByteBuf) message;
    // After the close, no flush would ever release a new buffer.
    if (bytes.readableBytes() > MAX_COPIED_BYTES
        || (buffer == null && !context.channel().isOpen())) {
      writeBuffer(context);
      context.write(bytes, promise);
      return;
    }
    if (buffer != null && buffer.readableBytes() >= MAX_JOINED_BYTES) {
      writeBuffer(context);
    }
    if (buffer == null) {
      buffer = context.alloc().ioBuffer(MAX_JOINED_BYTES + MAX_COPIED_BYTES);
    }
    buffer.writeBytes(bytes);
    bytes.release();
    promises.add(promise);
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    writeBuffer(context);
    context.flush();
  }

  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) {
    writeBuffer(context);
    context.close(promise);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    writeBuffer(context);
  }

  private void writeBuffer(ChannelHandlerContext context) {
    ByteBuf joined = buffer;
    if (joined == null) {
      return;
    }
    buffer = null;
    ChannelPromise[] joinedPromises = promises.toArray(ChannelPromise[]::new);
    promises.clear();
    context
        .write(joined)
        .addListener(
            result -> {
              for (ChannelPromise promise : joinedPromises) {
                if (result.isSuccess()) {
                  promise.trySuccess();
                } else {
                  promise.tryFailure(result.cause());
                }
              }
            });
  }
}
