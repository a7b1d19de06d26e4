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
  private static final double MAX_SLOWDOWN_FACTOR = 100;

  /** Slowdowns in faster succession cannot be told from a growing queue. */
  private static final int MIN_PART_SERVICE_TIMES = 10;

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
  private final double burstIntervalNanos;
  private final double minPartNanos;

  /** As a multiple of the route's service time, or 0 for no deadline. */
  private final double timeoutFactor;

  /** The factors on the service time in consecutive parts of the run. */
  private final double[] slowdownFactors;

  private int shedCount;

  HealthyService(long seed) {
    this(seed, MAX_CONCURRENCY);
  }

  /** {@code peakConcurrency} bounds a service whose speed changes more than once. */
  HealthyService(long seed, int peakConcurrency) {
    random = new SplittableRandom(seed);
    distribution = Distribution.values()[random.nextInt(Distribution.values().length)];
    routeServiceNanos = new double[random.nextBoolean() ? 1 : random.nextInt(2, 20)];
    for (int route = 0; route < routeServiceNanos.length; route++) {
      routeServiceNanos[route] = drawLogUniform(1e6, 3e10);
    }
    burstSize = random.nextBoolean() ? 1 : (int) drawLogUniform(2, MAX_CONCURRENCY);
    timeoutFactor = random.nextBoolean() ? 0 : drawLogUniform(1.05, 100);
    slowdownFactors = new double[random.nextInt(1, 6)];
    slowdownFactors[0] = 1;
    boolean onlySlows = random.nextBoolean();
    for (int part = 1; part < slowdownFactors.length; part++) {
      double step = onlySlows ? drawLogUniform(1.2, 6) : drawLogUniform(0.05, 20);
      slowdownFactors[part] = Math.min(MAX_SLOWDOWN_FACTOR, slowdownFactors[part - 1] * step);
    }
    double maxFactor = Arrays.stream(slowdownFactors).max().orElseThrow();
    double meanServiceNanos = Arrays.stream(routeServiceNanos).average().orElseThrow();
    double maxServiceNanos = Arrays.stream(routeServiceNanos).max().orElseThrow();
    boolean changesRepeatedly = slowdownFactors.length > 2;
    minPartNanos = changesRepeatedly ? MIN_PART_SERVICE_TIMES * maxServiceNanos : 0;
    // Bounds the number of requests in a part.
    double maxConcurrency =
        changesRepeatedly
            ? peakConcurrency * meanServiceNanos / maxServiceNanos / maxFactor
            : MAX_CONCURRENCY;
    concurrency = drawLogUniform(changesRepeatedly ? maxConcurrency / 4 : 1, maxConcurrency);
    burstIntervalNanos = burstSize * meanServiceNanos / concurrency;
  }

  /** Offers at least {@code requestCount} requests, and returns the share that the gate shed. */
  double measureShedShare(int requestCount) {
    boolean hasOneRoutePerBurst = random.nextBoolean();
    int minPartSize = (int) drawLogUniform(100, requestCount / 2.0);
    int offeredCount = 0;
    for (int part = 0; part < slowdownFactors.length; part++) {
      double factor = slowdownFactors[part];
      long endNanos = clock.nanoTime() + (long) (factor * minPartNanos);
      int endCount = part == slowdownFactors.length - 1 ? requestCount : offeredCount + minPartSize;
      while (offeredCount < endCount || clock.nanoTime() - endNanos < 0) {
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
      case LOGNORMAL -> StrictMath.exp(1.5 * random.nextGaussian() - 1.5 * 1.5 / 2);
      case BIMODAL -> random.nextInt(20) == 0 ? 10.5 : 0.5;
    };
  }

  private double drawLogUniform(double min, double max) {
    return min * StrictMath.pow(max / min, random.nextDouble());
  }

  @Override
  public String toString() {
    return "%s, %d routes, concurrency %.0f, bursts of %d, timeout factor %.2f, slowdowns %s"
        .formatted(
            distribution,
            routeServiceNanos.length,
            concurrency,
            burstSize,
            timeoutFactor,
            Arrays.stream(slowdownFactors).mapToObj("%.2f"::formatted).toList());
  }
}
