package dev.marisol.controls.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.marisol.controls.ManualClock;
import dev.marisol.controls.Mode;
import dev.marisol.controls.RequestContext;
import dev.marisol.testing.SlowSimulation;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two routes share a server's threads, and one of them queries a pool of connections. */
@SlowSimulation
class SharedThreadsTest {
  private static final int THREAD_COUNT = 200;
  private static final long SECOND = 1_000_000_000;

  /** A FIFO pool whose tasks call {@link #releaseSlot} when they end. */
  private static final class Pool {
    final Queue<Runnable> tasks = new ArrayDeque<>();
    int freeCount;

    Pool(int size) {
      freeCount = size;
    }

    void submitTask(Runnable task) {
      tasks.add(task);
      startTask();
    }

    void releaseSlot() {
      freeCount++;
      startTask();
    }

    private void startTask() {
      if (freeCount > 0 && !tasks.isEmpty()) {
        freeCount--;
        tasks.remove().run();
      }
    }
  }

  private final ManualClock clock = new ManualClock();
  private final WorkerGate gate = WorkerGate.builder().scheduler(clock).build();
  private final Random random = new Random(1);
  private final Pool threads = new Pool(THREAD_COUNT);
  private Pool connections = new Pool(10);
  private double queryNanos = 25e6;
  private double routeRate = 280;
  private int maxQueuedCount = Integer.MAX_VALUE;
  private int pageCount;
  private int answeredPageCount;

  @ParameterizedTest
  @ValueSource(ints = {3, 10, 1000})
  void databaseSlowdownSparesARouteThatNeedsNoConnection(int factor) {
    offerLoad(5 * SECOND);
    queryNanos *= factor;
    offerLoad(20 * SECOND);
    clock.advanceTo(clock.nanoTime() + SECOND);

    assertThat(gate.getShedCount(ShedReason.QUEUE_DELAY) + gate.getShedCount(ShedReason.QUEUE_FULL))
        .isGreaterThan(2000);
    assertThat(answeredPageCount).isGreaterThan((int) (0.997 * pageCount));
  }

  @Test
  @ExpectedToFail(
      value = "Every thread is taken before a request is old enough to show a stall",
      withExceptions = AssertionError.class)
  void stallAtAHighRateSparesARouteThatNeedsNoConnection() {
    routeRate = 1000;
    connections = new Pool(THREAD_COUNT);
    offerLoad(5 * SECOND);
    queryNanos = 30.0 * SECOND;
    offerLoad(10 * SECOND);
    clock.advanceTo(clock.nanoTime() + SECOND);

    assertThat(answeredPageCount).isGreaterThan((int) (0.997 * pageCount));
  }

  /** The queries need 80% of the threads. */
  @ParameterizedTest
  @CsvSource({"300, false", "400, false", "400, true", "570, false", "570, true"})
  void doesNotShedASlowRouteWithoutABottleneck(int queryMillis, boolean wasFaster) {
    routeRate = 0.8 * THREAD_COUNT * 1000 / queryMillis;
    connections = new Pool(THREAD_COUNT);
    offerLoad(wasFaster ? 5 * SECOND : 0);
    queryNanos = 1e6 * queryMillis;
    offerLoad(120 * SECOND);

    assertThat(countSheds()).isLessThan(pageCount / 200);
  }

  @Test
  void randomBurstsOfASlowRouteMayUseEveryThread() {
    routeRate = 400;
    queryNanos = 400e6;
    connections = new Pool(THREAD_COUNT);
    offerLoad(120 * SECOND);

    assertThat(countSheds()).isLessThan(pageCount / 10_000);
  }

  @ParameterizedTest
  @ValueSource(doubles = {1.3, 2})
  void observeOnlyCountsTheExcessOnceTheBacklogFillsTheThreads(double loadFactor) {
    gate.setMode(Mode.OBSERVE_ONLY);
    offerLoad(5 * SECOND);
    routeRate = 400 * loadFactor;
    pageCount = 0;
    offerLoad(30 * SECOND);
    clock.advanceTo(clock.nanoTime() + 60 * SECOND);

    // There are as many queries as pages.
    assertThat((double) countSheds() / pageCount).isCloseTo(1 - 1 / loadFactor, within(0.05));
  }

  @Test
  @ExpectedToFail(
      value = "The requests that the server refuses never reach the gate",
      withExceptions = AssertionError.class)
  void observeOnlyCountsTheExcessAtAConnectionLimit() {
    gate.setMode(Mode.OBSERVE_ONLY);
    maxQueuedCount = 2000;
    offerLoad(5 * SECOND);
    routeRate = 800;
    offerLoad(10 * SECOND);
    long earlierShedCount = countSheds();
    pageCount = 0;
    offerLoad(20 * SECOND);

    assertThat((double) (countSheds() - earlierShedCount) / pageCount).isCloseTo(0.5, within(0.05));
  }

  private long countSheds() {
    return Stream.of(ShedReason.values()).mapToLong(gate::getShedCount).sum();
  }

  @Test
  void oneHungRequestDoesNotMakeASlowRouteStalled() {
    connections = new Pool(THREAD_COUNT);
    queryNanos = 570e6;
    var unused = gate.acquireAsync(new AdmissionRequest(RequestContext.DEFAULT, "query", 0));
    offerLoad(120 * SECOND);

    assertThat(gate.getShedCount(ShedReason.QUEUE_FULL)).isLessThan(pageCount / 200);
  }

  /** Offers {@code routeRate} requests/s to each route. */
  private void offerLoad(long durationNanos) {
    for (long endNanos = clock.nanoTime() + durationNanos; clock.nanoTime() < endNanos; ) {
      clock.advanceTo(
          clock.nanoTime() + (long) (SECOND * random.nextExponential() / (2 * routeRate)));
      boolean isPage = random.nextBoolean();
      long arrivalNanos = clock.nanoTime();
      pageCount += isPage ? 1 : 0;
      if (threads.tasks.size() < maxQueuedCount) {
        threads.submitTask(() -> handleRequest(isPage, arrivalNanos));
      }
    }
  }

  private void handleRequest(boolean isPage, long arrivalNanos) {
    AdmissionRequest request =
        new AdmissionRequest(
            RequestContext.DEFAULT,
            isPage ? "page" : "query",
            clock.nanoTime() - arrivalNanos,
            (double) (THREAD_COUNT - threads.freeCount) / THREAD_COUNT);
    var unused =
        gate.acquireAsync(request)
            .thenAccept(
                permit -> {
                  if (isPage || !permit.isGranted()) {
                    clock.schedule(2_000_000, () -> finishRequest(permit, isPage, arrivalNanos));
                  } else {
                    connections.submitTask(() -> runQuery(permit, arrivalNanos));
                  }
                });
  }

  private void runQuery(Permit permit, long arrivalNanos) {
    clock.schedule(
        (long) (queryNanos * (0.5 + random.nextDouble())),
        () -> {
          connections.releaseSlot();
          finishRequest(permit, /* isPage= */ false, arrivalNanos);
        });
  }

  private void finishRequest(Permit permit, boolean isPage, long arrivalNanos) {
    boolean isAnswered = permit.isGranted() && clock.nanoTime() - arrivalNanos < SECOND;
    answeredPageCount += isPage && isAnswered ? 1 : 0;
    permit.close();
    threads.releaseSlot();
  }
}
