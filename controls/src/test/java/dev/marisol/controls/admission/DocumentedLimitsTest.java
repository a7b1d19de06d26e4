package dev.marisol.controls.admission;

import static java.time.Duration.ofMillis;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.ManualClock;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Checks the limits that docs/controls.md states under "Admission". The server has five workers and
 * a service time of 5 ms, so each waiting request adds 1 ms to the wait.
 */
class DocumentedLimitsTest {
  private static final int WORKER_COUNT = 5;

  private final ManualClock clock = new ManualClock();
  private final AdmissionController controller =
      new AdmissionController(QueueDelayLimit.DEFAULT, clock);
  private final Queue<Permit> waiting = new ArrayDeque<>();
  private final Queue<Permit> running = new ArrayDeque<>();

  @BeforeEach
  void measureServiceTime() {
    for (int elapsedMillis = 0; elapsedMillis < 1000; elapsedMillis++) {
      waiting.add(controller.acquire(Priority.EXEMPT, Deadline.NONE));
      serveForOneMillisecond();
    }
  }

  /** Priority levels: 254 is a booking, 127 a read, and 1 to 253 the range of fills. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    // name, level, timeout, age, isRetry, maxWait, overload duration, expected limit
    "booking in a burst,              254, 1000,   0, false, 10000,    0, 840",
    "booking with a short timeout,    254,  200,   0, false, 10000,    0, 160",
    "retry of a booking,              254, 1000,   0, true,  10000,    0, 250",
    "booking 2 s into an overload,    254, 1000,   0, false, 10000, 2000, 440",
    "booking 5 s into an overload,    254, 1000,   0, false, 10000, 5000, 143",
    "old booking in an overload,      254, 1000, 100, false, 10000, 5000, 760",
    "read in a burst,                 127, 1000,   0, false, 10000,    0, 700",
    "read in an overload,             127, 1000,   0, false, 10000, 5000, 100",
    "popular fill in a burst,         253, 1000,   0, false,   633,    0, 630",
    "popular fill in an overload,     253, 1000,   0, false,   633, 5000, 121",
    "rare fill in a burst,              1, 1000,   0, false,   633,    0, 560",
    "rare fill in an overload,          1, 1000,   0, false,   633, 5000,  79",
    "refresh,                           0, 1000,   0, false,   633,    0,  29",
  })
  void admitsUpToTheDocumentedWait(
      String name,
      int level,
      long timeoutMillis,
      long ageMillis,
      boolean isRetry,
      long maxWaitMillis,
      int overloadMillis,
      int expectedLimitMillis) {
    Priority priority = new Priority(level);
    for (int elapsedMillis = 0; elapsedMillis < overloadMillis; elapsedMillis++) {
      fillQueue(createContext(priority, timeoutMillis, 0, false), maxWaitMillis);
      serveForOneMillisecond();
    }

    fillQueue(createContext(priority, timeoutMillis, ageMillis, isRetry), maxWaitMillis);

    assertThat(waiting.size()).as(name).isCloseTo(expectedLimitMillis, within(5));
  }

  private RequestContext createContext(
      Priority priority, long timeoutMillis, long ageMillis, boolean isRetry) {
    long startNanos = clock.nanoTime() - MILLISECONDS.toNanos(ageMillis);
    return new RequestContext(
        Deadline.of(clock, startNanos, MILLISECONDS.toNanos(timeoutMillis)), priority, isRetry);
  }

  private void fillQueue(RequestContext context, long maxWaitMillis) {
    while (true) {
      Permit permit = controller.acquire(context, MILLISECONDS.toNanos(maxWaitMillis));
      if (!permit.isGranted()) {
        return;
      }
      waiting.add(permit);
    }
  }

  private void serveForOneMillisecond() {
    clock.advance(ofMillis(1));
    if (running.size() == WORKER_COUNT) {
      running.remove().close();
    }
    Permit next = waiting.remove();
    next.start();
    running.add(next);
  }
}
