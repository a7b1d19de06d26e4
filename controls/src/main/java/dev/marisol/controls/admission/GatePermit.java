package dev.marisol.controls.admission;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestFuture;
import dev.marisol.controls.Timer;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One request in a gate. Its mutable fields are guarded by the lock of its {@link GateQueue}. */
final class GatePermit extends SharedPermit {
  enum State {
    WAITING,
    RUNNING,
    RELEASED
  }

  final Partition partition;
  final Priority priority;
  final Deadline deadline;
  final AdmissionRequest request;
  final long arrivalNanos;
  final CompletableFuture<Permit> decision = new RequestFuture<>();

  State state = State.WAITING;

  /** A refusal while the request is deferred. It does not change once the request has started. */
  Permit controllerPermit;

  @Nullable Timer expiryTimer;
  @Nullable LatencySample sample;

  /** While above 0, the request is inside another gate and holds no worker of this one. */
  int suspensionCount;

  GatePermit(
      GateQueue queue,
      Partition partition,
      Permit controllerPermit,
      AdmissionRequest request,
      long arrivalNanos) {
    super(queue, /* depth= */ 0, arrivalNanos);
    this.partition = partition;
    this.controllerPermit = controllerPermit;
    this.priority = request.context().priority();
    this.deadline = request.context().deadline();
    this.request = request;
    this.arrivalNanos = arrivalNanos;
  }

  @Override
  public boolean isProbe() {
    return controllerPermit.isProbe();
  }

  @Override
  void releaseWorker(boolean isMeasured) {
    queue.releasePermit(this, isMeasured);
  }
}
