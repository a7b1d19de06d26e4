package dev.marisol.controls.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.ManualClock;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.SimulatedService.Counts;
import java.time.Duration;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A background route shares an overloaded pool of 8 connections, with queries of 100 ms. */
class LateBackgroundRouteTest {
  private static final long QUERY_NANOS = 100_000_000;
  private static final long SECOND = 1_000_000_000;

  private final ManualClock clock = new ManualClock();
  private final WorkerGate gate = WorkerGate.builder().scheduler(clock).build();

  /** When each connection becomes free. */
  private final long[] freeNanos = LongStream.generate(clock::nanoTime).limit(8).toArray();

  private int queryCount;

  @ParameterizedTest
  @ValueSource(ints = {0, 600, 2000, 8400, 8490, 8520})
  void isShedFirstWheneverItBegins(int delayMillis) {
    Random random = new Random(delayMillis);
    scheduleLoad(Priority.NORMAL, 30, 0, 5 * SECOND, random);
    scheduleLoad(Priority.NORMAL, 160, 5 * SECOND, 35 * SECOND, random);
    scheduleLoad(
        Priority.BACKGROUND, 5, 5 * SECOND + delayMillis * 1_000_000L, 15 * SECOND, random);
    Counts background = scheduleLoad(Priority.BACKGROUND, 5, 15 * SECOND, 35 * SECOND, random);

    clock.advance(Duration.ofSeconds(40));

    assertThat(background.getShedShare()).isGreaterThan(0.9);
  }

  private Counts scheduleLoad(
      Priority priority, int rate, long startNanos, long endNanos, Random random) {
    Counts counts = new Counts();
    AdmissionRequest request =
        new AdmissionRequest(RequestContext.DEFAULT.withPriority(priority), priority.toString(), 0);
    for (long nanos = startNanos;
        nanos < endNanos;
        nanos += (long) (SECOND * random.nextExponential() / rate)) {
      counts.offeredCount++;
      clock.schedule(
          nanos,
          () -> {
            var unused = gate.acquireAsync(request).thenAccept(permit -> runQuery(permit, counts));
          });
    }
    return counts;
  }

  private void runQuery(Permit permit, Counts counts) {
    if (!permit.isGranted()) {
      counts.shedCount++;
      return;
    }
    int index = queryCount++ % freeNanos.length;
    freeNanos[index] = Math.max(freeNanos[index], clock.nanoTime()) + QUERY_NANOS;
    clock.schedule(freeNanos[index] - clock.nanoTime(), permit::close);
  }
}
