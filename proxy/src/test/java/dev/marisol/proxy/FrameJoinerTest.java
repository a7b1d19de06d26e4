package dev.marisol.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FrameJoinerTest {
  /** The codec answers the failed write of a reset with a GOAWAY. */
  @Test
  void holdsNoFrameThatIsWrittenWhileItIsRemovedFromAClosedChannel() {
    List<ChannelFuture> writes = new ArrayList<>();
    EmbeddedChannel channel =
        new EmbeddedChannel(
            new FrameJoiner(),
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelInactive(ChannelHandlerContext context) {
                context
                    .write(Unpooled.copyInt(1))
                    .addListener(failed -> writes.add(context.write(Unpooled.copyInt(2))));
              }
            });

    channel.close().syncUninterruptibly();

    assertThat(writes).singleElement().matches(ChannelFuture::isDone);
  }
}
