package dev.marisol.controls.admission;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.Mode;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Admission for a blocking service: a FIFO queue in front of a fixed number of workers. The queue
 * that would form inside a connection pool forms here, where its controller can measure it.
 * Thread-safe.
 *
 * <p>The gate follows its controller's {@link Mode}. In {@code OBSERVE_ONLY} it queues but refuses
 * nothing. In {@code OFF}, and for {@link Priority#EXEMPT}, it neither queues nor measures.
 */
public final class WorkerGate {
  /** Half of the default thread pool of Jetty and of Tomcat. */
  private static final int DEFAULT_MAX_WAITING_COUNT = 100;

  /** The rest of the queue is reserved for critical requests. */
  private static final double ORDINARY_QUEUE_SHARE = 0.8;

  private final AdmissionController controller;
  private final Semaphore workers;
  private final int maxWaitingCount;

  /** Creates a gate with a default controller, that blocks at most 100 threads. */
  public WorkerGate(int workerCount) {
    this(workerCount, DEFAULT_MAX_WAITING_COUNT, new AdmissionController());
  }

  /**
   * Creates a gate.
   *
   * @param workerCount how many requests may run at once, such as the size of a connection pool
   * @param maxWaitingCount how many threads may block here, give or take those arriving at the same
   *     instant. Keep it below the server's thread count less {@code workerCount}, or requests
   *     queue unseen for a thread
   * @param controller a controller that nothing else acquires from
   */
  public WorkerGate(int workerCount, int maxWaitingCount, AdmissionController controller) {
    if (workerCount < 1) {
      throw new IllegalArgumentException("workerCount must be at least 1, got " + workerCount);
    }
    if (maxWaitingCount < 1) {
      throw new IllegalArgumentException(
          "maxWaitingCount must be at least 1, got " + maxWaitingCount);
    }
    this.controller = controller;
    this.workers = new Semaphore(workerCount, /* fair= */ true);
    this.maxWaitingCount = maxWaitingCount;
  }

  /**
   * Returns a refusal at once, or blocks until a worker is free and returns a started permit. A
   * request whose deadline expires in the queue is refused then. Close the permit on every path.
   *
   * @throws InterruptedException if interrupted while waiting, in which case nothing is held
   */
  public Permit acquire(RequestContext context) throws InterruptedException {
    Mode mode = controller.getMode();
    if (mode == Mode.OFF || context.priority().equals(Priority.EXEMPT)) {
      return UntrackedPermit.GRANTED;
    }
    boolean isEnforced = mode == Mode.ENFORCE;
    if (isEnforced && isQueueFull(context.priority())) {
      return controller.recordShed(ShedReason.QUEUE_FULL);
    }
    Permit permit = controller.acquire(context.priority(), context.deadline());
    if (!permit.isGranted()) {
      return permit;
    }
    boolean hasWorker = false;
    try {
      hasWorker = waitForWorker(isEnforced ? context.deadline() : Deadline.NONE);
    } finally {
      if (!hasWorker) {
        permit.discard();
      }
    }
    if (!hasWorker) {
      return controller.recordShed(ShedReason.DEADLINE_EXPIRED);
    }
    permit.start();
    return new WorkerPermit(permit);
  }

  /** Returns the controller, for its measurements and its mode. */
  public AdmissionController getController() {
    return controller;
  }

  private boolean isQueueFull(Priority priority) {
    int limit =
        priority.isCritical()
            ? maxWaitingCount
            : (int) Math.ceil(ORDINARY_QUEUE_SHARE * maxWaitingCount);
    // Requests that are about to take a free worker also count as waiting.
    return controller.getWaitingCount() - workers.availablePermits() >= limit;
  }

  private boolean waitForWorker(Deadline deadline) throws InterruptedException {
    if (!workers.tryAcquire(deadline.getRemainingNanos(), TimeUnit.NANOSECONDS)) {
      return false;
    }
    if (deadline.isExpired()) {
      workers.release();
      return false;
    }
    return true;
  }

  private final class WorkerPermit implements Permit {
    private final Permit startedPermit;
    private final AtomicBoolean isReleased = new AtomicBoolean();

    WorkerPermit(Permit startedPermit) {
      this.startedPermit = startedPermit;
    }

    @Override
    public @Nullable ShedReason getShedReason() {
      return null;
    }

    @Override
    public boolean isProbe() {
      return startedPermit.isProbe();
    }

    @Override
    public void start() {}

    @Override
    public void discard() {
      startedPermit.discard();
      releaseWorker();
    }

    @Override
    public void close() {
      startedPermit.close();
      releaseWorker();
    }

    private void releaseWorker() {
      if (!isReleased.getAndSet(true)) {
        workers.release();
      }
    }
  }
}
