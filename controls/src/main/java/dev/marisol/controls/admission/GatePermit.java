package dev.marisol.controls.admission;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.Timer;
import dev.marisol.controls.admission.Sample.Outcome;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A request in a {@link GateQueue}, whose lock guards the fields that are not volatile. */
final class GatePermit implements Permit {
  final GateQueue queue;
  final RouteQueue route;
  final AdmissionRequest request;
  final long arrivalNanos;

  /** The task that submitted this request's task, or null. It may acquire a permit later. */
  final CurrentPermit.@Nullable Task submitter;

  /** A higher rank starts first. */
  final int rank;

  /** Completes when a waiting request starts or is shed. Null if it never waited. */
  @Nullable CompletableFuture<Permit> decision;

  @Nullable Timer timer;
  boolean isWaiting;

  /** Null until the request starts. */
  volatile @Nullable Sample sample;

  volatile boolean isReleased;

  /** The permit of an outer gate, which is paused until this one is released. */
  volatile @Nullable GatePermit pausedPermit;

  /** The number of open scopes of {@link CurrentPermit#lend}. */
  int lendCount;

  /** The last task to which an adapter attached this permit, or null. */
  volatile CurrentPermit.@Nullable Task holder;

  /** The task that runs in this permit's slot, or null. */
  @Nullable GatePermit borrower;

  /** The permit in whose slot this task runs, or null. */
  @Nullable GatePermit lender;

  GatePermit(
      GateQueue queue,
      RouteQueue route,
      AdmissionRequest request,
      CurrentPermit.@Nullable Task submitter,
      long arrivalNanos) {
    this.queue = queue;
    this.route = route;
    this.request = request;
    this.submitter = submitter;
    this.arrivalNanos = arrivalNanos;
    this.rank = request.context().priority().level();
  }

  /** Returns whether the request would use its pool without a permit if it were refused. */
  @SuppressWarnings("ReferenceEquality") // An application's context may be equal to it.
  boolean isUnsheddable() {
    return request.context() == GatedDataSource.UNSHEDDABLE_FIRST_CONTEXT;
  }

  /** Returns the permit of this gate that the nearest submitter of its task holds now, or null. */
  @Nullable GatePermit findSubmitterPermit() {
    for (CurrentPermit.Task task = submitter; task != null; task = task.submitter) {
      GatePermit permit = task.findPermit(queue);
      if (permit != null) {
        return permit;
      }
    }
    return null;
  }

  RequestContext getContext() {
    return request.context();
  }

  @Override
  public @Nullable ShedReason getShedReason() {
    return null;
  }

  @Override
  public boolean isProbe() {
    return false;
  }

  @Override
  public void start() {}

  @Override
  public void pause() {
    Sample started = sample;
    if (started != null) {
      started.beginPause(queue.scheduler.nanoTime());
    }
  }

  @Override
  public void resume() {
    Sample started = sample;
    if (started != null) {
      started.endPause(queue.scheduler.nanoTime());
    }
  }

  @Override
  public void discard() {
    queue.releasePermit(this, Outcome.IGNORED);
  }

  @Override
  public void closeAsFailure() {
    queue.releasePermit(this, Outcome.ERROR);
  }

  @Override
  public void close() {
    queue.releasePermit(this, Outcome.SUCCESS);
  }
}
