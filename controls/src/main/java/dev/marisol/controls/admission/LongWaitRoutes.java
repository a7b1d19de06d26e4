package dev.marisol.controls.admission;

import dev.marisol.controls.NanoClock;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The routes of a gate whose requests wait for seconds without a thread, as long polls do. They
 * would hide the concurrency of other routes, so they use a queue with a limit of its own. That
 * still protects a route whose waits are real work. Thread-safe.
 */
final class LongWaitRoutes {
  private static final long UPDATE_INTERVAL_NANOS = 1_000_000_000;

  private final GateQueue mainQueue;
  private final GateQueue longWaitQueue;
  private final NanoClock clock;
  private final Set<String> routes = ConcurrentHashMap.newKeySet();
  private final AtomicLong updateNanos;

  LongWaitRoutes(GateQueue mainQueue, GateQueue longWaitQueue, NanoClock clock) {
    this.mainQueue = mainQueue;
    this.longWaitQueue = longWaitQueue;
    this.clock = clock;
    this.updateNanos = new AtomicLong(clock.nanoTime());
  }

  boolean containsRoute(String route) {
    long nowNanos = clock.nanoTime();
    long lastNanos = updateNanos.get();
    if (nowNanos - lastNanos >= UPDATE_INTERVAL_NANOS
        && updateNanos.compareAndSet(lastNanos, nowNanos)) {
      routes.removeIf(longWaitQueue::isFastRoute);
      routes.addAll(mainQueue.suspendLongWaitRoutes());
    }
    return routes.contains(route);
  }
}
