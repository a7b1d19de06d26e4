package dev.marisol.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A step of {@link #clockNanos} inside a callback stands for a pause of the process. */
@Timeout(60)
class ClockCachingTest {
  private final AtomicLong clockNanos = new AtomicLong();
  private final BlockingQueue<Long> readings = new LinkedBlockingQueue<>();

  @AutoClose
  private final NettyEventLoop loop =
      NettyEventLoop.start("test", PollSchedule.IMMEDIATE, clockNanos::get);

  @BeforeEach
  void enableClockCaching() {
    loop.runAndWait(loop::enableClockCaching);
  }

  @Test
  void standsStillWithinATaskUntilTheClockIsReadButNotForOtherThreads() {
    List<Long> times = new ArrayList<>();
    loop.runAndWait(
        () -> {
          recordTimeAndPause();
          times.add(loop.nanoTime());
          times.add(CompletableFuture.supplyAsync(loop::nanoTime).join());
          times.add(loop.nanoTime());
          times.add(loop.readClock());
          times.add(loop.nanoTime());
        });
    assertThat(times).containsExactly(0L, 1L, 0L, 1L, 1L);
  }

  @Test
  void showsAPauseToTheNextTaskAndTimer() throws Exception {
    loop.execute(
        () -> {
          for (int count = 0; count < 2; count++) {
            loop.execute(this::recordTimeAndPause);
            loop.schedule(0, this::recordTimeAndPause);
          }
        });
    assertThat(takeReadings(4)).containsExactly(0L, 1L, 2L, 3L);
  }

  @Test
  void showsAPauseToTheNextReadOfTheSamePollAndToTheCheckBeforeAWrite() throws Exception {
    try (ServerSocket server = new ServerSocket(0, 2, InetAddress.getLoopbackAddress())) {
      for (int count = 0; count < 2; count++) {
        loop.runAndWait(
            () -> Sockets.connect(loop, server.getLocalSocketAddress(), this::addEcho, end -> {}));
      }
      try (Socket first = server.accept();
          Socket second = server.accept()) {
        CompletableFuture<Void> written = new CompletableFuture<>();
        loop.execute(written::join);
        first.getOutputStream().write(1);
        second.getOutputStream().write(1);
        written.complete(null);
        assertThat(takeReadings(4)).containsExactly(0L, 1L, 2L, 3L);
      }
    }
  }

  private void addEcho(Channel channel) {
    WriteBatcher batcher = WriteBatcher.install(loop, channel, Long.MAX_VALUE);
    batcher.setOutputCheck(output -> recordTimeAndPause());
    channel
        .pipeline()
        .addLast(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object input) {
                recordTimeAndPause();
                batcher.getBuffer().writeBytes((ByteBuf) input);
                ((ByteBuf) input).release();
                batcher.writeBuffer();
              }
            });
  }

  private void recordTimeAndPause() {
    readings.add(loop.nanoTime());
    clockNanos.incrementAndGet();
  }

  private List<Long> takeReadings(int count) throws InterruptedException {
    List<Long> taken = new ArrayList<>();
    while (taken.size() < count) {
      taken.add(readings.take());
    }
    return taken;
  }
}
