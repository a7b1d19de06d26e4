package dev.marisol.controls.admission;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.RequestContext.Scope;
import dev.marisol.controls.Scheduler;
import dev.marisol.controls.Timer;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The permits of the request that this thread serves. A thread never waits at a gate whose permit
 * it holds, and the tasks that it submits use that permit one at a time. While it waits for a
 * resource that has a limit of its own, its worker is free for other requests, so that cache hits
 * do not wait behind misses.
 */
public final class CurrentPermit {
  /**
   * What one task of a request holds.
   *
   * @param attached the permit that an adapter attached, or an untracked one outside a request
   * @param permits those that this task acquired
   * @param inherited those that its ancestors held when it was submitted
   * @param submitterPermits the live {@code permits} of the task that submitted it
   */
  private record Holdings(
      Permit attached,
      Collection<SharedPermit> permits,
      List<SharedPermit> inherited,
      Collection<SharedPermit> submitterPermits) {}

  /** Longer than a lookup in a cache server, which should not free a connection's permit. */
  private static final long SUSPENSION_DELAY_NANOS = 10_000_000;

  /** Pending work rarely needs an adapter's gate, so this delay only has to end a deadlock. */
  private static final long ATTACHED_SUSPENSION_DELAY_NANOS = 1_000_000_000;

  private static final Permit NO_REQUEST = new NotifyingPermit(UntrackedPermit.GRANTED, () -> {});

  private static final ThreadLocal<Holdings> CURRENT =
      ThreadLocal.withInitial(
          () -> new Holdings(NO_REQUEST, new CopyOnWriteArrayList<>(), List.of(), List.of()));

  private CurrentPermit() {}

  /** Makes {@code permit} the current one of this thread until the scope is closed. */
  public static Scope attach(Permit permit) {
    Holdings current = CURRENT.get();
    Scope scope =
        attachHoldings(
            new Holdings(
                permit,
                new CopyOnWriteArrayList<>(current.permits()),
                current.inherited(),
                current.submitterPermits()));
    recordPermit(permit);
    return scope;
  }

  /**
   * Returns a function that gives another thread the permits of this one, until its scope is
   * closed. {@link RequestContext#captureRequest} uses it.
   */
  public static Supplier<Scope> capturePermits() {
    Holdings current = CURRENT.get();
    Permit attached = current.attached();
    List<SharedPermit> inherited =
        current.permits().isEmpty() && current.submitterPermits().isEmpty()
            ? current.inherited()
            : Stream.concat(current.permits().stream(), streamInherited(current))
                .filter(held -> !held.isClosed())
                .distinct()
                .toList();
    // Outside a request, the thread's later permits belong to unrelated work.
    Collection<SharedPermit> submitterPermits =
        attached.equals(NO_REQUEST) ? List.of() : current.permits();
    return () ->
        attachHoldings(
            new Holdings(attached, new CopyOnWriteArrayList<>(), inherited, submitterPermits));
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
    permit.queue.ignoreLatency(permit);
    permit.queue.addSuspensions(permit, 1);
    return new NotifyingPermit(
        UntrackedPermit.GRANTED, () -> permit.queue.addSuspensions(permit, -1));
  }

  /**
   * Takes the current request out of all adaptive limits, from 10 ms after this call (1 s for the
   * attached permit) until {@code result} completes. Use it for work that has a limit of its own,
   * and may need a gate that the request is in. The request's latency is still measured, since it
   * may work in the meantime.
   */
  public static void suspendWhilePending(CompletableFuture<?> result, Scheduler scheduler) {
    if (result.isDone()) {
      return;
    }
    Holdings current = CURRENT.get();
    List<GatePermit> permits =
        Stream.concat(current.permits().stream(), streamInherited(current))
            .filter(held -> held instanceof GatePermit && !held.isClosed() && !held.queue.isFixed())
            .map(GatePermit.class::cast)
            .toList();
    for (GatePermit permit : permits) {
      long delayNanos =
          permit.equals(current.attached())
              ? ATTACHED_SUSPENSION_DELAY_NANOS
              : SUSPENSION_DELAY_NANOS;
      Timer timer = scheduler.schedule(delayNanos, () -> suspendUntilDone(permit, result));
      var unused = result.whenComplete((value, failure) -> timer.cancel());
    }
  }

  private static void suspendUntilDone(GatePermit permit, CompletableFuture<?> result) {
    permit.queue.addSuspensions(permit, 1);
    var unused = result.whenComplete((value, failure) -> permit.queue.addSuspensions(permit, -1));
  }

  /** Counts {@code permit} as the current request's until it is released. */
  static void recordPermit(Permit permit) {
    if (permit instanceof NotifyingPermit wrapper) {
      recordPermit(wrapper.delegate);
    } else if (permit instanceof SharedPermit sharedPermit) {
      Collection<SharedPermit> permits = CURRENT.get().permits();
      permits.removeIf(SharedPermit::isClosed);
      permits.add(sharedPermit);
    }
  }

  /** Returns the request of the permit that an adapter attached. */
  static @Nullable AdmissionRequest findRequest() {
    return CURRENT.get().attached() instanceof GatePermit permit ? permit.request : null;
  }

  static boolean holdsPermit(GateQueue queue) {
    return CURRENT.get().permits().stream()
        .anyMatch(held -> held.queue == queue && !held.isClosed());
  }

  /** Returns the open permits of {@code queue} that this task's ancestors hold, nearest first. */
  static List<SharedPermit> findInheritedPermits(GateQueue queue) {
    Holdings current = CURRENT.get();
    if (current.inherited().isEmpty() && current.submitterPermits().isEmpty()) {
      return List.of();
    }
    return streamInherited(current)
        .filter(held -> held.queue == queue && !held.isClosed())
        .distinct()
        .toList();
  }

  /** A submitter may acquire its permit later, and then wait for its task. */
  private static Stream<SharedPermit> streamInherited(Holdings holdings) {
    return Stream.concat(holdings.submitterPermits().stream(), holdings.inherited().stream());
  }

  private static Scope attachHoldings(Holdings holdings) {
    Holdings previous = CURRENT.get();
    CURRENT.set(holdings);
    return () -> CURRENT.set(previous);
  }
}
