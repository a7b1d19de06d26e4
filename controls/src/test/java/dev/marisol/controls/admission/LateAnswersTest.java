package dev.marisol.controls.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.ManualClock;
import dev.marisol.controls.RequestContext;
import java.time.Duration;
import java.util.Collections;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The proxy reports a late answer whose client still waits as a possible long poll. A backlog has
 * such answers too, if its clients wait for longer than the timeout.
 */
class LateAnswersTest {
  private static final long SECOND = 1_000_000_000;
  private static final int WORKER_COUNT = 8;
  private static final int CAPACITY = 400;

  private final ManualClock clock = new ManualClock();
  private final WorkerGate gate =
      WorkerGate.builder()
          .healthyTimeoutShare(0.67)
          .longQueueDuration(Duration.ofSeconds(15))
          .maxWaitingCount(10_000)
          .scheduler(clock)
          .build();
  private final Random random = new Random();
  private final Queue<Long> workerFreeNanos = new PriorityQueue<>();
  private LongSupplier latencyNanos = this::queueRequest;
  private long clientTimeoutNanos = 60 * SECOND;
  private int timelyCount;
  private int shedCount;

  @ParameterizedTest
  @CsvSource({"2, 3, 10", "2, 3, 60", "2, 20, 10", "2, 20, 60", "5, 2, 3", "0.9, 5, 60"})
  void backlogOfAPauseIsNotTakenForLongPolls(
      double load, int pauseSeconds, int clientTimeoutSeconds) {
    random.setSeed(pauseSeconds + clientTimeoutSeconds);
    clientTimeoutNanos = clientTimeoutSeconds * SECOND;
    pauseWorkers(0);
    offerRequests(0.6 * CAPACITY, 6);
    offerRequests(load * CAPACITY, 6);
    pauseWorkers(pauseSeconds);
    offerRequests(load * CAPACITY, pauseSeconds + 8);

    offerRequests(load * CAPACITY, 20);

    assertThat(timelyCount / 20.0).isGreaterThan(0.9 * Math.min(1, load) * CAPACITY);
  }

  @Test
  @ExpectedToFail(
      value = "A route that has never met its timeout is one of polls after four late answers",
      withExceptions = AssertionError.class)
  void backlogFromBeforeTheStartIsNotTakenForLongPolls() {
    random.setSeed(1);
    clientTimeoutNanos = 10 * SECOND;
    pauseWorkers(2);
    offerRequests(3 * CAPACITY, 15);

    offerRequests(3 * CAPACITY, 20);

    assertThat(timelyCount / 20.0).isGreaterThan(0.9 * CAPACITY);
  }

  /** No poll overtakes another, so only those that outlast a drain tell them from a backlog. */
  @ParameterizedTest
  @ValueSource(ints = {2, 8, 20})
  void timelyRouteThatChangesToPollsOfOneLengthIsShedOnlyUntilTheFirstEnd(int pollSeconds) {
    random.setSeed(pollSeconds);
    latencyNanos = () -> SECOND / 50;
    offerRequests(50, 10);
    latencyNanos = () -> pollSeconds * SECOND;
    offerRequests(50, pollSeconds + 8);

    offerRequests(50, 60);

    assertThat(shedCount).isZero();
  }

  private void pauseWorkers(int seconds) {
    workerFreeNanos.clear();
    workerFreeNanos.addAll(Collections.nCopies(WORKER_COUNT, clock.nanoTime() + seconds * SECOND));
  }

  /** Returns the latency of a request that joins the workers' queue now. */
  private long queueRequest() {
    long serviceNanos = (long) ((0.5 + random.nextDouble()) * SECOND * WORKER_COUNT / CAPACITY);
    long endNanos = Math.max(clock.nanoTime(), workerFreeNanos.remove()) + serviceNanos;
    workerFreeNanos.add(endNanos);
    return endNanos - clock.nanoTime();
  }

  private void offerRequests(double rate, int seconds) {
    timelyCount = 0;
    shedCount = 0;
    long endNanos = clock.nanoTime() + seconds * SECOND;
    while (clock.nanoTime() < endNanos) {
      clock.advanceTo(clock.nanoTime() + (long) (SECOND * random.nextExponential() / rate));
      RequestContext context =
          RequestContext.DEFAULT.withDeadline(clock.createDeadline(Duration.ofSeconds(1)));
      var unused =
          gate.acquireAsync(new AdmissionRequest(context))
              .thenAccept(permit -> runRequest(permit, context));
    }
  }

  /** Ends the permit as the proxy does. */
  private void runRequest(Permit permit, RequestContext context) {
    if (!permit.isGranted()) {
      shedCount++;
      return;
    }
    clock.schedule(
        Math.min(latencyNanos.getAsLong(), clientTimeoutNanos + 5 * SECOND),
        () -> {
          if (context.deadline().getElapsedNanos() > clientTimeoutNanos) {
            permit.closeAsFailure();
            return;
          }
          if (context.deadline().isExpired()) {
            gate.markAsynchronous(permit);
          } else {
            timelyCount++;
          }
          permit.close();
        });
  }
}
