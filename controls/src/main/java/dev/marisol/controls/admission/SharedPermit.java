package dev.marisol.controls.admission;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A permit that lends its worker to one task of its holder at a time. Under a fixed limit it does
 * so only while the holder waits or the gate has stalled. A holder that waits for its tasks then
 * cannot deadlock a full gate, and one that works beside them does not exceed the limit. The worker
 * is released once the holder and that task have both ended. Thread-safe. See
 * journal/fan-out-bypasses-limit.md.
 */
@SuppressWarnings("CollectionUndefinedEquality") // A CompletableFuture equals only itself.
abstract class SharedPermit implements Permit {
  /**
   * A holder may wait for something other than its task, which looks the same. So from the second
   * level of lending, a permit must be older by this much for each level before it lends.
   */
  private static final long LEVEL_DELAY_NANOS = 100_000_000;

  /** Nothing signals that a thread has begun to wait, so its task polls with this backoff. */
  private static final long MIN_POLL_NANOS = 250_000;

  private static final long MAX_POLL_NANOS = 8_000_000;

  /**
   * A holder that polls for its task, or waits on a lock, looks as if it worked. So it lends once
   * the task's partition has started no request for this long, or for half of the task's time.
   */
  private static final long MAX_STALL_NANOS = 1_000_000_000;

  final GateQueue queue;
  private final int depth;
  private final long createdNanos;

  /** The decisions of tasks that also wait in the gate's queue. */
  private final Set<CompletableFuture<Permit>> waiters = new LinkedHashSet<>();

  private boolean hasChild;

  /** Stays set, so that the holder's later tasks need no stall of their own. */
  private boolean hasStalled;

  private boolean isMeasured;
  private volatile boolean isClosed;
  private @Nullable PermitHolder holder;

  SharedPermit(GateQueue queue, int depth, long createdNanos) {
    this.queue = queue;
    this.depth = depth;
    this.createdNanos = createdNanos;
  }

  /** Called once, without a lock. */
  abstract void releaseWorker(boolean isMeasured);

  final boolean isClosed() {
    return isClosed;
  }

  /** Makes this a permit of {@code newHolder}, which is the current task. */
  final synchronized void setHolder(PermitHolder newHolder) {
    if (isClosed) {
      return;
    }
    newHolder.permits.removeIf(permit -> permit.isClosed() || permit.equals(this));
    newHolder.permits.add(this);
    // An enclosing scope on the same thread outlasts the new one.
    if (holder == null || !Thread.currentThread().equals(holder.thread)) {
      holder = newHolder;
    }
  }

  /** Returns the open permits of {@code queue} that {@code ancestors} hold, in their order. */
  static List<SharedPermit> findPermits(GateQueue queue, List<PermitHolder> ancestors) {
    return ancestors.isEmpty()
        ? List.of()
        : ancestors.stream()
            .flatMap(ancestor -> ancestor.permits.stream())
            .filter(permit -> permit.queue == queue && !permit.isClosed())
            .toList();
  }

  /**
   * Returns a future of the worker of any of {@code ancestors} or of the decision of {@code queue},
   * whichever comes first. The nearest ancestor may end while another still waits for the task.
   *
   * @param blockingThread the thread that will wait for the result, or null
   */
  static CompletableFuture<Permit> acquireForTask(
      GateQueue queue,
      List<PermitHolder> ancestors,
      AdmissionRequest request,
      @Nullable Thread blockingThread) {
    if (request.context().deadline().isExpired()) {
      return queue.submitRequest(request);
    }
    boolean isNextBorrower = false;
    for (SharedPermit lender : findPermits(queue, ancestors)) {
      if (lender.tryReserveWorker(blockingThread)) {
        return CompletableFuture.completedFuture(new ChildPermit(lender));
      }
      isNextBorrower |= lender.isUnclaimed();
    }
    // The next borrower needs no worker of its own, so a full queue is no reason to shed it.
    CompletableFuture<Permit> decision =
        isNextBorrower ? queue.enqueueRequest(request) : queue.submitRequest(request);
    if (!decision.isDone() && !ancestors.isEmpty()) {
      long stallNanos =
          Math.min(MAX_STALL_NANOS, request.context().deadline().getRemainingNanos() / 2);
      long arrivalNanos = queue.scheduler.nanoTime();
      BooleanSupplier isStalled =
          () ->
              queue.scheduler.nanoTime() - arrivalNanos >= stallNanos
                  && queue.getNanosSinceStart(request.partition()) >= stallNanos;
      pollAncestors(queue, ancestors, decision, isStalled, MIN_POLL_NANOS);
    }
    return decision;
  }

  private static void pollAncestors(
      GateQueue queue,
      List<PermitHolder> ancestors,
      CompletableFuture<Permit> decision,
      BooleanSupplier isStalled,
      long delayNanos) {
    if (decision.isDone() || ancestors.stream().noneMatch(PermitHolder::isActive)) {
      return;
    }
    boolean isStalledNow = isStalled.getAsBoolean();
    for (SharedPermit lender : findPermits(queue, ancestors)) {
      lender.addWaiter(decision, isStalledNow && !decision.isDone());
    }
    long nextDelayNanos = Math.min(MAX_POLL_NANOS, 2 * delayNanos);
    queue.scheduler.schedule(
        delayNanos, () -> pollAncestors(queue, ancestors, decision, isStalled, nextDelayNanos));
  }

  private void addWaiter(CompletableFuture<Permit> decision, boolean isStalled) {
    boolean isNew;
    synchronized (this) {
      isNew = waiters.add(decision);
      hasStalled |= isStalled;
    }
    if (isNew) {
      var unused = decision.whenComplete((permit, failure) -> removeWaiter(decision));
    }
    grantToWaiter();
  }

  @Override
  public final @Nullable ShedReason getShedReason() {
    return null;
  }

  @Override
  public final void start() {}

  @Override
  public final void discard() {
    closePermit(/* isSample= */ false);
  }

  @Override
  public final void close() {
    closePermit(/* isSample= */ true);
  }

  private void closePermit(boolean isSample) {
    synchronized (this) {
      if (isClosed) {
        return;
      }
      isClosed = true;
      isMeasured = isSample;
      if (holder != null) {
        holder.permits.remove(this);
      }
      if (hasChild) {
        return;
      }
    }
    releaseWorker(isSample);
  }

  private synchronized boolean isUnclaimed() {
    return !hasChild && !isClosed && waiters.isEmpty();
  }

  private synchronized boolean tryReserveWorker(@Nullable Thread blockingThread) {
    boolean isFree =
        !hasChild
            && !isClosed
            && queue.scheduler.nanoTime() - createdNanos >= (depth - 1) * LEVEL_DELAY_NANOS
            && (!queue.isFixed()
                || hasStalled
                || (holder != null && holder.isWaiting(blockingThread)));
    hasChild |= isFree;
    return isFree;
  }

  private synchronized void removeWaiter(CompletableFuture<Permit> decision) {
    waiters.remove(decision);
  }

  private void grantToWaiter() {
    CompletableFuture<Permit> decision;
    synchronized (this) {
      if (waiters.isEmpty() || !tryReserveWorker(null)) {
        return;
      }
      decision = waiters.iterator().next();
      waiters.remove(decision);
    }
    queue.deliverPermit(decision, new ChildPermit(this));
  }

  private void releaseChild() {
    boolean isLast;
    boolean isSample;
    synchronized (this) {
      hasChild = false;
      isLast = isClosed;
      isSample = isMeasured;
    }
    if (isLast) {
      releaseWorker(isSample);
    } else {
      grantToWaiter();
    }
  }

  private static final class ChildPermit extends SharedPermit {
    private final SharedPermit parent;

    ChildPermit(SharedPermit parent) {
      super(parent.queue, parent.depth + 1, parent.queue.scheduler.nanoTime());
      this.parent = parent;
    }

    @Override
    public boolean isProbe() {
      return false;
    }

    @Override
    void releaseWorker(boolean isMeasured) {
      parent.releaseChild();
    }
  }
}
