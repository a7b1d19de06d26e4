package dev.marisol.controls.admission;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.ManualClock;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import java.util.Arrays;
import java.util.SplittableRandom;

/** A random service whose latency does not depend on its concurrency, behind a default gate. */
final class HealthyService {
  private static final int MAX_CONCURRENCY = 2000;

  private enum Distribution {
    CONSTANT,
    UNIFORM,
    EXPONENTIAL,
    LOGNORMAL,
    BIMODAL
  }

  private final ManualClock clock = new ManualClock();
  private final WorkerGate gate = WorkerGate.builder().scheduler(clock).build();
  private final SplittableRandom random;
  private final Distribution distribution;
  private final double[] routeServiceNanos;
  private final double concurrency;
  private final int burstSize;

  /** As a multiple of the route's service time, or 0 for no deadline. */
  private final double timeoutFactor;

  /** The service's speed changes by this factor in the middle of the run. */
  private final double slowdownFactor;

  private int shedCount;

  HealthyService(long seed) {
    random = new SplittableRandom(seed);
    distribution = Distribution.values()[random.nextInt(Distribution.values().length)];
    routeServiceNanos = new double[random.nextBoolean() ? 1 : random.nextInt(2, 20)];
    for (int route = 0; route < routeServiceNanos.length; route++) {
      routeServiceNanos[route] = drawLogUniform(1e6, 3e10);
    }
    concurrency = drawLogUniform(1, MAX_CONCURRENCY);
    burstSize = random.nextBoolean() ? 1 : (int) drawLogUniform(2, MAX_CONCURRENCY);
    timeoutFactor = random.nextBoolean() ? 0 : drawLogUniform(1.05, 100);
    slowdownFactor = random.nextBoolean() ? 1 : drawLogUniform(0.05, 20);
  }

  /** Offers at least {@code requestCount} requests, and returns the share that the gate shed. */
  double measureShedShare(int requestCount) {
    double meanServiceNanos = Arrays.stream(routeServiceNanos).average().orElseThrow();
    double burstIntervalNanos = burstSize * meanServiceNanos / concurrency;
    boolean hasOneRoutePerBurst = random.nextBoolean();
    int offeredCount = 0;
    while (offeredCount < requestCount) {
      double factor = 2 * offeredCount < requestCount ? 1 : slowdownFactor;
      int route = 0;
      for (int index = 0;
          index < burstSize && gate.getRunningCount() < 4 * MAX_CONCURRENCY;
          index++) {
        if (index == 0 || !hasOneRoutePerBurst) {
          route = random.nextInt(routeServiceNanos.length);
        }
        submitRequest(route, factor * routeServiceNanos[route]);
        offeredCount++;
      }
      clock.advanceTo(clock.nanoTime() + (long) (burstIntervalNanos * random.nextExponential()));
    }
    clock.advanceTo(clock.nanoTime() + 60_000_000_000L);
    return (double) shedCount / offeredCount;
  }

  private void submitRequest(int route, double meanNanos) {
    Deadline deadline =
        timeoutFactor == 0
            ? Deadline.NONE
            : Deadline.of(clock, clock.nanoTime(), (long) (timeoutFactor * meanNanos));
    RequestContext context = new RequestContext(deadline, Priority.NORMAL, false);
    long serviceNanos = (long) (meanNanos * drawMultiple());
    var unused =
        gate.acquireAsync(new AdmissionRequest(context, "route-" + route, 0))
            .thenAccept(
                permit -> {
                  shedCount += permit.isGranted() ? 0 : 1;
                  clock.schedule(serviceNanos, permit::close);
                });
  }

  private double drawMultiple() {
    return switch (distribution) {
      case CONSTANT -> 1;
      case UNIFORM -> 0.5 + random.nextDouble();
      case EXPONENTIAL -> random.nextExponential();
      case LOGNORMAL -> Math.exp(1.5 * random.nextGaussian() - 1.5 * 1.5 / 2);
      case BIMODAL -> random.nextInt(20) == 0 ? 10.5 : 0.5;
    };
  }

  private double drawLogUniform(double min, double max) {
    return min * Math.pow(max / min, random.nextDouble());
  }

  @Override
  public String toString() {
    return "%s, %d routes, concurrency %.0f, bursts of %d, timeout factor %.2f, slowdown %.2f"
        .formatted(
            distribution,
            routeServiceNanos.length,
            concurrency,
            burstSize,
            timeoutFactor,
            slowdownFactor);
  }
}
