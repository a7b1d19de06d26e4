package dev.marisol.controls.cache;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.ManualClock;
import dev.marisol.controls.Priority;
import dev.marisol.controls.admission.QueueDelayLimit;
import java.time.Duration;
import java.util.Collections;
import java.util.LongSummaryStatistics;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Poisson calls to a FIFO pool of workers, paced only by what the caller measures. */
class MeasuredBacklogTest {
  private final ManualClock clock = new ManualClock();
  private final MeasuredBacklog backlog = new MeasuredBacklog(clock);
  private final RefillLimiter limiter = new RefillLimiter(QueueDelayLimit.DEFAULT, backlog);
  private final SplittableRandom random = new SplittableRandom(1);
  private final PriorityQueue<Long> freeAtNanos = new PriorityQueue<>();
  private LongSummaryStatistics waitMillis = new LongSummaryStatistics();
  private int withheldCount;

  @ParameterizedTest
  @CsvSource({"1, 2", "10, 5", "10, 20", "200, 300"})
  void withholdsAlmostNothingAtHalfTheCapacity(int workerCount, int serviceMillis) {
    addWorkers(workerCount);
    sendCalls(0.5, serviceMillis, 20_000);

    assertThat(withheldCount).isLessThan(200);
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "10, 5", "10, 20", "200, 100"})
  void keepsTheServerBusyAndItsQueueShortAtFiveTimesTheCapacity(
      int workerCount, int serviceMillis) {
    addWorkers(workerCount);
    sendCalls(0.2, serviceMillis, 1000);
    sendCalls(5, serviceMillis, 100_000);

    assertThat(waitMillis.getCount()).isGreaterThan(18_000);
    assertThat(waitMillis.getAverage()).isLessThan(200.0 + 2 * serviceMillis);
  }

  @Test
  void adaptsToAServerThatBecomesSlowerWithoutAQueue() {
    addWorkers(100);
    sendCalls(0.01, 5, 1000);
    sendCalls(0.3, 500, 2000);
    sendCalls(0.3, 500, 2000);

    assertThat(withheldCount).isLessThan(40);
  }

  @Test
  void reportsAStallBeforeAnyOfItsCallsHasEnded() {
    IntStream.range(0, 4).forEach(index -> completeCall(Duration.ofMillis(250)));
    IntStream.range(0, 32).forEach(index -> backlog.recordStart());
    clock.advance(Duration.ofSeconds(1));

    assertThat(backlog.getBacklogNanos()).isEqualTo(MILLISECONDS.toNanos(500));
  }

  /**
   * As in 0.2.0. Without a measured latency, a stall cannot be told from a slow, healthy server.
   */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void reportsAStallBeforeAnyCallHasEnded() {
    IntStream.range(0, 10).forEach(index -> backlog.recordStart());
    clock.advance(Duration.ofSeconds(1));

    assertThat(backlog.getBacklogNanos()).isEqualTo(MILLISECONDS.toNanos(500));
  }

  @Test
  void reportsAServerThatHasNeverAnsweredOnceACallTimesOut() {
    BacklogSource.Call first = backlog.recordStart();
    clock.advance(Duration.ofMillis(100));
    IntStream.range(0, 32).forEach(index -> backlog.recordStart());
    clock.advance(Duration.ofMillis(900));
    first.recordEnd(false);

    assertThat(backlog.getBacklogNanos()).isEqualTo(MILLISECONDS.toNanos(500));
  }

  @Test
  void takesNoBaselineFromOneFastCall() {
    completeCall(Duration.ofMillis(1));
    IntStream.range(0, 100).forEach(index -> backlog.recordStart());
    clock.advance(Duration.ofSeconds(1));

    assertThat(backlog.getBacklogNanos()).isZero();
  }

  @Test
  void boundsTheCallsToAStalledServer() {
    addWorkers(10);
    sendCalls(0.5, 20, 1000);
    clock.advance(Duration.ofSeconds(1));

    int startedCount = 0;
    for (int call = 0; call < 1000; call++) {
      if (limiter.hasHeadroom(Priority.NORMAL, Deadline.NONE)) {
        backlog.recordStart();
        startedCount++;
      }
      clock.advance(Duration.ofMillis(4));
    }

    assertThat(startedCount).isLessThan(50);
  }

  private void completeCall(Duration latency) {
    BacklogSource.Call call = backlog.recordStart();
    clock.advance(latency);
    call.recordEnd(true);
  }

  private void addWorkers(int workerCount) {
    freeAtNanos.addAll(Collections.nCopies(workerCount, clock.nanoTime()));
  }

  private void sendCalls(double utilization, int serviceMillis, int callCount) {
    waitMillis = new LongSummaryStatistics();
    withheldCount = 0;
    double gapNanos = serviceMillis * 1e6 / freeAtNanos.size() / utilization;
    for (int call = 0; call < callCount; call++) {
      clock.advance(Duration.ofNanos((long) (gapNanos * random.nextExponential())));
      if (!limiter.hasHeadroom(Priority.NORMAL, Deadline.NONE)) {
        withheldCount++;
        continue;
      }
      long waitNanos = Math.max(0, freeAtNanos.remove() - clock.nanoTime());
      long latencyNanos = waitNanos + (long) (serviceMillis * 1e6 * random.nextDouble(0.5, 1.5));
      freeAtNanos.add(clock.nanoTime() + latencyNanos);
      waitMillis.accept(NANOSECONDS.toMillis(waitNanos));
      BacklogSource.Call started = backlog.recordStart();
      clock.schedule(latencyNanos, () -> started.recordEnd(true));
    }
  }
}
