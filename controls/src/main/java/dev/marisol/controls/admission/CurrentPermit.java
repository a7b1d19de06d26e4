package dev.marisol.controls.admission;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.RequestContext.Scope;
import dev.marisol.controls.Scheduler;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The permits of the request that this thread serves. A thread never waits at a gate whose permit
 * it holds, and the tasks that it submits can use that permit one at a time. While it waits for a
 * resource that has a limit of its own, its worker is free for other requests, so that cache hits
 * do not wait behind misses.
 */
public final class CurrentPermit {
  /**
   * What one task of a request holds.
   *
   * @param attached the permit that an adapter attached, or an untracked one outside a request
   * @param holder the task itself
   * @param ancestors its submitter and theirs, nearest first. Each may acquire a permit later, and
   *     then wait for this task
   */
  private record Holdings(Permit attached, PermitHolder holder, List<PermitHolder> ancestors) {}

  /** Longer than a lookup in a cache server, which should not free a connection's permit. */
  private static final long SUSPENSION_DELAY_NANOS = 10_000_000;

  /** Pending work rarely needs an adapter's gate, so this delay only has to end a deadlock. */
  private static final long ATTACHED_SUSPENSION_DELAY_NANOS = 1_000_000_000;

  private static final Permit NO_REQUEST = new NotifyingPermit(UntrackedPermit.GRANTED, () -> {});

  /** The holdings of a thread outside any scope. */
  private static final ThreadLocal<Holdings> ROOT =
      ThreadLocal.withInitial(
          () ->
              new Holdings(
                  NO_REQUEST, new PermitHolder(List.of(), Thread.currentThread()), List.of()));

  private static final ThreadLocal<Holdings> CURRENT = ThreadLocal.withInitial(ROOT::get);

  private CurrentPermit() {}

  /** Makes {@code permit} the current one of this thread until the scope is closed. */
  public static Scope attach(Permit permit) {
    Holdings current = CURRENT.get();
    Scope scope = startTask(permit, current.holder().permits, current.ancestors());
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
    List<PermitHolder> ancestors = listSubmitters(current);
    return () -> startTask(attached, List.of(), ancestors);
  }

  private static List<PermitHolder> listSubmitters(Holdings current) {
    PermitHolder holder = current.holder();
    if (holder.equals(ROOT.get().holder())) {
      // Outside any scope, the thread's later permits belong to unrelated work.
      return holder.permits.isEmpty() ? List.of() : List.of(new PermitHolder(holder.permits, null));
    }
    return current.ancestors().isEmpty()
        ? List.of(holder)
        : streamHolders(current).filter(PermitHolder::isActive).toList();
  }

  /**
   * Takes the current request out of its gate's adaptive limit until the result is closed, on any
   * thread. Use it only around a wait that something else bounds. It has no effect on a fixed
   * limit. The request first keeps its worker for as long as it usually runs outside such waits.
   */
  public static Permit suspend() {
    return CURRENT.get().attached() instanceof GatePermit permit
        ? permit.queue.suspendPermit(permit)
        : UntrackedPermit.GRANTED;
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
        streamHolders(current)
            .flatMap(holder -> holder.permits.stream())
            .filter(held -> held instanceof GatePermit && !held.isClosed() && !held.queue.isFixed())
            .map(GatePermit.class::cast)
            .toList();
    for (GatePermit permit : permits) {
      long delayNanos =
          permit.equals(current.attached())
              ? ATTACHED_SUSPENSION_DELAY_NANOS
              : SUSPENSION_DELAY_NANOS;
      permit.queue.suspendUntilDone(permit, result, delayNanos, scheduler);
    }
  }

  /** Counts {@code permit} as the current request's until it is released. */
  static void recordPermit(Permit permit) {
    if (permit instanceof NotifyingPermit wrapper) {
      recordPermit(wrapper.delegate);
    } else if (permit instanceof SharedPermit sharedPermit) {
      sharedPermit.setHolder(CURRENT.get().holder());
    }
  }

  /** Returns the request of the permit that an adapter attached. */
  static @Nullable AdmissionRequest findRequest() {
    return CURRENT.get().attached() instanceof GatePermit permit ? permit.request : null;
  }

  static boolean holdsPermit(GateQueue queue) {
    return CURRENT.get().holder().permits.stream()
        .anyMatch(held -> held.queue == queue && !held.isClosed());
  }

  /** Returns the tasks that submitted the current one, nearest first. */
  static List<PermitHolder> getAncestors() {
    return CURRENT.get().ancestors();
  }

  private static Stream<PermitHolder> streamHolders(Holdings holdings) {
    return Stream.concat(Stream.of(holdings.holder()), holdings.ancestors().stream());
  }

  private static Scope startTask(
      Permit attached, Collection<SharedPermit> permits, List<PermitHolder> ancestors) {
    Holdings previous = CURRENT.get();
    PermitHolder holder = new PermitHolder(permits, Thread.currentThread());
    CURRENT.set(new Holdings(attached, holder, ancestors));
    return () -> {
      holder.thread = null;
      CURRENT.set(previous);
    };
  }
}
