package dev.marisol.proxy;

import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;

/** The last handler of a pipeline, which closes the channel after any failure that reaches it. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed operation closes its channel or stream.
final class ClosingHandler extends ChannelInboundHandlerAdapter {
  /** Adds {@code handlers} to a pipeline that ends with a {@code ClosingHandler}. */
  static void addHandlers(ChannelPipeline pipeline, ChannelHandler... handlers) {
    String lastName = pipeline.context(ClosingHandler.class).name();
    for (ChannelHandler handler : handlers) {
      pipeline.addBefore(lastName, null, handler);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    ProxyLoop.logUnexpectedFailure(cause);
    context.close();
  }
}
