package dev.marisol.controls.admission;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A permit whose holder shares its worker with one of its tasks at a time. A holder that waits for
 * its tasks then cannot deadlock a full gate, and a fan-out does not bypass the limit. The worker
 * is released once the holder and that task have both ended. Thread-safe.
 */
@SuppressWarnings("CollectionUndefinedEquality") // A CompletableFuture equals only itself.
abstract class SharedPermit implements Permit {
  /** A task may pass the worker on once more. A longer chain of tasks needs another worker. */
  private static final int MAX_DEPTH = 2;

  final GateQueue queue;
  private final int depth;

  /** The decisions of tasks that also wait in the gate's queue. */
  private final Set<CompletableFuture<Permit>> waiters = new LinkedHashSet<>();

  private boolean hasChild;
  private boolean isMeasured;
  private volatile boolean isClosed;

  SharedPermit(GateQueue queue) {
    this(queue, 0);
  }

  private SharedPermit(GateQueue queue, int depth) {
    this.depth = depth;
    this.queue = queue;
  }

  /** Called once, without a lock. */
  abstract void releaseWorker(boolean isMeasured);

  final boolean isClosed() {
    return isClosed;
  }

  /**
   * Returns a future of the worker of any of {@code ancestors} or of the decision of {@code queue},
   * whichever comes first. The nearest ancestor may end while another still waits for the task.
   */
  static CompletableFuture<Permit> acquireForTask(
      GateQueue queue, List<SharedPermit> ancestors, AdmissionRequest request) {
    for (SharedPermit ancestor : ancestors) {
      if (ancestor.tryReserveWorker()) {
        return CompletableFuture.completedFuture(new ChildPermit(ancestor));
      }
    }
    CompletableFuture<Permit> decision = queue.submitRequest(request);
    ancestors.forEach(ancestor -> ancestor.addWaiter(decision));
    return decision;
  }

  private void addWaiter(CompletableFuture<Permit> decision) {
    synchronized (this) {
      waiters.add(decision);
    }
    var unused = decision.whenComplete((permit, failure) -> removeWaiter(decision));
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
      if (hasChild) {
        return;
      }
    }
    releaseWorker(isSample);
  }

  private synchronized boolean tryReserveWorker() {
    boolean isFree = !hasChild && !isClosed && depth < MAX_DEPTH;
    hasChild |= isFree;
    return isFree;
  }

  private synchronized void removeWaiter(CompletableFuture<Permit> decision) {
    waiters.remove(decision);
  }

  private void grantToWaiter() {
    CompletableFuture<Permit> decision;
    synchronized (this) {
      if (waiters.isEmpty() || !tryReserveWorker()) {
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
      super(parent.queue, parent.depth + 1);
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
