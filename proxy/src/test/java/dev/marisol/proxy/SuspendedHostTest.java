package dev.marisol.proxy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.NanoClock;
import io.netty.channel.EventLoopGroup;
import java.lang.reflect.Field;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** After a suspension, {@link NanoClock#SYSTEM} is ahead of {@link System#nanoTime}. */
class SuspendedHostTest {
  private record Request(long submissionNanos, Runnable onStart) implements StartQueue.Entry {
    @Override
    public long getSubmissionNanos() {
      return submissionNanos;
    }

    @Override
    public boolean hasClient() {
      return true;
    }

    @Override
    public void startNow() {
      onStart.run();
    }
  }

  /** The clock stays ahead for later tests, since it must never go back. */
  private static void simulateSuspension() throws ReflectiveOperationException {
    Field suspendedNanos = NanoClock.SYSTEM.getClass().getDeclaredField("suspendedNanos");
    suspendedNanos.setAccessible(true);
    suspendedNanos.setLong(
        NanoClock.SYSTEM, suspendedNanos.getLong(NanoClock.SYSTEM) + MINUTES.toNanos(10));
  }

  @Test
  void measuresTheWaitForItsOwnCpuOnTheClockOfItsRequests() throws Exception {
    simulateSuspension();
    ProxySettings settings = ProxyFixture.createSettings(new ProxyFixture.Options(), "127.0.0.1:1");
    SocketBudget sockets = SocketBudget.createForProcess();
    EventLoopGroup group = Transport.createGroup(1);
    CompletableFuture<Long> delayNanos = new CompletableFuture<>();
    try {
      ProxyControls controls =
          new ProxyControls(settings, List.of(new Upstream(0, settings, group, sockets)));
      group.execute(
          () -> {
            ProxyLoop loop = new ProxyLoop(group.next(), controls, sockets);
            long nowNanos = NanoClock.SYSTEM.nanoTime();
            for (int index = 0; index < StartQueue.MIN_BATCH_SIZE; index++) {
              loop.submitRequest(new Request(nowNanos, () -> {}), /* isCritical= */ false);
            }
            loop.submitRequest(
                new Request(nowNanos, () -> delayNanos.complete(loop.getStartDelayNanos())),
                /* isCritical= */ false);
          });

      assertThat(delayNanos.get(RawConnection.TIMEOUT_MILLIS, MILLISECONDS)).isPositive();
    } finally {
      group.shutdownGracefully(0, 0, MILLISECONDS).await();
    }
  }
}
