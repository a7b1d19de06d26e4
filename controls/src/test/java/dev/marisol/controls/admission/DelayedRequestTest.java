package dev.marisol.controls.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.ManualClock;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.SimulatedService.Counts;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Requests reach a database's gate after other work. The capacity is 80 queries/s. */
class DelayedRequestTest {
  private static final Duration DURATION = Duration.ofSeconds(60);
  private static final Duration QUERY_TIME = Duration.ofMillis(100);

  private final ManualClock clock = new ManualClock();
  private final Random random = new Random(1);
  private final WorkerGate gate =
      WorkerGate.builder().limit(ConcurrencyLimit.ofFixed(8)).scheduler(clock).build();

  @Test
  void promptCriticalRequestsAreNotShedInAnOverloadOfOthers() {
    assertCriticalRequestsAreNotShed(Duration.ZERO);
  }

  @Test
  void delayedCriticalRequestsAreNotShedInAnOverloadOfOthers() {
    assertCriticalRequestsAreNotShed(Duration.ofMillis(25));
  }

  /** The same rule prefers a request's second query to another request's first. */
  @Test
  void requestsWithTwoQueriesKeepTheirGoodputInAnOverload() {
    Counts counts = scheduleLoad(Priority.NORMAL, 80, Duration.ZERO, 2);

    clock.advance(DURATION.multipliedBy(2));

    assertThat(counts.answeredCount / (double) DURATION.toSeconds()).isGreaterThan(0.95 * 40);
  }

  private void assertCriticalRequestsAreNotShed(Duration delay) {
    Counts normal = scheduleLoad(Priority.NORMAL, 150, delay, 1);
    Counts critical = scheduleLoad(Priority.CRITICAL, 10, delay, 1);

    clock.advance(DURATION.multipliedBy(2));

    assertThat(normal.getShedShare()).isGreaterThan(0.4);
    assertThat(critical.getShedShare()).isLessThan(0.01);
  }

  private Counts scheduleLoad(Priority priority, int rate, Duration delay, int queryCount) {
    Counts counts = new Counts();
    for (long nanos = 0;
        nanos < DURATION.toNanos();
        nanos += (long) (1e9 * random.nextExponential() / rate)) {
      counts.offeredCount++;
      clock.schedule(
          nanos,
          () -> {
            RequestContext context =
                RequestContext.DEFAULT
                    .withPriority(priority)
                    .withDeadline(clock.createDeadline(Duration.ofSeconds(1)));
            clock.schedule(delay.toNanos(), () -> runQueries(context, queryCount, counts));
          });
    }
    return counts;
  }

  private void runQueries(RequestContext context, int queryCount, Counts counts) {
    if (queryCount == 0) {
      counts.answeredCount += context.deadline().isExpired() ? 0 : 1;
      return;
    }
    var unused =
        gate.acquireAsync(context)
            .thenAccept(
                permit -> {
                  if (!permit.isGranted()) {
                    counts.shedCount++;
                    return;
                  }
                  clock.schedule(
                      QUERY_TIME.toNanos(),
                      () -> {
                        permit.close();
                        runQueries(context, queryCount - 1, counts);
                      });
                });
  }
}
