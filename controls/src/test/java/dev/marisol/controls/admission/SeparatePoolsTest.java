package dev.marisol.controls.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.ManualClock;
import dev.marisol.controls.RequestContext;
import java.time.Duration;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two routes of one adaptive gate, each with a pool of its own, on a simulated clock. */
class SeparatePoolsTest {
  private static final long SECOND = 1_000_000_000;

  private final ManualClock clock = new ManualClock();
  private final WorkerGate gate = WorkerGate.builder().scheduler(clock).build();
  private final Random random = new Random(1);
  private Route fastRoute = new Route("fast", 2, 660);
  private final Route slowRoute = new Route("slow", 14, 72);

  @Test
  void eachOverloadedRouteKeepsItsPoolBusy() {
    offerLoad(0.7, 10);
    offerLoad(2, 10);
    fastRoute.answeredCount = 0;
    slowRoute.answeredCount = 0;

    offerLoad(2, 20);

    assertThat(fastRoute.answeredCount / 20.0).isGreaterThan(0.8 * fastRoute.capacity);
    assertThat(slowRoute.answeredCount / 20.0).isGreaterThan(0.8 * slowRoute.capacity);
  }

  /** The service times are 100 and 194 ms. */
  @Test
  @ExpectedToFail(
      value = "Routes with similar delays share one limit",
      withExceptions = AssertionError.class)
  void eachOverloadedRouteKeepsItsPoolBusyIfTheirDelaysAreSimilar() {
    fastRoute = new Route("fast", 60, 600);

    eachOverloadedRouteKeepsItsPoolBusy();
  }

  private void offerLoad(double loadFactor, int seconds) {
    double capacity = fastRoute.capacity + slowRoute.capacity;
    long endNanos = clock.nanoTime() + seconds * SECOND;
    while (clock.nanoTime() < endNanos) {
      clock.advanceTo(
          clock.nanoTime() + (long) (SECOND * random.nextExponential() / (loadFactor * capacity)));
      (random.nextDouble(capacity) < slowRoute.capacity ? slowRoute : fastRoute).submitRequest();
    }
  }

  private final class Route {
    final String name;

    /** The pool's highest throughput per second. */
    final double capacity;

    private final double serviceNanos;

    /** The time at which each connection is next free. */
    private final Queue<Long> freeNanos = new PriorityQueue<>();

    int answeredCount;

    Route(String name, int poolSize, double capacity) {
      this.name = name;
      this.capacity = capacity;
      this.serviceNanos = SECOND * poolSize / capacity;
      for (int index = 0; index < poolSize; index++) {
        freeNanos.add(clock.nanoTime());
      }
    }

    void submitRequest() {
      RequestContext context =
          RequestContext.DEFAULT.withDeadline(clock.createDeadline(Duration.ofSeconds(1)));
      var unused =
          gate.acquireAsync(new AdmissionRequest(context, name, 0))
              .thenAccept(permit -> runQuery(permit, context));
    }

    private void runQuery(Permit permit, RequestContext context) {
      if (!permit.isGranted()) {
        return;
      }
      long endNanos =
          Math.max(clock.nanoTime(), freeNanos.remove())
              + (long) (serviceNanos * random.nextDouble(0.95, 1.05));
      freeNanos.add(endNanos);
      clock.schedule(
          endNanos - clock.nanoTime(),
          () -> {
            answeredCount += context.deadline().isExpired() ? 0 : 1;
            permit.close();
          });
    }
  }
}
