package dev.marisol.runtime.netty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class NettyEventLoopTest {
  private static final long DELAY_NANOS = MILLISECONDS.toNanos(20);

  @AutoClose
  private final NettyEventLoop loop =
      NettyEventLoop.start("test", new PollSchedule(400_000, List.of(0L)));

  @Test
  void runsTasksThenUncancelledTimersInOrder() throws Exception {
    List<String> events = new ArrayList<>();
    CompletableFuture<Long> endNanos = new CompletableFuture<>();
    long startNanos = loop.nanoTime();
    loop.execute(
        () -> {
          loop.schedule(DELAY_NANOS, () -> events.add("timer"));
          loop.schedule(DELAY_NANOS, () -> endNanos.complete(loop.nanoTime()));
          loop.schedule(0, () -> events.add("cancelled")).cancel();
          loop.schedule(Long.MAX_VALUE, () -> events.add("never"));
          loop.execute(() -> events.add("first"));
          loop.execute(() -> events.add("second"));
        });
    assertThat(endNanos.get() - startNanos).isGreaterThanOrEqualTo(DELAY_NANOS);
    assertThat(events).containsExactly("first", "second", "timer");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void parksBetweenPollsUnlessItIsBusyPolling(boolean isBusyPolling) throws Exception {
    if (isBusyPolling) {
      loop.runAndWait(loop::enableBusyPolling);
    }
    long threadId = loop.callAndWait(() -> Thread.currentThread().getId());
    LongSupplier parkCount =
        () -> ManagementFactory.getThreadMXBean().getThreadInfo(threadId).getWaitedCount();
    long initialParkCount = parkCount.getAsLong();

    CompletableFuture<Void> end = new CompletableFuture<>();
    loop.execute(() -> runSteadyTimers(/* roundCount= */ 200, end));
    end.get();

    assertThat(parkCount.getAsLong() == initialParkCount).isEqualTo(isBusyPolling);
  }

  /** Each round has enough timers for dense traffic, even if the machine stalls. */
  private void runSteadyTimers(int roundCount, CompletableFuture<Void> end) {
    for (int index = 0; index < 100; index++) {
      loop.schedule(0, () -> {});
    }
    loop.schedule(
        200_000,
        roundCount == 0 ? () -> end.complete(null) : () -> runSteadyTimers(roundCount - 1, end));
  }

  @Test
  void runsTimersWhileATaskResubmitsItself() throws Exception {
    CompletableFuture<String> result = new CompletableFuture<>();
    loop.execute(
        () -> {
          loop.schedule(DELAY_NANOS, () -> result.complete("timer"));
          resubmitUntil(result);
        });
    assertThat(result.get()).isEqualTo("timer");
  }

  @Test
  void reportsALongTaskAsLagAndBusyTime() throws Exception {
    CompletableFuture<List<Long>> lagAndBusyNanos = new CompletableFuture<>();
    loop.execute(
        () -> {
          long endNanos = loop.nanoTime() + DELAY_NANOS;
          while (loop.nanoTime() < endNanos) {
            Thread.onSpinWait();
          }
          loop.schedule(
              0, () -> lagAndBusyNanos.complete(List.of(loop.getLagNanos(), loop.getBusyNanos())));
        });
    assertThat(lagAndBusyNanos.get()).allMatch(nanos -> nanos >= DELAY_NANOS);
  }

  @Test
  void endsWithTheExceptionOfATask() throws Exception {
    CompletableFuture<Throwable> uncaught = new CompletableFuture<>();
    RuntimeException failure = new IllegalStateException("invariant violated");
    loop.execute(
        () -> {
          Thread.currentThread()
              .setUncaughtExceptionHandler((thread, cause) -> uncaught.complete(cause));
          throw failure;
        });
    assertThat(uncaught.get()).isSameAs(failure);
  }

  @Test
  void failureToListenNamesTheAddressAndTheCause() throws Exception {
    CompletableFuture<Throwable> uncaught = new CompletableFuture<>();
    try (ServerSocket owner = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      loop.execute(
          () -> {
            Thread.currentThread()
                .setUncaughtExceptionHandler((thread, cause) -> uncaught.complete(cause));
            var unused = Sockets.listen(loop, owner.getLocalSocketAddress(), channel -> {});
          });
      assertThat(uncaught.get())
          .hasMessageContainingAll("cannot listen on", ":" + owner.getLocalPort(), "in use");
    }
  }

  private void resubmitUntil(CompletableFuture<?> future) {
    if (!future.isDone()) {
      loop.execute(() -> resubmitUntil(future));
    }
  }
}
