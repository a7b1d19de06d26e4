package dev.marisol.controls.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.ManualClock;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.SimulatedService.Counts;
import java.time.Duration;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A pool's gate and a route that it can shed only before a request starts, as {@link
 * InnerGateCheck} does. Every timeout is 1 s.
 */
class UnsheddableRouteTest {
  private static final long SECOND = 1_000_000_000;

  private static final class Service {
    final ManualClock clock = new ManualClock();
    final WorkerGate gate = WorkerGate.builder().scheduler(clock).build();
    final Random random;

    /** When each connection becomes free. */
    final long[] freeNanos;

    long queryNanos = 50_000_000;
    int queryCount;

    Service(int connectionCount, long seed) {
      freeNanos = LongStream.generate(clock::nanoTime).limit(connectionCount).toArray();
      random = new Random(seed);
    }

    /** Critical requests can be shed at the pool, and the others only before they start. */
    Counts scheduleLoad(Priority priority, int rate, int startSeconds, int endSeconds) {
      Counts counts = new Counts();
      for (long nanos = startSeconds * SECOND;
          nanos < endSeconds * SECOND;
          nanos += (long) (SECOND * random.nextExponential() / rate)) {
        counts.offeredCount++;
        clock.schedule(nanos, () -> submitRequest(priority, counts));
      }
      return counts;
    }

    private void submitRequest(Priority priority, Counts counts) {
      RequestContext context =
          new RequestContext(clock.createDeadline(Duration.ofSeconds(1)), priority, false);
      if (!priority.isCritical() && gate.findRefusal(context) != null) {
        counts.shedCount++;
        return;
      }
      var unused =
          gate.acquireAsync(
                  priority.isCritical() ? context : GatedDataSource.UNSHEDDABLE_FIRST_CONTEXT)
              .thenAccept(
                  permit -> {
                    if (permit.isGranted() || !priority.isCritical()) {
                      runQuery(permit, context, counts);
                    }
                  });
    }

    private void runQuery(Permit permit, RequestContext context, Counts counts) {
      int index = queryCount++ % freeNanos.length;
      freeNanos[index] = Math.max(freeNanos[index], clock.nanoTime()) + queryNanos;
      clock.schedule(
          freeNanos[index] - clock.nanoTime(),
          () -> {
            counts.answeredCount += context.deadline().isExpired() ? 0 : 1;
            permit.close();
          });
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {150, 300, 500})
  void slowdownWithoutABottleneckShedsNothing(int queryMillis) {
    Service service = new Service(1000, queryMillis);
    Counts counts = service.scheduleLoad(Priority.NORMAL, 100, 0, 30);
    service.clock.advance(Duration.ofSeconds(10));
    service.queryNanos = queryMillis * 1_000_000L;

    service.clock.advance(Duration.ofSeconds(25));

    assertThat(counts.shedCount).isZero();
  }

  @Test
  void backgroundSurgeCostsACriticalRouteNothing() {
    assertThat(measureMeanCriticalLoss(Priority.BACKGROUND)).isZero();
  }

  @Test
  void normalSurgeCostsACriticalRouteLessThanOneInFiveHundred() {
    assertThat(measureMeanCriticalLoss(Priority.NORMAL)).isLessThan(0.002);
  }

  @Test
  void requestThatCriticalOnesStarveIsRefusedAfterThreeSeconds() {
    Service service = new Service(5, 1);
    service.scheduleLoad(Priority.CRITICAL, 70, 0, 6);
    service.scheduleLoad(Priority.CRITICAL, 300, 6, 20);
    service.clock.advance(Duration.ofSeconds(10));

    var decision = service.gate.acquireAsync(GatedDataSource.UNSHEDDABLE_FIRST_CONTEXT);
    service.clock.advance(Duration.ofMillis(3100));

    assertThat(decision).isCompletedWithValueMatching(permit -> !permit.isGranted());
  }

  @Test
  @ExpectedToFail(
      value = "A limit that is lowered for a measurement can shed a burst of critical requests",
      withExceptions = AssertionError.class)
  void normalSurgeCostsACriticalRouteNothing() {
    assertThat(measureMeanCriticalLoss(Priority.NORMAL)).isZero();
  }

  @Test
  void routeWithFewUnsheddableMissesKeepsItsHits() {
    WorkerGate fullGate = new WorkerGate(1);
    var unused = fullGate.acquireAsync(RequestContext.DEFAULT);
    InnerGateCheck check = new InnerGateCheck(fullGate, 0);
    RequestContext context = RequestContext.DEFAULT.withPriority(Priority.BACKGROUND);
    Random random = new Random(1);

    for (long nanos = 0; nanos < 10 * SECOND; nanos += SECOND / 1000) {
      Permit refusal = check.findRefusal(context, nanos);
      if (random.nextDouble() > 0.12) {
        assertThat(refusal).isNull();
      } else if (refusal == null) {
        check.recordUnsheddableConnection(nanos);
      }
    }
  }

  /** The pool serves 100 queries/s, of which the critical route needs 70. */
  private static double measureMeanCriticalLoss(Priority surgePriority) {
    return LongStream.range(0, 20)
        .mapToDouble(
            seed -> {
              Service service = new Service(5, seed);
              Counts critical = service.scheduleLoad(Priority.CRITICAL, 70, 0, 20);
              service.scheduleLoad(surgePriority, 10, 0, 6);
              service.scheduleLoad(surgePriority, 200, 6, 20);
              service.clock.advance(Duration.ofSeconds(30));
              return 1 - (double) critical.answeredCount / critical.offeredCount;
            })
        .average()
        .orElseThrow();
  }
}
