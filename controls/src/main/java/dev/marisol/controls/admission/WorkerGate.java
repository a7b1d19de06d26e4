package dev.marisol.controls.admission;

import dev.marisol.controls.Mode;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.Scheduler;
import java.time.Duration;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * A {@link ConcurrencyLimit} with a deadline-aware queue in front of it. The queue that would form
 * inside a connection pool or a CPU's run queue forms here, where it is measured and bounded.
 * docs/library-gate.md describes the rules. Thread-safe.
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

  /** Such a maximum must also hold for abandoned work. */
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
    this.queue =
        new GateQueue(
            new GateSettings(
                builder.limit,
                builder.maxWaitingCount,
                builder.queueDelayLimit,
                builder.healthyTimeoutShare,
                builder.longQueueDuration.toNanos()),
            scheduler);
    this.hasConfiguredMaximum =
        builder.limit.isFixed() || builder.limit.max() != ConcurrencyLimit.ADAPTIVE.max();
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
   * Returns a refusal at once, or blocks until a slot is free and returns a started permit. A
   * request is refused in the queue at its deadline, and at the latest after 30 s. Close the permit
   * on every path. Until then, the permit that an adapter attached to this request is {@linkplain
   * Permit#pause paused}.
   *
   * @throws InterruptedException if interrupted while waiting, in which case nothing is held
   */
  public Permit acquire(AdmissionRequest request) throws InterruptedException {
    CompletableFuture<Permit> decision = acquireAsync(request);
    Permit permit;
    if (decision.isDone()) {
      permit = decision.join();
    } else {
      // Pausing the other permits ends a deadlock of two gates that are entered in opposite orders.
      try (Permit unused = CurrentPermit.suspend();
          RequestContext.Scope unusedLoan = CurrentPermit.lendFromInlineSubmitters()) {
        permit = awaitDecision(decision);
      }
    }
    if (permit instanceof GatePermit inner
        && CurrentPermit.getAttached() instanceof GatePermit outer
        && outer.queue != queue) {
      outer.queue.setSuspended(outer, true);
      inner.pausedPermit = outer;
    }
    return permit;
  }

  /**
   * As {@link #acquire(RequestContext)}, for the first permit of a request that this gate can no
   * longer shed. The adapter's gate must limit such requests instead. So its permit keeps running,
   * and its route learns to {@linkplain InnerGateCheck ask this gate first}.
   *
   * @param callGate the gate of the call before which the request could last be shed, if any
   */
  Permit acquireUnsheddable(RequestContext context, @Nullable WorkerGate callGate)
      throws InterruptedException {
    GatePermit outer = findOuterPermit();
    try (RequestContext.Scope unused = CurrentPermit.lendFromInlineSubmitters();
        RequestContext.Scope unusedWait =
            outer == null
                ? () -> {}
                : outer.queue.innerChecks.beginUnsheddableWait(outer.request, callGate, this)) {
      return awaitDecision(acquireAsync(context));
    }
  }

  /** Returns the open permit of another gate that an adapter has attached to this request. */
  private @Nullable GatePermit findOuterPermit() {
    return CurrentPermit.getAttached() instanceof GatePermit outer
            && outer.queue != queue
            && !outer.isReleased
        ? outer
        : null;
  }

  /** Returns the refusal that a request would get now, or null. It takes no slot. */
  @Nullable Permit findRefusal(RequestContext context) {
    return mode == Mode.ENFORCE ? queue.findRefusal(new AdmissionRequest(context)) : null;
  }

  /**
   * Returns a started permit or a refusal, or null if the request would have to wait. It has then
   * not been counted, so pass it to {@link #acquireAsync(AdmissionRequest)}. This is the entry for
   * an event loop: it creates no future, and ignores the thread's {@link CurrentPermit}.
   */
  public @Nullable Permit tryAcquire(AdmissionRequest request) {
    return submitRequest(request, /* submitter= */ null, /* mayWait= */ false);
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
    Permit permit =
        CurrentPermit.holdsPermit(queue)
            ? UntrackedPermit.GRANTED
            : submitRequest(
                addServerLoad(request), CurrentPermit.getSubmitter(), /* mayWait= */ true);
    return permit instanceof GatePermit gatePermit && gatePermit.decision != null
        ? gatePermit.decision
        : CompletableFuture.completedFuture(Objects.requireNonNull(permit));
  }

  /** An inner gate takes the share of busy threads from the request that an adapter admitted. */
  private static AdmissionRequest addServerLoad(AdmissionRequest request) {
    return CurrentPermit.getAttached() instanceof GatePermit outer && outer.request.isServerFull()
        ? new AdmissionRequest(
            request.context(),
            request.partition(),
            request.serverQueueNanos(),
            outer.request.busyThreadShare())
        : request;
  }

  private @Nullable Permit submitRequest(
      AdmissionRequest request, CurrentPermit.@Nullable Task submitter, boolean mayWait) {
    return switch (request.context().priority().equals(Priority.EXEMPT) ? Mode.OFF : mode) {
      case ENFORCE -> {
        Permit refusal = queue.innerChecks.findRefusal(request, /* callGate= */ null);
        yield refusal != null ? refusal : queue.submitRequest(request, submitter, mayWait);
      }
      case OBSERVE_ONLY -> queue.observeRequest(request);
      case OFF -> UntrackedPermit.GRANTED;
    };
  }

  /**
   * Runs {@code call} under a permit for the current {@link RequestContext}. The call counts as a
   * failure if the class name of its exception, or of a cause, ends in {@code TimeoutException}.
   * Once a call has started, the current request is no longer answered as shed, unless it is
   * {@linkplain ShedRecord#markReadOnly read-only}. So the call is also refused if it usually
   * precedes a query of a {@link GatedDataSource} that would now refuse the request.
   *
   * @throws ShedException if refused, in which case {@code call} did not run
   */
  public <T, E extends Exception> T runCall(Call<T, E> call) throws E, InterruptedException {
    ShedRecord record = ShedRecord.getCurrent();
    if (record != null && record.isCallFirstEffect()) {
      checkInnerGates();
    }
    Permit permit = acquireOrThrow();
    if (record != null) {
      record.admitCallOrThrow(permit, this);
    }
    try {
      return call.call();
    } catch (Exception failure) {
      if (ShedException.streamCauses(failure)
          .anyMatch(cause -> cause.getClass().getName().endsWith("TimeoutException"))) {
        permit.closeAsFailure();
      }
      throw failure;
    } finally {
      permit.close();
    }
  }

  Permit acquireOrThrow() throws InterruptedException {
    Permit permit = acquire(RequestContext.getCurrent());
    throwIfRefused(permit);
    CurrentPermit.recordPermit(permit);
    return permit;
  }

  /** Throws if a pool that usually follows a call through this gate would refuse the request. */
  private void checkInnerGates() {
    GatePermit outer = findOuterPermit();
    Permit refusal =
        outer == null || mode != Mode.ENFORCE
            ? null
            : outer.queue.innerChecks.findRefusal(outer.request, this);
    if (refusal != null) {
      throwIfRefused(refusal);
    }
  }

  private static void throwIfRefused(Permit permit) {
    ShedReason reason = permit.getShedReason();
    if (reason != null) {
      throw ShedRecord.noteException(new ShedException(reason));
    }
  }

  /**
   * Marks a permit whose caller has left while its work may still run. The work keeps its worker
   * until it closes the permit. In case it never does, the permit is discarded after the {@link
   * Builder#abandonedWorkTimeout}. A gate without a lowered maximum discards it at once if half of
   * that maximum runs, since the work may be a long poll that has ended.
   */
  public void abandonPermit(Permit permit) {
    if (!hasConfiguredMaximum && getRunningCount() > ConcurrencyLimit.ADAPTIVE.max() / 2) {
      permit.discard();
      return;
    }
    long workNanos = permit instanceof GatePermit gatePermit ? queue.getWorkNanos(gatePermit) : 0;
    scheduler.schedule(
        Math.max(abandonedWorkTimeoutNanos, ABANDONED_SERVICE_TIMES * workNanos), permit::discard);
  }

  /**
   * Marks a permit whose caller may wait past the deadline, as for a long poll. It then counts as a
   * failure only through {@link Permit#closeAsFailure}, and not by its age. If four requests in a
   * row are marked only after their deadline, the same holds for their whole route for ten minutes.
   */
  public void markAsynchronous(Permit permit) {
    if (permit instanceof GatePermit gatePermit) {
      gatePermit.queue.markAsynchronous(gatePermit);
    }
  }

  /** Returns the sum of the limited routes' limits, or the maximum if no route is limited. */
  public int getLimit() {
    return queue.getLimit();
  }

  @Override
  public long getAdmittedCount() {
    return queue.getAdmittedCount();
  }

  @Override
  public long getShedCount(ShedReason reason) {
    return queue.getShedCount(reason);
  }

  @Override
  public int getWaitingCount() {
    return queue.getWaitingCount();
  }

  @Override
  public int getRunningCount() {
    return queue.getRunningCount();
  }

  /** Returns the longest predicted queue delay of any partition. */
  @Override
  public long getQueueDelayNanos() {
    return queue.findMaxNanos(route -> route.getWaitingCount() * route.getStartIntervalNanos());
  }

  /** Returns the longest mean service time of any partition, or 0 before the first sample. */
  @Override
  public long getServiceTimeNanos() {
    return queue.findMaxNanos(route -> route.latencyNanos);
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

  /** The settings of a gate. Not thread-safe. */
  public static final class Builder {
    private ConcurrencyLimit limit = ConcurrencyLimit.ADAPTIVE;
    private int maxWaitingCount = 100;
    private QueueDelayLimit queueDelayLimit = QueueDelayLimit.DEFAULT;
    private OptionalDouble healthyTimeoutShare = OptionalDouble.empty();
    private Duration longQueueDuration = Duration.ZERO;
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
     * limit is unproven. The last fifth is for critical requests. The default, 100, is half of
     * Jetty's and Tomcat's threads.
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

    /**
     * Declares that the service answers within {@code share} of the timeout while it is healthy.
     * Until a request ends, a locked table looks like a slower dependency. With a share s, only (2s
     * - 1) timeouts' worth of requests enter such a stall, so it drains sooner. The default is 1,
     * because a sudden slowdown to between s and 1 timeouts then makes requests late for about one
     * timeout. By default, a route with a known bottleneck uses 0.64. Lower it if the service
     * retries or keeps abandoned work. See journal/gate-second-design.md.
     */
    public Builder healthyTimeoutShare(double share) {
      if (!(share >= 0.5 && share <= 1)) {
        throw new IllegalArgumentException("healthyTimeoutShare must be in [0.5, 1], got " + share);
      }
      this.healthyTimeoutShare = OptionalDouble.of(share);
      return this;
    }

    /**
     * Sets for how long after the start of an overload or a stall no request is shed on arrival.
     * Each waits until it can no longer finish, so that up to one timeout's worth of requests is
     * answered when the incident ends. The default is zero, because waiting requests hold threads
     * and their refusals come late. Set it, and raise {@link #maxWaitingCount}, in a server that
     * waits without threads. See journal/gate-second-design.md.
     */
    public Builder longQueueDuration(Duration duration) {
      if (duration.isNegative()) {
        throw new IllegalArgumentException(
            "longQueueDuration must not be negative, got " + duration);
      }
      this.longQueueDuration = duration;
      return this;
    }

    /** Sets the clock and timers. The default is {@link Scheduler#SYSTEM}. */
    public Builder scheduler(Scheduler scheduler) {
      this.scheduler = Objects.requireNonNull(scheduler, "scheduler");
      return this;
    }

    /** Returns a new gate in {@link Mode#ENFORCE}. */
    public WorkerGate build() {
      return new WorkerGate(this);
    }
  }
}
