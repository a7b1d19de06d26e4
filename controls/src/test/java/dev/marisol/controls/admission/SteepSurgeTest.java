package dev.marisol.controls.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.ManualClock;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import java.time.Duration;
import java.util.Collections;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Demoted bots raise the load of two routes, which share one upstream, from 0.75 to 5 times its
 * capacity at once. The proxy's event loop lags at first, and so pauses each permit for three
 * iterations. See journal/outside-check-of-0.5.0-proxy.md.
 */
class SteepSurgeTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long SECOND = 1_000_000_000;
  private static final long CLIENT_TIMEOUT_NANOS = 2500 * MILLISECOND;
  private static final int WORKER_COUNT = 8;
  private static final int CAPACITY = 400;
  private static final int PEOPLE_RATE = 240;
  private static final int USUAL_BOT_RATE = 60;
  private static final int SURGE_BOT_RATE = 1760;
  private static final int LAG_DURATION_MILLIS = 600;
  private static final double MAX_LOST_SHARE = 0.001;
  private static final long MAX_UPSTREAM_MILLIS = 200;

  private final ManualClock clock = new ManualClock();
  private final WorkerGate gate =
      WorkerGate.builder()
          .healthyTimeoutShare(0.67)
          .longQueueDuration(Duration.ofSeconds(15))
          .maxWaitingCount(10_000)
          .scheduler(clock)
          .build();
  private final Random random = new Random(0);
  private final Queue<Long> workerFreeNanos =
      new PriorityQueue<>(Collections.nCopies(WORKER_COUNT, clock.nanoTime()));
  private long pauseNanos;

  /** People's requests from 3 s after the onset, and those that were shed or timed out. */
  private int offeredCount;

  private int lostCount;

  /** The upstream's highest latency from 6 s after the onset. */
  private long maxUpstreamNanos;

  @Test
  void shedsOnlyBotsAfterPausesOf100Millis() {
    runSurge(100);

    assertThat((double) lostCount / offeredCount).isLessThan(MAX_LOST_SHARE);
    assertThat(maxUpstreamNanos / MILLISECOND).isLessThan(MAX_UPSTREAM_MILLIS);
  }

  @Test
  @ExpectedToFail(
      value = "A route resumes in a second group, and takes the first group's queue for a baseline",
      withExceptions = AssertionError.class)
  void keepsNoQueueInTheUpstreamAfterPausesOf250Millis() {
    runSurge(250);

    assertThat(maxUpstreamNanos / MILLISECOND).isLessThan(MAX_UPSTREAM_MILLIS);
  }

  @Test
  @ExpectedToFail(
      value = "Paused permits neither age nor occupy a slot, so a backlog of seconds passes",
      withExceptions = AssertionError.class)
  void shedsOnlyBotsAfterPausesOf400Millis() {
    runSurge(400);

    assertThat((double) lostCount / offeredCount).isLessThan(MAX_LOST_SHARE);
  }

  private void runSurge(int pauseMillis) {
    offerRequests(USUAL_BOT_RATE, 5000);
    pauseNanos = pauseMillis * MILLISECOND;
    offerRequests(SURGE_BOT_RATE, LAG_DURATION_MILLIS);
    pauseNanos = 0;
    offerRequests(SURGE_BOT_RATE, 3000 - LAG_DURATION_MILLIS);
    offeredCount = 0;
    lostCount = 0;
    offerRequests(SURGE_BOT_RATE, 3000);
    maxUpstreamNanos = 0;
    offerRequests(SURGE_BOT_RATE, 5000);
  }

  private void offerRequests(int botRate, int durationMillis) {
    double rate = botRate + PEOPLE_RATE;
    long endNanos = clock.nanoTime() + durationMillis * MILLISECOND;
    while (clock.nanoTime() < endNanos) {
      clock.advanceTo(clock.nanoTime() + (long) (SECOND * random.nextExponential() / rate));
      boolean isBot = random.nextDouble() * rate < botRate;
      boolean isWrite = random.nextInt(4) == 0;
      Priority priority;
      if (isBot) {
        priority = Priority.ofDemotion(botRate == USUAL_BOT_RATE ? 1 : isWrite ? 2 : 4);
      } else {
        priority = isWrite ? Priority.CRITICAL : Priority.ofRank(0.4 + 0.2 * random.nextDouble());
        offeredCount++;
      }
      RequestContext context =
          RequestContext.DEFAULT
              .withPriority(priority)
              .withDeadline(clock.createDeadline(Duration.ofSeconds(1)));
      var unused =
          gate.acquireAsync(new AdmissionRequest(context, isWrite ? "write" : "read", 0))
              .thenAccept(permit -> forwardRequest(permit, context));
    }
  }

  private void forwardRequest(Permit permit, RequestContext context) {
    if (!permit.isGranted()) {
      recordLoss(context);
      return;
    }
    if (pauseNanos > 0) {
      permit.pause();
      clock.schedule(pauseNanos, permit::resume);
    }
    long serviceNanos = (long) ((0.5 + random.nextDouble()) * SECOND * WORKER_COUNT / CAPACITY);
    long endNanos = Math.max(clock.nanoTime(), workerFreeNanos.remove()) + serviceNanos;
    workerFreeNanos.add(endNanos);
    long upstreamNanos = endNanos - clock.nanoTime();
    maxUpstreamNanos = Math.max(maxUpstreamNanos, upstreamNanos);
    // The response is read one iteration later at the earliest.
    clock.schedule(Math.max(pauseNanos / 3, upstreamNanos), () -> releasePermit(permit, context));
  }

  /** Releases {@code permit} as the proxy does. */
  private void releasePermit(Permit permit, RequestContext context) {
    if (context.deadline().getElapsedNanos() > CLIENT_TIMEOUT_NANOS) {
      recordLoss(context);
      permit.closeAsFailure();
      return;
    }
    if (context.deadline().isExpired()) {
      gate.markAsynchronous(permit);
    }
    permit.close();
  }

  private void recordLoss(RequestContext context) {
    lostCount += context.priority().isDemoted() ? 0 : 1;
  }
}
