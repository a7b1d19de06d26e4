package dev.marisol.controls.admission;

import dev.marisol.controls.RequestContext.Scope;

/**
 * The permit under which this thread serves a request. While the request waits for a resource that
 * has a limit of its own, its worker is free for other requests, so that cache hits do not wait
 * behind misses. The adapters attach the permit, and {@link WorkerGate#acquire} suspends it.
 */
public final class CurrentPermit {
  private static final ThreadLocal<Permit> CURRENT =
      ThreadLocal.withInitial(() -> UntrackedPermit.GRANTED);

  private CurrentPermit() {}

  /** Makes {@code permit} the current one of this thread until the scope is closed. */
  public static Scope attach(Permit permit) {
    Permit previous = CURRENT.get();
    CURRENT.set(permit);
    return () -> CURRENT.set(previous);
  }

  /**
   * Takes the current request out of its gate's adaptive limit until the result is closed, on any
   * thread. Use it only around a wait that something else bounds. It has no effect on a fixed
   * limit.
   */
  public static Permit suspend() {
    if (!(CURRENT.get() instanceof GatePermit permit)) {
      return UntrackedPermit.GRANTED;
    }
    permit.queue.addSuspensions(permit, 1);
    return new NotifyingPermit(
        UntrackedPermit.GRANTED, () -> permit.queue.addSuspensions(permit, -1));
  }

  static boolean isFromOtherGate(GateQueue queue) {
    return CURRENT.get() instanceof GatePermit permit && permit.queue != queue;
  }
}
