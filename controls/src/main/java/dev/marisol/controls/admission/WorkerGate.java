package dev.marisol.controls.admission;

import dev.marisol.controls.Mode;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link ConcurrencyLimit} with a deadline-aware queue in front of it. The queue that would form
 * inside a connection pool or a CPU's run queue forms here, where an {@link AdmissionController}
 * for each partition measures and bounds it. Thread-safe.
 *
 * <p>A request counts once: as admitted when it starts, or as shed. One that is cancelled in the
 * queue counts as neither. In {@link Mode#OBSERVE_ONLY} no request waits, and the statistics
 * estimate what enforcement would do. In {@link Mode#OFF}, for {@link Priority#EXEMPT}, and for a
 * thread that already holds a {@link CurrentPermit} of this gate, nothing is counted.
 */
public final class WorkerGate implements AdmissionStatistics {
  /**
   * A gRPC call whose caller states a shorter timeout is taken for work, not for a {@linkplain
   * #markAsynchronous long poll}. It allows for what a 10 s timeout has left on arrival.
   */
  public static final Duration MIN_LONG_POLL_TIMEOUT = Duration.ofSeconds(9);

  /** Abandoned work may hold its worker for at least this many mean service times. */
  private static final int ABANDONED_SERVICE_TIMES = 10;

  private final GateQueue queue;
  private final ShadowAdmission shadow;
  private final GateQueue longWaitQueue;
  private final ShadowAdmission longWaitShadow;
  private final @Nullable LongWaitRoutes longWaitRoutes;

  /** Such a maximum must hold for all routes together, and for abandoned work. */
  private final boolean hasConfiguredMaximum;

  private final Scheduler scheduler;
  private final long abandonedWorkTimeoutNanos;
  private volatile Mode mode = Mode.ENFORCE;

  /** A blocking call that returns a {@code T} or throws an {@code E}. */
  @FunctionalInterface
  public interface Call<T, E extends Exception> {
    /** Makes the call. */
    T call() throws E;
  }

  /** Creates a gate with an adaptive limit and the defaults of {@link Builder}. */
  public WorkerGate() {
    this(builder());
  }

  /** Creates a gate that lets at most {@code workerCount} requests run at once. */
  public WorkerGate(int workerCount) {
    this(builder().limit(ConcurrencyLimit.ofFixed(workerCount)));
  }

  private WorkerGate(Builder builder) {
    this.scheduler = builder.scheduler;
    this.queue = builder.createQueue();
    this.shadow = new ShadowAdmission(queue, scheduler);
    this.longWaitQueue = builder.createQueue();
    this.longWaitShadow = new ShadowAdmission(longWaitQueue, scheduler);
    this.hasConfiguredMaximum =
        builder.limit.isFixed() || builder.limit.max() < ConcurrencyLimit.ADAPTIVE.max();
    this.longWaitRoutes =
        hasConfiguredMaximum ? null : new LongWaitRoutes(queue, longWaitQueue, scheduler);
    this.abandonedWorkTimeoutNanos = builder.abandonedWorkTimeout.toNanos();
  }

  /** Returns a builder with the defaults. */
  public static Builder builder() {
    return new Builder();
  }

  /** Calls {@link #acquire(AdmissionRequest)} for the default partition. */
  public Permit acquire(RequestContext context) throws InterruptedException {
    return acquire(new AdmissionRequest(context));
  }

  /**
   * Returns a refusal at once, or blocks until a worker is free and returns a started permit. A
   * request is refused in the queue at its deadline, at the latest after 30 s, or once a new limit
   * that leaves no room for it is verified. Close the permit on every path. Until then, the {@link
   * CurrentPermit} of another gate is suspended.
   *
   * @throws InterruptedException if interrupted while waiting, in which case nothing is held
   */
  public Permit acquire(AdmissionRequest request) throws InterruptedException {
    CompletableFuture<Permit> decision = submitRequest(request, Thread.currentThread());
    boolean isLimited = !decision.isDone() || decision.join() instanceof GatePermit;
    if (!isLimited) {
      return awaitDecision(decision);
    }
    CurrentPermit.suspendWhilePending(decision, scheduler);
    Permit suspension = CurrentPermit.suspend();
    boolean isGranted = false;
    try {
      Permit permit = awaitDecision(decision);
      isGranted = permit.isGranted();
      return isGranted && suspension instanceof NotifyingPermit
          ? new NotifyingPermit(permit, suspension::close)
          : permit;
    } finally {
      if (!isGranted) {
        suspension.close();
      }
    }
  }

  /** Calls {@link #acquireAsync(AdmissionRequest)} for the default partition. */
  public CompletableFuture<Permit> acquireAsync(RequestContext context) {
    return acquireAsync(new AdmissionRequest(context));
  }

  /**
   * Returns a future of a refusal or a started permit, without blocking. It completes on the thread
   * that frees the worker, or on the scheduler's, so its callbacks must not block. They have the
   * current context of this call. Cancelling this future, not one derived from it, leaves the
   * queue. If {@code cancel} returns false the permit was delivered and must be closed.
   */
  public CompletableFuture<Permit> acquireAsync(AdmissionRequest request) {
    return submitRequest(request, /* blockingThread= */ null);
  }

  private CompletableFuture<Permit> submitRequest(
      AdmissionRequest request, @Nullable Thread blockingThread) {
    boolean isExempt =
        request.context().priority().equals(Priority.EXEMPT)
            || CurrentPermit.holdsPermit(queue)
            || CurrentPermit.holdsPermit(longWaitQueue);
    boolean isLongWait = longWaitRoutes != null && longWaitRoutes.hasRoom(request.partition());
    GateQueue target = isLongWait ? longWaitQueue : queue;
    List<PermitHolder> ancestors = CurrentPermit.getAncestors();
    return switch (isExempt ? Mode.OFF : mode) {
      case ENFORCE -> SharedPermit.acquireForTask(target, ancestors, request, blockingThread);
      case OBSERVE_ONLY ->
          CompletableFuture.completedFuture(
              SharedPermit.findPermits(target, ancestors).isEmpty()
                  ? (isLongWait ? longWaitShadow : shadow).observeRequest(request)
                  : UntrackedPermit.GRANTED);
      case OFF -> CompletableFuture.completedFuture(UntrackedPermit.GRANTED);
    };
  }

  /**
   * Runs {@code call} under a permit for the current {@link RequestContext}.
   *
   * @throws ShedException if refused, in which case {@code call} did not run
   */
  public <T, E extends Exception> T runCall(Call<T, E> call) throws E, InterruptedException {
    try (Permit unused = acquireOrThrow()) {
      return call.call();
    }
  }

  Permit acquireOrThrow() throws InterruptedException {
    Permit permit = acquire(RequestContext.getCurrent());
    ShedReason reason = permit.getShedReason();
    if (reason != null) {
      throw new ShedException(reason);
    }
    CurrentPermit.recordPermit(permit);
    return permit;
  }

  /**
   * Marks a permit whose caller has left while its work may still run. The work keeps its worker
   * until it closes the permit. In case it never does, the permit is discarded after the {@link
   * Builder#abandonedWorkTimeout}. A gate without a lowered maximum discards it at once if half of
   * that maximum runs, since the work may be a long poll that has ended.
   */
  public void abandonPermit(Permit permit) {
    if (!hasConfiguredMaximum && getRunningCount() > queue.getMaxLimit() / 2) {
      permit.discard();
      return;
    }
    GatePermit gatePermit = findGatePermit(permit);
    long workNanos = gatePermit == null ? 0 : gatePermit.queue.getWorkNanos(gatePermit);
    scheduler.schedule(
        Math.max(abandonedWorkTimeoutNanos, ABANDONED_SERVICE_TIMES * workNanos), permit::discard);
  }

  /**
   * Marks a permit whose request may wait for an event without a thread, as a long poll does. Its
   * age is then no sign that its route has stalled.
   */
  public void markAsynchronous(Permit permit) {
    GatePermit gatePermit = findGatePermit(permit);
    if (gatePermit != null) {
      gatePermit.queue.markAsynchronous(gatePermit);
    }
  }

  private static @Nullable GatePermit findGatePermit(Permit permit) {
    if (permit instanceof NotifyingPermit wrapper) {
      return findGatePermit(wrapper.delegate);
    }
    return permit instanceof GatePermit gatePermit ? gatePermit : null;
  }

  /** Returns the current concurrency limit. Routes of long asynchronous waits have another. */
  public int getLimit() {
    return queue.getLimit();
  }

  @Override
  public long getAdmittedCount() {
    return queue.getAdmittedCount() + longWaitQueue.getAdmittedCount();
  }

  @Override
  public long getShedCount(ShedReason reason) {
    return queue.getShedCount(reason) + longWaitQueue.getShedCount(reason);
  }

  @Override
  public int getWaitingCount() {
    return (int) readControllers(AdmissionController::getWaitingCount).sum()
        + queue.getDeferredCount()
        + longWaitQueue.getDeferredCount();
  }

  @Override
  public int getRunningCount() {
    return queue.getRunningCount() + longWaitQueue.getRunningCount();
  }

  /** Returns the longest predicted queue delay of any partition. */
  @Override
  public long getQueueDelayNanos() {
    return readControllers(AdmissionController::getQueueDelayNanos).max().orElse(0);
  }

  /** Returns the longest mean service time of any partition, or 0 before the first sample. */
  @Override
  public long getServiceTimeNanos() {
    return readControllers(AdmissionController::getServiceTimeNanos).max().orElse(0);
  }

  @Override
  public Mode getMode() {
    return mode;
  }

  /** Changes the mode for requests that arrive from now on. */
  public void setMode(Mode mode) {
    this.mode = Objects.requireNonNull(mode, "mode");
  }

  private static Permit awaitDecision(CompletableFuture<Permit> decision)
      throws InterruptedException {
    try {
      return decision.get();
    } catch (InterruptedException e) {
      if (!decision.cancel(/* mayInterruptIfRunning= */ false)) {
        decision.join().discard();
      }
      throw e;
    } catch (ExecutionException e) {
      throw new AssertionError("a gate never completes a decision exceptionally", e);
    }
  }

  private LongStream readControllers(ToLongFunction<AdmissionController> getter) {
    return Stream.of(queue, longWaitQueue)
        .flatMap(source -> source.getControllers().stream())
        .mapToLong(getter);
  }

  /** The settings of a gate. Not thread-safe. */
  public static final class Builder {
    private ConcurrencyLimit limit = ConcurrencyLimit.ADAPTIVE;
    private int maxWaitingCount = 100;
    private QueueDelayLimit queueDelayLimit = QueueDelayLimit.DEFAULT;
    private Duration abandonedWorkTimeout = Duration.ofSeconds(5);
    private Scheduler scheduler = Scheduler.SYSTEM;

    private Builder() {}

    /** Sets how many requests may run at once. The default is {@link ConcurrencyLimit#ADAPTIVE}. */
    public Builder limit(ConcurrencyLimit limit) {
      this.limit = Objects.requireNonNull(limit, "limit");
      return this;
    }

    /**
     * Sets how many requests may wait, unless the queue is predicted to drain within 50 ms or the
     * gate is verifying a new limit. The last fifth is for critical requests. The default, 100, is
     * half of Jetty's and Tomcat's threads.
     */
    public Builder maxWaitingCount(int maxWaitingCount) {
      if (maxWaitingCount < 1) {
        throw new IllegalArgumentException(
            "maxWaitingCount must be at least 1, got " + maxWaitingCount);
      }
      this.maxWaitingCount = maxWaitingCount;
      return this;
    }

    /** Sets how long a queue each priority may join. */
    public Builder queueDelayLimit(QueueDelayLimit queueDelayLimit) {
      this.queueDelayLimit = Objects.requireNonNull(queueDelayLimit, "queueDelayLimit");
      return this;
    }

    /**
     * Sets how long asynchronous work keeps its worker after its caller has left, if it never
     * reports its end. The default is 5 s. Ten mean service times of its route apply if they are
     * longer, unless it may be a {@linkplain #markAsynchronous long poll}.
     */
    public Builder abandonedWorkTimeout(Duration abandonedWorkTimeout) {
      if (abandonedWorkTimeout.isNegative()) {
        throw new IllegalArgumentException(
            "abandonedWorkTimeout must not be negative, got " + abandonedWorkTimeout);
      }
      this.abandonedWorkTimeout = abandonedWorkTimeout;
      return this;
    }

    /** Sets the clock and timers. The default is {@link Scheduler#SYSTEM}. */
    public Builder scheduler(Scheduler scheduler) {
      this.scheduler = Objects.requireNonNull(scheduler, "scheduler");
      return this;
    }

    private GateQueue createQueue() {
      return new GateQueue(limit, maxWaitingCount, queueDelayLimit, scheduler);
    }

    /** Returns a new gate in {@link Mode#ENFORCE}. */
    public WorkerGate build() {
      return new WorkerGate(this);
    }
  }
}
