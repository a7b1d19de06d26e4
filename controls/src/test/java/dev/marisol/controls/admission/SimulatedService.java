package dev.marisol.controls.admission;

import dev.marisol.controls.ManualClock;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Random;

/**
 * A service behind an adaptive gate on a simulated clock, with Poisson arrivals and a 1 s timeout.
 */
final class SimulatedService {
  /**
   * The resource that limits the service. {@code capacity} is its highest throughput per second.
   */
  enum Model {
    POOL(10, 400),
    SMALL_POOL(2, 400),
    SLOW_SMALL_POOL(2, 25),
    LARGE_POOL(200, 4000),
    EXPONENTIAL(10, 400),
    HEAVY_TAILED(10, 400),
    HEAVY_TAILED_LARGE_POOL(60, 2400),
    RETROGRADE(Integer.MAX_VALUE, 555),
    MIXED_ROUTES(16, 734),
    /** Two of three requests on its one route are cache hits, and need no connection. */
    CACHED(10, 1200),
    /** Requests of uneven cost share four cores. */
    SHARED_CORES(Integer.MAX_VALUE, 400),
    UNLIMITED(Integer.MAX_VALUE, 400);

    final int poolSize;
    final double capacity;

    Model(int poolSize, double capacity) {
      this.poolSize = poolSize;
      this.capacity = capacity;
    }
  }

  /** The outcomes of the requests that arrived in one call of {@link #offerLoad}. */
  static final class Counts {
    int offeredCount;
    int answeredCount;
    int shedCount;

    double getShedShare() {
      return (double) shedCount / offeredCount;
    }

    /** Returns the share that was neither answered within the timeout nor shed. */
    double getLateShare() {
      return (double) (offeredCount - answeredCount - shedCount) / offeredCount;
    }
  }

  final ManualClock clock = new ManualClock();
  final WorkerGate gate;
  private final Model model;
  private final Random random;
  private final Queue<Runnable> poolQueue = new ArrayDeque<>();
  private int busyCount;
  double slowdownFactor = 1;
  int routeCount = 1;
  int requestsPerMiss = 3;
  boolean sendsDeadline = true;
  boolean isAsynchronous;

  /** The share of the requests of {@link Model#CACHED} that are critical misses. */
  double criticalShare;

  final Counts criticalCounts = new Counts();

  SimulatedService(Model model, long seed) {
    this(model, seed, ConcurrencyLimit.ADAPTIVE);
  }

  SimulatedService(Model model, long seed, ConcurrencyLimit limit) {
    this.gate = WorkerGate.builder().limit(limit).scheduler(clock).build();
    this.model = model;
    this.random = new Random(seed);
  }

  Counts offerLoad(double loadFactor, int seconds) {
    Counts counts = new Counts();
    long endNanos = clock.nanoTime() + Duration.ofSeconds(seconds).toNanos();
    while (clock.nanoTime() < endNanos) {
      clock.advanceTo(
          clock.nanoTime()
              + (long) (1e9 * random.nextExponential() / (loadFactor * model.capacity)));
      submitRequest(counts);
    }
    return counts;
  }

  /** Lets every request end, without new arrivals. */
  void drainRequests() {
    clock.advance(Duration.ofHours(1));
  }

  private void submitRequest(Counts otherCounts) {
    boolean isCritical = criticalShare > 0 && random.nextDouble() < criticalShare;
    Counts counts = isCritical ? criticalCounts : otherCounts;
    counts.offeredCount++;
    boolean isSlowRoute = model == Model.MIXED_ROUTES && random.nextInt(10) == 0;
    RequestContext context =
        RequestContext.DEFAULT
            .withPriority(isCritical ? Priority.CRITICAL : Priority.NORMAL)
            .withDeadline(clock.createDeadline(Duration.ofSeconds(1)));
    String route = isSlowRoute ? "slow" : "route-" + random.nextInt(routeCount);
    var unused =
        gate.acquireAsync(
                new AdmissionRequest(sendsDeadline ? context : RequestContext.DEFAULT, route, 0))
            .thenAccept(
                permit -> {
                  if (!permit.isGranted()) {
                    counts.shedCount++;
                    return;
                  }
                  if (isAsynchronous) {
                    gate.markAsynchronous(permit);
                  }
                  if (model == Model.CACHED && !isCritical && random.nextInt(requestsPerMiss) > 0) {
                    counts.answeredCount++;
                    clock.schedule(1_000_000, permit::close);
                    return;
                  }
                  poolQueue.add(
                      () ->
                          clock.schedule(
                              (long) (1e6 * slowdownFactor * drawServiceMillis(isSlowRoute)),
                              () -> {
                                busyCount--;
                                counts.answeredCount += context.deadline().isExpired() ? 0 : 1;
                                startQueuedWork();
                                permit.close();
                              }));
                  startQueuedWork();
                });
  }

  private void startQueuedWork() {
    while (busyCount < model.poolSize && !poolQueue.isEmpty()) {
      busyCount++;
      poolQueue.remove().run();
    }
  }

  private double drawServiceMillis(boolean isSlowRoute) {
    double jitter = 0.95 + 0.1 * random.nextDouble();
    return switch (model) {
      case POOL, SMALL_POOL, SLOW_SMALL_POOL, LARGE_POOL ->
          jitter * 1000 * model.poolSize / model.capacity;
      case EXPONENTIAL -> 25 * random.nextExponential();
      case HEAVY_TAILED, HEAVY_TAILED_LARGE_POOL ->
          25 * Math.exp(1.5 * random.nextGaussian() - 1.5 * 1.5 / 2);
      case RETROGRADE -> jitter * 9.6 * (1 + Math.pow(busyCount / 8.0, 3) / 2);
      case SHARED_CORES -> 10 * (0.25 + 1.5 * random.nextDouble()) * Math.max(1, busyCount / 4.0);
      case CACHED -> jitter * 25;
      case MIXED_ROUTES -> jitter * (isSlowRoute ? 200 : 2);
      case UNLIMITED -> jitter * 25;
    };
  }
}
