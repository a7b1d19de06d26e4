package dev.marisol.controls.admission;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.ManualClock;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.DoubleUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Clients, a gate and a service on a simulated clock. Arrivals are a Poisson process. All times are
 * in seconds from the start of the run.
 */
final class SimulatedStack {
  /** Work that reports whether it succeeded. */
  @FunctionalInterface
  interface Handler {
    void handle(Consumer<Boolean> reply);
  }

  /** A FIFO queue without a bound, in front of {@code size} servers. It never cancels work. */
  final class Pool {
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final int size;
    private int busyCount;

    Pool(int size) {
      this.size = size;
    }

    Handler serveFor(DoubleSupplier seconds) {
      return reply ->
          acquireSlot(
              () ->
                  schedule(
                      seconds.getAsDouble(),
                      () -> {
                        releaseSlot();
                        reply.accept(true);
                      }));
    }

    int getBusyCount() {
      return busyCount;
    }

    private void acquireSlot(Runnable task) {
      tasks.add(task);
      startTasks();
    }

    private void releaseSlot() {
      busyCount--;
      startTasks();
    }

    private void startTasks() {
      while (busyCount < size && !tasks.isEmpty()) {
        busyCount++;
        tasks.remove().run();
      }
    }
  }

  /** The requests of one kind. */
  final class Traffic {
    Priority priority = Priority.NORMAL;

    double timeoutSeconds = SimulatedStack.this.timeoutSeconds;

    /** How long the client takes to send its body. */
    double uploadSeconds;

    /** Whether the client waits for an answer without a timeout. */
    boolean isLongPoll;

    private final String route;
    private final Handler handler;
    private final List<double[]> requests = new ArrayList<>();

    private Traffic(String route, Handler handler) {
      this.route = route;
      this.handler = handler;
    }

    /** Returns how many requests that arrived in the interval were answered in time. */
    int countAnswered(double from, double to) {
      return count(from, to, ANSWERED);
    }

    int countShed(double from, double to) {
      return count(from, to, SHED);
    }

    int countLost(double from, double to) {
      return count(from, to, SHED) + count(from, to, FAILED);
    }

    private int count(double from, double to, int result) {
      return (int)
          requests.stream()
              .filter(request -> request[0] >= from && request[0] < to && request[1] == result)
              .count();
    }
  }

  private static final int FAILED = 0;
  private static final int ANSWERED = 1;
  private static final int SHED = 2;
  private static final double RATE_STEP_SECONDS = 0.01;

  final ManualClock clock = new ManualClock();
  final SplittableRandom random;
  final WorkerGate gate;
  double timeoutSeconds = 1;
  boolean sendsDeadline = true;

  /** The server's threads, or null for a server such as a proxy that needs none. */
  @Nullable Pool threads;

  /** Requests bypass the gate until this time. */
  double gateStartSeconds;

  private final long originNanos = clock.nanoTime();
  private double endSeconds = Double.POSITIVE_INFINITY;

  /** The gate has the healthy latency of the proxy. */
  SimulatedStack(long seed) {
    this(seed, WorkerGate.builder().healthyTimeoutShare(0.67));
  }

  SimulatedStack(long seed, WorkerGate.Builder builder) {
    gate = builder.scheduler(clock).build();
    random = new SplittableRandom(seed);
  }

  double getSeconds() {
    return (clock.nanoTime() - originNanos) / 1e9;
  }

  boolean isBetween(double from, double to) {
    return getSeconds() >= from && getSeconds() < to;
  }

  void schedule(double seconds, Runnable task) {
    clock.schedule((long) (seconds * 1e9), task);
  }

  /** Returns {@code seconds} with a uniform error of 5%. */
  double addJitter(double seconds) {
    return seconds * (0.95 + 0.1 * random.nextDouble());
  }

  /** Returns a lognormal time with a mean of {@code seconds}. */
  double drawLognormal(double seconds, double sigma) {
    return seconds * StrictMath.exp(sigma * random.nextGaussian() - sigma * sigma / 2);
  }

  /** Returns work without a bottleneck. */
  Handler waitFor(DoubleSupplier seconds) {
    return reply -> schedule(seconds.getAsDouble(), () -> reply.accept(true));
  }

  /** Returns a caller that gives up on each attempt after {@code seconds}, and at last fails. */
  Handler retryOnTimeout(Handler target, double seconds, int attemptCount) {
    return reply -> {
      boolean[] hasEnded = {false};
      Consumer<Runnable> endOnce =
          action -> {
            if (!hasEnded[0]) {
              hasEnded[0] = true;
              action.run();
            }
          };
      target.handle(isSuccess -> endOnce.accept(() -> reply.accept(isSuccess)));
      Runnable giveUp =
          attemptCount == 1
              ? () -> reply.accept(false)
              : () -> retryOnTimeout(target, seconds, attemptCount - 1).handle(reply);
      schedule(seconds, () -> endOnce.accept(giveUp));
    };
  }

  /** Adds requests that arrive {@code rate} times a second, which is a function of the time. */
  Traffic addTraffic(String route, DoubleUnaryOperator rate, Handler handler) {
    Traffic traffic = new Traffic(route, handler);
    scheduleArrivals(traffic, rate, random.split());
    return traffic;
  }

  private void scheduleArrivals(
      Traffic traffic, DoubleUnaryOperator rate, SplittableRandom arrivals) {
    if (getSeconds() < endSeconds) {
      double stepRate = rate.applyAsDouble(getSeconds());
      for (double offset = arrivals.nextExponential() / stepRate;
          offset < RATE_STEP_SECONDS;
          offset += arrivals.nextExponential() / stepRate) {
        schedule(offset, () -> sendRequest(traffic));
      }
      schedule(RATE_STEP_SECONDS, () -> scheduleArrivals(traffic, rate, arrivals));
    }
  }

  /** Sends requests until {@code seconds}, and then lets them end. */
  void runUntil(double seconds) {
    endSeconds = seconds;
    clock.advanceTo(originNanos + (long) ((seconds + 70) * 1e9));
  }

  private void sendRequest(Traffic traffic) {
    double[] request = {getSeconds(), FAILED};
    traffic.requests.add(request);
    long arrivalNanos = clock.nanoTime();
    Pool server = threads;
    if (server == null) {
      admitRequest(traffic, request, arrivalNanos, 0, () -> {});
    } else {
      server.acquireSlot(
          () ->
              admitRequest(
                  traffic,
                  request,
                  arrivalNanos,
                  (double) server.busyCount / server.size,
                  () -> schedule(0.0001, server::releaseSlot)));
    }
  }

  private void admitRequest(
      Traffic traffic,
      double[] request,
      long arrivalNanos,
      double busyThreadShare,
      Runnable onEnd) {
    Deadline deadline =
        sendsDeadline
            ? Deadline.of(clock, arrivalNanos, (long) (traffic.timeoutSeconds * 1e9))
            : Deadline.NONE;
    Priority priority = getSeconds() < gateStartSeconds ? Priority.EXEMPT : traffic.priority;
    var unused =
        gate.acquireAsync(
                new AdmissionRequest(
                    new RequestContext(deadline, priority, false),
                    traffic.route,
                    clock.nanoTime() - arrivalNanos,
                    busyThreadShare))
            .thenAccept(
                permit -> {
                  if (permit.isGranted()) {
                    runRequest(traffic, request, permit, onEnd);
                  } else {
                    request[1] = SHED;
                    onEnd.run();
                  }
                });
  }

  private void runRequest(Traffic traffic, double[] request, Permit permit, Runnable onEnd) {
    if (traffic.isLongPoll) {
      gate.markAsynchronous(permit);
    }
    Consumer<Boolean> reply =
        isSuccess -> {
          boolean isInTime =
              traffic.isLongPoll
                  || getSeconds() - request[0] < traffic.timeoutSeconds + traffic.uploadSeconds;
          request[1] = isSuccess && isInTime ? ANSWERED : FAILED;
          if (isSuccess) {
            permit.close();
          } else {
            permit.closeAsFailure();
          }
          onEnd.run();
        };
    permit.pause();
    schedule(
        traffic.uploadSeconds,
        () -> {
          permit.resume();
          traffic.handler.handle(reply);
        });
  }
}
