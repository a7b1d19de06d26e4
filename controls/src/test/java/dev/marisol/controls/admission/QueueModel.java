package dev.marisol.controls.admission;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.ManualClock;
import dev.marisol.controls.Priority;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;

/** A FIFO queue with workers behind a controller, under Poisson arrivals on a manual clock. */
final class QueueModel {
  /** What happened during one call of {@link #run}. */
  static final class Totals {
    int offeredCount;
    int shedCount;
    int answeredCount;
    int lateCount;
    int criticalShedCount;
    long maxQueueNanos;
  }

  private record Request(Permit permit, Deadline deadline) {}

  private record Completion(long atNanos, Request request) {}

  private final ManualClock clock = new ManualClock();
  private final AdmissionController controller =
      new AdmissionController(QueueDelayLimit.DEFAULT, clock);
  private final Queue<Request> waiting = new ArrayDeque<>();
  private final Queue<Completion> running =
      new PriorityQueue<>(Comparator.comparingLong(Completion::atNanos));
  private final Random random;
  private final int workerCount;
  private final Duration timeout;

  QueueModel(long seed, int workerCount, Duration timeout) {
    this.random = new Random(seed);
    this.workerCount = workerCount;
    this.timeout = timeout;
  }

  /** Offers {@code rate} requests per second, of which every 50th is critical. */
  Totals run(double rate, Duration serviceTime, Duration duration) {
    Totals totals = new Totals();
    long endNanos = clock.nanoTime() + duration.toNanos();
    while (clock.nanoTime() < endNanos) {
      long arrivalNanos = clock.nanoTime() + (long) (random.nextExponential() * 1e9 / rate);
      while (!running.isEmpty() && running.element().atNanos() <= arrivalNanos) {
        completeRequest(totals);
        startRequests(serviceTime, totals);
      }
      clock.advanceTo(arrivalNanos);
      offerRequest(totals);
      startRequests(serviceTime, totals);
    }
    return totals;
  }

  private void offerRequest(Totals totals) {
    Priority priority = ++totals.offeredCount % 50 == 0 ? Priority.CRITICAL : Priority.NORMAL;
    Deadline deadline = clock.createDeadline(timeout);
    Permit permit = controller.acquire(priority, deadline);
    if (permit.isGranted()) {
      waiting.add(new Request(permit, deadline));
    } else {
      totals.shedCount++;
      totals.criticalShedCount += priority.isCritical() ? 1 : 0;
    }
  }

  private void startRequests(Duration serviceTime, Totals totals) {
    while (running.size() < workerCount && !waiting.isEmpty()) {
      Request request = waiting.remove();
      totals.maxQueueNanos = Math.max(totals.maxQueueNanos, request.deadline().getElapsedNanos());
      if (request.deadline().isExpired()) {
        request.permit().discard();
        totals.lateCount++;
      } else {
        request.permit().start();
        long serviceNanos = (long) (serviceTime.toNanos() * (0.5 + random.nextDouble()));
        running.add(new Completion(clock.nanoTime() + serviceNanos, request));
      }
    }
  }

  private void completeRequest(Totals totals) {
    Completion completion = running.remove();
    clock.advanceTo(completion.atNanos());
    completion.request().permit().close();
    if (completion.request().deadline().isExpired()) {
      totals.lateCount++;
    } else {
      totals.answeredCount++;
    }
  }
}
