package dev.marisol.controls.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.ManualClock;
import dev.marisol.controls.RequestContext;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cold server gets 1,000 requests/s. */
class ColdStartTest {
  private static final Duration SERVER_QUEUE_DELAY = Duration.ofMillis(20);

  private final ManualClock clock = new ManualClock();
  private final WorkerGate gate = WorkerGate.builder().scheduler(clock).build();

  @ParameterizedTest
  @ValueSource(ints = {40, 120})
  void boundsWhatEntersACollapseBeforeTheFirstCompletion(int completionCount) {
    offerLoad(
        3000, SERVER_QUEUE_DELAY, () -> gate.getAdmittedCount() <= completionCount ? 700 : 20_000);

    assertThat(gate.getRunningCount()).isLessThan(400);
    assertThat(gate.getLimit()).isLessThan(100);
  }

  @ParameterizedTest
  @ValueSource(longs = {300, 700, 1500, 25_000})
  void startsEveryRequestOfAHealthyServiceWithinTwoSeconds(long serviceMillis) {
    offerLoad(2300, SERVER_QUEUE_DELAY, () -> serviceMillis);

    assertThat(gate.getAdmittedCount()).isEqualTo(2300);
    assertThat(gate.getLimit()).isEqualTo(ConcurrencyLimit.ADAPTIVE.initial());
  }

  @Test
  void delaysNothingWithoutAServerQueue() {
    offerLoad(1000, Duration.ofMillis(1), () -> 25_000);

    assertThat(gate.getRunningCount()).isEqualTo(1000);
  }

  @Test
  void doesNotUseUpTheThreadsOfABoundedPool() {
    for (int index = 0; index < 1000; index++) {
      double busyThreadShare = Math.min(1, (gate.getWaitingCount() + 1) / 200.0);
      var unused =
          gate.acquireAsync(
                  new AdmissionRequest(
                      RequestContext.DEFAULT,
                      "poll",
                      SERVER_QUEUE_DELAY.toNanos(),
                      busyThreadShare))
              .thenAccept(gate::markAsynchronous);
      clock.advance(Duration.ofMillis(1));
    }

    assertThat(gate.getRunningCount()).isEqualTo(1000);
  }

  @Test
  void unboundedExecutorReportsNoThreadPool() {
    ServerQueueTimer.wrapExecutor(Runnable::run)
        .execute(
            () ->
                assertThat(
                        ServerQueueTimer.createRequest(RequestContext.DEFAULT, "route")
                            .busyThreadShare())
                    .isZero());
  }

  private void offerLoad(int requestCount, Duration serverQueueDelay, LongSupplier serviceMillis) {
    AdmissionRequest request =
        new AdmissionRequest(RequestContext.DEFAULT, "route", serverQueueDelay.toNanos());
    for (int index = 0; index < requestCount; index++) {
      var unused =
          gate.acquireAsync(request)
              .thenAccept(
                  permit -> clock.schedule(1_000_000 * serviceMillis.getAsLong(), permit::close));
      clock.advance(Duration.ofMillis(1));
    }
  }
}
