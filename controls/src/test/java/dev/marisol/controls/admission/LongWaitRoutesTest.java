package dev.marisol.controls.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.SimulatedService.Counts;
import dev.marisol.controls.admission.SimulatedService.Model;
import java.time.Duration;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Long polls neither hide an overload nor are shed for it, and slow work is still limited. */
class LongWaitRoutesTest {
  private static final long SECOND = 1_000_000_000;

  private final SimulatedService service = new SimulatedService(Model.POOL, 1);
  private final Random random = new Random(1);
  private final Queue<Long> connectionFreeNanos = new PriorityQueue<>();
  private int shedPollCount;

  @ParameterizedTest
  @ValueSource(ints = {50, 500, 2000})
  void openPollsDoNotDefeatTheLimitOfAnotherRoute(int pollerCount) {
    for (int index = 0; index < pollerCount; index++) {
      service.clock.schedule(random.nextLong(10 * SECOND), this::sendPoll);
    }
    service.offerLoad(0.5, 20);

    Counts counts = service.offerLoad(2, 20);
    service.clock.advanceTo(service.clock.nanoTime() + 2 * SECOND);

    assertThat(counts.getLateShare()).isLessThan(0.01);
    assertThat(counts.answeredCount / 20.0).isGreaterThan(0.95 * Model.POOL.capacity);
    assertThat(shedPollCount).isZero();
    assertThat(service.gate.getRunningCount()).isEqualTo(pollerCount);
  }

  @Test
  void slowAsynchronousWorkIsStillLimited() {
    service.isAsynchronous = true;
    service.slowdownFactor = 200;
    service.offerLoad(0.7 / 200, 100);

    service.offerLoad(2.0 / 200, 600);

    // Without a limit, 1,200 would be running.
    assertThat(service.gate.getRunningCount()).isLessThan(50);
  }

  @Test
  void asynchronousRouteRecoversFromAStallInAnOverload() {
    service.isAsynchronous = true;
    service.offerLoad(0.7, 5);
    service.slowdownFactor = 200;
    service.offerLoad(0.7, 4);
    service.slowdownFactor = 1;
    service.offerLoad(2, 20);

    assertThat(service.offerLoad(2, 20).answeredCount / 20.0)
        .isGreaterThan(0.9 * Model.POOL.capacity);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void slowAsynchronousRouteDoesNotStarveACriticalRouteOfItsPool(long seed) {
    random.setSeed(seed);
    for (int index = 0; index < 40; index++) {
      connectionFreeNanos.add(service.clock.nanoTime());
    }
    offerReportsAndCheckouts(4, 20);
    offerReportsAndCheckouts(16, 10);

    Counts checkouts = offerReportsAndCheckouts(16, 60);

    assertThat(checkouts.answeredCount).isGreaterThan((int) (0.7 * checkouts.offeredCount));
  }

  /** Reports of 5 s and 30 checkouts a second of 40 ms share a pool. Counts the checkouts. */
  private Counts offerReportsAndCheckouts(double reportRate, int seconds) {
    Counts checkouts = new Counts();
    double rate = reportRate + 30;
    long endNanos = service.clock.nanoTime() + seconds * SECOND;
    while (service.clock.nanoTime() < endNanos) {
      service.clock.advanceTo(
          service.clock.nanoTime() + (long) (SECOND * random.nextExponential() / rate));
      boolean isReport = random.nextDouble(rate) < reportRate;
      sendQuery(isReport, isReport ? new Counts() : checkouts);
    }
    return checkouts;
  }

  private void sendQuery(boolean isReport, Counts counts) {
    counts.offeredCount++;
    RequestContext context =
        RequestContext.DEFAULT
            .withPriority(isReport ? Priority.BACKGROUND : Priority.CRITICAL)
            .withDeadline(service.clock.createDeadline(Duration.ofSeconds(isReport ? 10 : 2)));
    var unused =
        service
            .gate
            .acquireAsync(new AdmissionRequest(context, isReport ? "report" : "checkout", 0))
            .thenAccept(
                permit -> {
                  if (!permit.isGranted()) {
                    return;
                  }
                  if (isReport) {
                    service.gate.markAsynchronous(permit);
                  }
                  long nowNanos = service.clock.nanoTime();
                  long endNanos =
                      Math.max(nowNanos, connectionFreeNanos.remove())
                          + (isReport ? 5 * SECOND : SECOND / 25);
                  connectionFreeNanos.add(endNanos);
                  service.clock.schedule(
                      endNanos - nowNanos,
                      () -> {
                        counts.answeredCount += context.deadline().isExpired() ? 0 : 1;
                        permit.close();
                      });
                });
  }

  private void sendPoll() {
    var unused =
        service
            .gate
            .acquireAsync(new AdmissionRequest(RequestContext.DEFAULT, "poll", 0))
            .thenAccept(
                permit -> {
                  shedPollCount += permit.isGranted() ? 0 : 1;
                  service.gate.markAsynchronous(permit);
                  service.clock.schedule(
                      permit.isGranted() ? random.nextLong(10 * SECOND, 30 * SECOND) : SECOND,
                      () -> {
                        permit.close();
                        sendPoll();
                      });
                });
  }
}
