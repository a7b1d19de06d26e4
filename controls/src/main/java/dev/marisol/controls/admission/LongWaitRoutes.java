package dev.marisol.controls.admission;

import dev.marisol.controls.NanoClock;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The routes of a gate whose requests wait for seconds without a thread, as long polls do. They
 * would hide the concurrency of other routes, so as many as are usually open use a second queue.
 * Their waits may be real work on a shared resource, so any excess stays in the main queue, under
 * its limit and priorities. Thread-safe. See journal/open-polls-hide-overload.md.
 */
final class LongWaitRoutes {
  private static final long UPDATE_INTERVAL_NANOS = 1_000_000_000;

  /** A route is steady if this many consecutive counts differ by at most this ratio. */
  private static final int WINDOW_SIZE = 8;

  private static final double MAX_STEADY_RATIO = 1.25;

  /** In standard deviations. A deeper dip between the first and last count is a broadcast. */
  private static final int MAX_RANDOM_DIP = 5;

  private final GateQueue mainQueue;
  private final GateQueue longWaitQueue;
  private final NanoClock clock;
  private final Map<String, Baseline> baselines = new ConcurrentHashMap<>();
  private final AtomicLong updateNanos;

  /** How many requests of a route were open when it was last steady and no route was overloaded. */
  private static final class Baseline {
    private final Deque<Integer> recentCounts = new ArrayDeque<>();
    private int fastUpdateCount;
    volatile int count;

    /**
     * Returns whether the route has stopped waiting long. Polls look fast for a few seconds after
     * they have moved, or after a broadcast, since the shortest end first.
     */
    synchronized boolean recordSpeed(boolean isFast) {
      fastUpdateCount = isFast ? fastUpdateCount + 1 : 0;
      return fastUpdateCount >= (count == 0 ? 1 : WINDOW_SIZE);
    }

    synchronized void recordCount(int openCount, boolean mayBeOverloaded) {
      if (mayBeOverloaded) {
        recentCounts.clear();
        return;
      }
      recentCounts.add(openCount);
      if (recentCounts.size() == WINDOW_SIZE) {
        int maxCount = Collections.max(recentCounts);
        int minCount = Collections.min(recentCounts);
        if (maxCount - minCount > MAX_RANDOM_DIP * Math.sqrt(maxCount)) {
          minCount = Math.min(recentCounts.getFirst(), openCount);
        }
        if (maxCount <= MAX_STEADY_RATIO * minCount) {
          count = maxCount;
        }
        recentCounts.remove();
      }
    }
  }

  LongWaitRoutes(GateQueue mainQueue, GateQueue longWaitQueue, NanoClock clock) {
    this.mainQueue = mainQueue;
    this.longWaitQueue = longWaitQueue;
    this.clock = clock;
    this.updateNanos = new AtomicLong(clock.nanoTime());
  }

  /** Returns whether the next request of {@code route} belongs in the second queue. */
  boolean hasRoom(String route) {
    long nowNanos = clock.nanoTime();
    long lastNanos = updateNanos.get();
    if (nowNanos - lastNanos >= UPDATE_INTERVAL_NANOS
        && updateNanos.compareAndSet(lastNanos, nowNanos)) {
      updateBaselines();
    }
    Baseline baseline = baselines.get(route);
    return baseline != null && computeRoom(route, baseline) > 0;
  }

  private int computeRoom(String route, Baseline baseline) {
    return baseline.count - longWaitQueue.getOpenCount(route) - mainQueue.getSuspendedCount(route);
  }

  private void updateBaselines() {
    baselines.forEach(
        (route, baseline) -> {
          if (baseline.recordSpeed(
              (baseline.count == 0 ? mainQueue : longWaitQueue).isFastRoute(route))) {
            baselines.remove(route);
          }
        });
    mainQueue.findLongWaitRoutes().forEach(route -> baselines.putIfAbsent(route, new Baseline()));
    // A limit must hold for a route that has stalled, or whose backlog delays another.
    boolean mayBeOverloaded = mainQueue.mayBeOverloaded(baselines.keySet());
    baselines.forEach(
        (route, baseline) -> {
          baseline.recordCount(
              mainQueue.getOpenCount(route) + longWaitQueue.getOpenCount(route), mayBeOverloaded);
          if (!mayBeOverloaded) {
            mainQueue.suspendRequests(route, Math.max(0, computeRoom(route, baseline)));
          }
        });
  }
}
