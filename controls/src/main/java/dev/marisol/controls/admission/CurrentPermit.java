package dev.marisol.controls.admission;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.RequestContext.Scope;
import java.util.Collection;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;

/**
 * The permits of the request that this thread serves. A request never waits at a gate whose permit
 * it holds. While it waits for a resource that has a limit of its own, its worker is free for other
 * requests, so that cache hits do not wait behind misses.
 */
public final class CurrentPermit {
  /**
   * What one request holds, on all of its threads.
   *
   * @param attached the permit that an adapter attached, or an untracked one outside a request
   */
  private record Holdings(Permit attached, Collection<GatePermit> permits) {
    Holdings createChild(Permit newAttached) {
      return new Holdings(newAttached, new CopyOnWriteArrayList<>(permits));
    }
  }

  private static final Permit NO_REQUEST = new NotifyingPermit(UntrackedPermit.GRANTED, () -> {});
  private static final ThreadLocal<Holdings> CURRENT =
      ThreadLocal.withInitial(() -> new Holdings(NO_REQUEST, new CopyOnWriteArrayList<>()));

  private CurrentPermit() {}

  /** Makes {@code permit} the current one of this thread until the scope is closed. */
  public static Scope attach(Permit permit) {
    Scope scope = attachHoldings(CURRENT.get().createChild(permit));
    recordPermit(permit);
    return scope;
  }

  /**
   * Returns a function that gives another thread the permits of this one, until its scope is
   * closed. {@link RequestContext#captureRequest} uses it.
   */
  public static Supplier<Scope> capturePermits() {
    Holdings current = CURRENT.get();
    // Tasks that are submitted outside a request are independent of each other.
    Holdings holdings =
        current.attached().equals(NO_REQUEST) ? current.createChild(NO_REQUEST) : current;
    return () -> attachHoldings(holdings);
  }

  /**
   * Takes the current request out of its gate's adaptive limit until the result is closed, on any
   * thread. Use it only around a wait that something else bounds. It has no effect on a fixed
   * limit.
   */
  public static Permit suspend() {
    if (!(CURRENT.get().attached() instanceof GatePermit permit)) {
      return UntrackedPermit.GRANTED;
    }
    permit.queue.addSuspensions(permit, 1);
    return new NotifyingPermit(
        UntrackedPermit.GRANTED, () -> permit.queue.addSuspensions(permit, -1));
  }

  /** Counts {@code permit} as the current request's until it is released. */
  static void recordPermit(Permit permit) {
    if (permit instanceof NotifyingPermit wrapper) {
      recordPermit(wrapper.delegate);
    } else if (permit instanceof GatePermit gatePermit) {
      Collection<GatePermit> permits = CURRENT.get().permits();
      permits.removeIf(held -> held.state == GatePermit.State.RELEASED);
      permits.add(gatePermit);
    }
  }

  /** Returns whether the server had almost no free thread when the current request arrived. */
  static boolean isServerFull() {
    return CURRENT.get().attached() instanceof GatePermit permit && permit.isServerFull;
  }

  static boolean holdsPermit(GateQueue queue) {
    return CURRENT.get().permits().stream()
        .anyMatch(held -> held.queue == queue && held.state == GatePermit.State.RUNNING);
  }

  private static Scope attachHoldings(Holdings holdings) {
    Holdings previous = CURRENT.get();
    CURRENT.set(holdings);
    return () -> CURRENT.set(previous);
  }
}
