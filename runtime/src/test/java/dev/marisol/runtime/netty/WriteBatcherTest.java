package dev.marisol.runtime.netty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** When a busy loop writes to other hosts. Each message is one byte, and the clock is a fake. */
@Timeout(60)
class WriteBatcherTest {
  private static final String LOCAL_HOST = "192.0.2.1";
  private static final String REMOTE_HOST = "192.0.2.2";
  private static final int REQUESTS_PER_WRITE = 10;
  private static final int MAX_ROUND_MILLIS = 4;

  private final AtomicLong clockNanos = new AtomicLong();

  @AutoClose
  private final NettyEventLoop loop =
      NettyEventLoop.start(
          "test",
          new PollSchedule(
              MILLISECONDS.toNanos(2),
              List.of(0L),
              new PollSchedule.WriteLimits(
                  REQUESTS_PER_WRITE, MILLISECONDS.toNanos(MAX_ROUND_MILLIS))),
          clockNanos::get);

  /** One end of a connection without a socket. */
  private final class Endpoint {
    private final EmbeddedChannel channel;
    private final WriteBatcher batcher;

    Endpoint(String remoteHost, boolean isServer) {
      channel =
          new EmbeddedChannel() {
            @Override
            protected SocketAddress localAddress0() {
              return new InetSocketAddress(LOCAL_HOST, 1);
            }

            @Override
            protected SocketAddress remoteAddress0() {
              return new InetSocketAddress(remoteHost, 2);
            }
          };
      batcher = WriteBatcher.install(loop, channel, Long.MAX_VALUE);
      batcher.enablePacing(isServer, intervalNanos -> {});
    }

    void sendRequests(int count) {
      loop.runAndWait(
          () -> {
            for (int index = 0; index < count; index++) {
              batcher.getBuffer().writeByte(0);
              batcher.recordRequest();
            }
          });
    }

    void sendReply() {
      loop.runAndWait(() -> batcher.getBuffer().writeByte(0));
    }

    void recordRead() {
      loop.runAndWait(batcher::recordRead);
    }

    /** Returns the number of messages in each write since the previous call. */
    List<Integer> takeWrites() {
      return loop.callAndWait(
          () -> {
            List<Integer> messageCounts = new ArrayList<>();
            for (ByteBuf write; (write = channel.readOutbound()) != null; write.release()) {
              messageCounts.add(write.readableBytes());
            }
            return messageCounts;
          });
    }
  }

  @BeforeEach
  void makeTrafficDense() {
    loop.runAndWait(
        () -> {
          for (int index = 0; index < 1000; index++) {
            loop.recordInput();
          }
        });
    advanceClock(100);
  }

  @Test
  void writesAllConnectionsOnceTheirMeanRequestCountIsReached() {
    Endpoint first = new Endpoint(REMOTE_HOST, /* isServer= */ false);
    Endpoint second = new Endpoint(REMOTE_HOST, /* isServer= */ false);
    first.sendRequests(1);
    assertThat(first.takeWrites()).containsExactly(1);

    first.sendRequests(3);
    second.sendRequests(2 * REQUESTS_PER_WRITE - 4);
    assertThat(second.takeWrites()).isEmpty();
    second.sendRequests(1);
    assertThat(first.takeWrites()).containsExactly(3);
    assertThat(second.takeWrites()).containsExactly(2 * REQUESTS_PER_WRITE - 3);
  }

  @Test
  void writesFewRequestsAfterTheLongestRound() {
    Endpoint client = new Endpoint(REMOTE_HOST, /* isServer= */ false);
    client.sendRequests(1);
    client.sendRequests(2);
    advanceClock(MAX_ROUND_MILLIS - 1);
    assertThat(client.takeWrites()).containsExactly(1);
    advanceClock(1);
    assertThat(client.takeWrites()).containsExactly(2);
  }

  @Test
  void serverWritesOnceForEachRead() {
    Endpoint server = new Endpoint(REMOTE_HOST, /* isServer= */ true);
    for (int index = 0; index < 2; index++) {
      server.recordRead();
      server.sendReply();
    }
    server.sendReply();
    server.sendReply();
    assertThat(server.takeWrites()).containsExactly(1, 1);
    server.recordRead();
    assertThat(server.takeWrites()).containsExactly(2);
  }

  @Test
  void serverWritesWithoutAReadAfterThreeRounds() {
    Endpoint server = new Endpoint(REMOTE_HOST, /* isServer= */ true);
    server.sendReply();
    server.sendReply();
    advanceClock(3 * MAX_ROUND_MILLIS - 1);
    assertThat(server.takeWrites()).containsExactly(1);
    advanceClock(1);
    assertThat(server.takeWrites()).containsExactly(1);
  }

  @Test
  void nothingWaitsWithinOneHost() {
    Endpoint client = new Endpoint(LOCAL_HOST, /* isServer= */ false);
    Endpoint server = new Endpoint(LOCAL_HOST, /* isServer= */ true);
    for (int index = 0; index < 2; index++) {
      client.sendRequests(1);
      server.sendReply();
    }
    assertThat(client.takeWrites()).containsExactly(1, 1);
    assertThat(server.takeWrites()).containsExactly(1, 1);
  }

  /** Returns after a whole iteration at the new time. */
  private void advanceClock(long millis) {
    loop.runAndWait(() -> clockNanos.addAndGet(MILLISECONDS.toNanos(millis)));
    loop.runAndWait(() -> {});
  }
}
