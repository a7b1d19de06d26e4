package dev.marisol.controls.admission;

import dev.marisol.controls.admission.SimulatedStack.Handler;
import dev.marisol.controls.admission.SimulatedStack.Pool;
import dev.marisol.controls.admission.SimulatedStack.Traffic;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleSupplier;
import java.util.function.DoubleUnaryOperator;

/** Services and incidents on a {@link SimulatedStack}. Each incident begins at {@link #START}. */
final class Incidents {
  static final double START = 10;
  static final double END = 30;

  /** A service with one bottleneck. {@code capacity} is its highest throughput per second. */
  enum Bottleneck {
    POOL(400),
    SMALL_POOL(400),
    SLOW_POOL(80),
    VERY_SLOW_POOL(25),
    LARGE_POOL(4000),
    EXPONENTIAL(400),
    HEAVY_TAILED(400),
    /** Throughput peaks at a concurrency of 8, and is a sixth of that at 32. */
    RETROGRADE(555),
    SHARED_CORES(400),
    /** Two of three requests are cache hits. */
    CACHED(1200),
    /** Nine of ten requests are cache hits. */
    MOSTLY_CACHED(4000),
    /** A remote call of 100 ms precedes the pool. */
    REMOTE_CALL_AND_POOL(400);

    final double capacity;

    Bottleneck(double capacity) {
      this.capacity = capacity;
    }

    /** {@code factor} multiplies the service time. */
    Handler createHandler(SimulatedStack stack, DoubleSupplier factor) {
      Pool unlimited = stack.new Pool(Integer.MAX_VALUE);
      DoubleUnaryOperator scale = seconds -> factor.getAsDouble() * stack.addJitter(seconds);
      Handler pool = stack.new Pool(10).serveFor(() -> scale.applyAsDouble(0.025));
      return switch (this) {
        case POOL -> pool;
        case SMALL_POOL -> stack.new Pool(2).serveFor(() -> scale.applyAsDouble(0.005));
        case SLOW_POOL -> stack.new Pool(8).serveFor(() -> scale.applyAsDouble(0.1));
        case VERY_SLOW_POOL -> stack.new Pool(8).serveFor(() -> scale.applyAsDouble(0.32));
        case LARGE_POOL -> stack.new Pool(200).serveFor(() -> scale.applyAsDouble(0.05));
        case EXPONENTIAL ->
            stack.new Pool(10)
                .serveFor(() -> scale.applyAsDouble(0.025 * stack.random.nextExponential()));
        case HEAVY_TAILED ->
            stack.new Pool(10).serveFor(() -> scale.applyAsDouble(stack.drawLognormal(0.025, 1.5)));
        case RETROGRADE ->
            unlimited.serveFor(
                () ->
                    scale.applyAsDouble(
                        0.0096 * (1 + StrictMath.pow(unlimited.getBusyCount() / 8.0, 3) / 2)));
        case SHARED_CORES ->
            unlimited.serveFor(
                () ->
                    scale.applyAsDouble(
                        0.01
                            * (0.25 + 1.5 * stack.random.nextDouble())
                            * Math.max(1, unlimited.getBusyCount() / 4.0)));
        case CACHED, MOSTLY_CACHED ->
            reply ->
                (stack.random.nextDouble() < 400 / capacity ? pool : stack.waitFor(() -> 0.001))
                    .handle(reply);
        case REMOTE_CALL_AND_POOL ->
            reply -> stack.schedule(stack.addJitter(0.1), () -> pool.handle(reply));
      };
    }
  }

  private Incidents() {}

  /** Returns a rate that ramps up to {@code usual}, and is {@code peak} during the incident. */
  static DoubleUnaryOperator createRate(double usual, double peak) {
    return seconds ->
        seconds >= START && seconds < END ? peak : usual * Math.min(1, 0.2 + seconds / 4);
  }

  /**
   * Multiplies the load and the service time during the incident, and returns the traffic.
   *
   * @param load the offered share of the usual capacity during the incident; otherwise it is 0.7
   */
  static List<Traffic> runOverload(
      SimulatedStack stack, Bottleneck service, double load, double slowdown, int routeCount) {
    Handler handler =
        service.createHandler(stack, () -> stack.isBetween(START, END) ? slowdown : 1);
    double routeCapacity = service.capacity / routeCount;
    List<Traffic> traffic = new ArrayList<>();
    for (int index = 0; index < routeCount; index++) {
      traffic.add(
          stack.addTraffic(
              "route-" + index, createRate(0.7 * routeCapacity, load * routeCapacity), handler));
    }
    stack.runUntil(END + 10);
    return traffic;
  }

  /**
   * Returns an API with a look-aside cache, in front of a service that queues without a bound for
   * six connections and can run 1,000 queries a second. The API tries three times for 600 ms each,
   * and then answers 504. The table is locked for {@code lockSeconds} from {@link #START}.
   *
   * @param keyCount the number of equally popular keys, which are cached for 2 s; 0 for no cache
   */
  static Handler createRetryingApi(SimulatedStack stack, double lockSeconds, int keyCount) {
    stack.timeoutSeconds = 2;
    Handler inventory =
        stack.new Pool(6)
            .serveFor(
                () ->
                    stack.drawLognormal(0.006, 0.5)
                        + (stack.isBetween(START, START + lockSeconds)
                            ? START + lockSeconds - stack.getSeconds()
                            : 0));
    Handler api = stack.retryOnTimeout(inventory, 0.6, 3);
    double[] expirySeconds = new double[Math.max(1, keyCount)];
    return reply -> {
      int key = stack.random.nextInt(expirySeconds.length);
      if (keyCount > 0 && stack.getSeconds() < expirySeconds[key]) {
        stack.schedule(stack.drawLognormal(0.002, 0.5), () -> reply.accept(true));
        return;
      }
      api.handle(
          isSuccess -> {
            expirySeconds[key] =
                isSuccess ? stack.getSeconds() + stack.addJitter(2) : expirySeconds[key];
            reply.accept(isSuccess);
          });
    };
  }

  static int countAnswered(List<Traffic> traffic, double from, double to) {
    return traffic.stream().mapToInt(kind -> kind.countAnswered(from, to)).sum();
  }

  static int countLost(List<Traffic> traffic, double from, double to) {
    return traffic.stream().mapToInt(kind -> kind.countLost(from, to)).sum();
  }

  static int countShed(List<Traffic> traffic, double from, double to) {
    return traffic.stream().mapToInt(kind -> kind.countShed(from, to)).sum();
  }
}
