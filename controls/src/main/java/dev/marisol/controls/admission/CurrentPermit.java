package dev.marisol.controls.admission;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.RequestContext.Scope;
import dev.marisol.controls.Scheduler;
import dev.marisol.controls.Timer;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The permits of the task that this thread runs. A task never waits at a gate whose permit it
 * holds, and it can {@linkplain #lend lend} that permit to the tasks that it submits.
 */
public final class CurrentPermit {
  /** A request may work beside a pending result, so most results complete before it is paused. */
  private static final long SUSPENSION_DELAY_NANOS = 10_000_000;

  private static final long ATTACHED_SUSPENSION_DELAY_NANOS = 1_000_000_000;

  /** What one task of a request holds. */
  static final class Task {
    /** The permit that an adapter attached to the request. */
    final Permit attached;

    /** Tasks that have ended are unlinked, so that an endless chain of tasks uses no memory. */
    volatile @Nullable Task submitter;

    /** Only the task's own thread replaces the list. */
    volatile List<GatePermit> permits;

    final Thread thread = Thread.currentThread();
    volatile boolean hasEnded;

    Task(Permit attached, @Nullable Task submitter, List<GatePermit> permits) {
      this.attached = attached;
      this.submitter = submitter;
      this.permits = permits;
    }

    @Nullable GatePermit findPermit(GateQueue queue) {
      for (GatePermit permit : permits) {
        if (permit.queue == queue && !permit.isReleased) {
          return permit;
        }
      }
      return null;
    }

    Stream<GatePermit> streamOpenPermits() {
      return permits.stream().filter(permit -> !permit.isReleased);
    }
  }

  /** The task of a thread outside any scope. It counts as ended. */
  private static final ThreadLocal<Task> CURRENT =
      ThreadLocal.withInitial(
          () -> {
            Task root = new Task(UntrackedPermit.GRANTED, null, List.of());
            root.hasEnded = true;
            return root;
          });

  private CurrentPermit() {}

  /** Makes {@code permit} the current one of this thread until the scope is closed. */
  public static Scope attach(Permit permit) {
    Task current = CURRENT.get();
    Scope scope = startTask(new Task(permit, current.submitter, current.permits));
    recordPermit(permit);
    if (permit instanceof GatePermit gatePermit) {
      gatePermit.holder = CURRENT.get();
    }
    return scope;
  }

  /**
   * Returns a function that makes another thread a task of this one, until its scope is closed.
   * {@link RequestContext#captureRequest} uses it.
   */
  public static Supplier<Scope> capturePermits() {
    Task current = CURRENT.get();
    Permit attached = current.attached;
    Task above = current.submitter;
    while (above != null && above.hasEnded && above.streamOpenPermits().findAny().isEmpty()) {
      above = above.submitter;
    }
    current.submitter = above;
    // Outside any scope, the permits that this thread acquires later belong to unrelated work.
    Task submitter = current.hasEnded ? copyEndedTask(current) : current;
    return () -> startTask(new Task(attached, submitter, List.of()));
  }

  private static Task copyEndedTask(Task task) {
    Task copy = new Task(task.attached, task.submitter, task.permits);
    copy.hasEnded = true;
    return copy;
  }

  /**
   * Declares that this thread only waits for the tasks that it has submitted, until the scope is
   * closed. At a gate that has reached its maximum, one of them at a time then runs in this
   * thread's slot.
   */
  public static Scope lend() {
    return lendPermits(CURRENT.get().streamOpenPermits().toList());
  }

  /** Lends the permits of the submitters that run on this thread, which is about to block. */
  static Scope lendFromInlineSubmitters() {
    return lendPermits(
        Stream.iterate(CURRENT.get().submitter, Objects::nonNull, task -> task.submitter)
            .filter(task -> !task.hasEnded && task.thread == Thread.currentThread())
            .flatMap(Task::streamOpenPermits)
            .toList());
  }

  private static Scope lendPermits(List<GatePermit> permits) {
    permits.forEach(permit -> permit.queue.addLendCount(permit, 1));
    return () -> permits.forEach(permit -> permit.queue.addLendCount(permit, -1));
  }

  /**
   * {@linkplain Permit#pause Pauses} this thread's permits until the result is closed, on any
   * thread. Use it only around a wait that something else bounds. It has no effect on a fixed
   * limit.
   */
  public static Permit suspend() {
    Task current = CURRENT.get();
    List<Permit> permits =
        Stream.concat(Stream.of(current.attached), current.streamOpenPermits()).toList();
    permits.forEach(Permit::pause);
    return new Suspension(permits, new AtomicBoolean());
  }

  /**
   * Pauses the permits of this thread and its submitters, from 10 ms after this call (1 s for the
   * attached permit) until {@code result} completes. Use it for work that has a limit of its own,
   * and may need a gate that the request is in.
   */
  public static void suspendWhilePending(CompletableFuture<?> result, Scheduler scheduler) {
    Task current = CURRENT.get();
    for (Task task = current; task != null && !result.isDone(); task = task.submitter) {
      for (GatePermit permit : task.permits) {
        Timer timer =
            scheduler.schedule(
                permit.equals(current.attached)
                    ? ATTACHED_SUSPENSION_DELAY_NANOS
                    : SUSPENSION_DELAY_NANOS,
                () -> {
                  permit.queue.setSuspended(permit, true);
                  var unused =
                      result.whenComplete(
                          (value, failure) -> permit.queue.setSuspended(permit, false));
                });
        var unused = result.whenComplete((value, failure) -> timer.cancel());
      }
    }
  }

  /** Resumes its permits at its first release. */
  private record Suspension(List<Permit> permits, AtomicBoolean isClosed) implements Permit {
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
    public void discard() {
      close();
    }

    @Override
    public void close() {
      if (!isClosed.getAndSet(true)) {
        permits.forEach(Permit::resume);
      }
    }
  }

  /** Counts {@code permit} as the current task's until it is released. */
  static void recordPermit(Permit permit) {
    if (permit instanceof GatePermit gatePermit) {
      Task current = CURRENT.get();
      current.permits = Stream.concat(current.streamOpenPermits(), Stream.of(gatePermit)).toList();
    }
  }

  /** Returns the permit that an adapter attached to the current request, or an untracked one. */
  static Permit getAttached() {
    return CURRENT.get().attached;
  }

  static boolean holdsPermit(GateQueue queue) {
    return CURRENT.get().findPermit(queue) != null;
  }

  /** Returns the task that submitted the current one, or null. */
  static @Nullable Task getSubmitter() {
    return CURRENT.get().submitter;
  }

  private static Scope startTask(Task task) {
    Task previous = CURRENT.get();
    CURRENT.set(task);
    return () -> {
      task.hasEnded = true;
      CURRENT.set(previous);
    };
  }
}
