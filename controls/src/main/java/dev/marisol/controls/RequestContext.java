package dev.marisol.controls;

import dev.marisol.controls.admission.CurrentPermit;
import dev.marisol.controls.admission.ShedRecord;
import dev.marisol.controls.retry.RetryBudget;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * What travels with a request across threads and hops. Immutable. {@link ContextHeaders} carries it
 * between processes.
 *
 * @param deadline when the first upstream caller stops waiting
 * @param priority how late the request is shed
 * @param isRetry whether this call or an upstream one is a retry. Such a request must not be
 *     recorded in a {@link RetryBudget}
 */
public record RequestContext(Deadline deadline, Priority priority, boolean isRetry) {
  /** A first attempt of normal priority with no deadline. */
  public static final RequestContext DEFAULT =
      new RequestContext(Deadline.NONE, Priority.NORMAL, false);

  private static final ThreadLocal<RequestContext> CURRENT = ThreadLocal.withInitial(() -> DEFAULT);

  /** Restores the context that was current before {@link #attach}. */
  public interface Scope extends AutoCloseable {
    /** Must be called on the thread that attached the context. */
    @Override
    void close();
  }

  /** Rejects null components. */
  public RequestContext {
    Objects.requireNonNull(deadline, "deadline");
    Objects.requireNonNull(priority, "priority");
  }

  /** Returns the context attached to this thread, or {@link #DEFAULT}. */
  public static RequestContext getCurrent() {
    return CURRENT.get();
  }

  /**
   * Returns an executor that runs each task with the context and permits of the thread that
   * submitted it.
   */
  public static Executor wrapExecutor(Executor executor) {
    return task -> {
      Supplier<Scope> request = captureTask();
      executor.execute(
          () -> {
            try (Scope unused = request.get()) {
              task.run();
            }
          });
    };
  }

  /**
   * Returns a function that gives another thread the context and the permits of this one, until its
   * scope is closed.
   */
  public static Supplier<Scope> captureRequest() {
    return nestScopes(captureContext(), ShedRecord.captureCallback());
  }

  /**
   * As {@link #captureRequest}, for one task that is about to be submitted. Call the function once.
   * Only such a task's connection can shed the request; see {@link ShedRecord}.
   */
  public static Supplier<Scope> captureTask() {
    return nestScopes(captureContext(), ShedRecord.captureTask());
  }

  private static Supplier<Scope> captureContext() {
    return nestScopes(getCurrent()::attach, CurrentPermit.capturePermits());
  }

  /** Returns a function that opens {@code outer} and then {@code inner}, and closes in reverse. */
  static Supplier<Scope> nestScopes(Supplier<Scope> outer, Supplier<Scope> inner) {
    return () -> {
      Scope outerScope = outer.get();
      Scope innerScope = inner.get();
      return () -> {
        innerScope.close();
        outerScope.close();
      };
    };
  }

  /** Makes this the current context of this thread until the scope is closed. */
  public Scope attach() {
    RequestContext previous = CURRENT.get();
    CURRENT.set(this);
    return () -> CURRENT.set(previous);
  }

  /** Runs {@code task} on this thread, with this as the current context. */
  public void runTask(Runnable task) {
    try (Scope unused = attach()) {
      task.run();
    }
  }

  /** Returns a copy with {@code newDeadline}. */
  public RequestContext withDeadline(Deadline newDeadline) {
    return new RequestContext(newDeadline, priority, isRetry);
  }

  /** Returns a copy with {@code newPriority}. */
  public RequestContext withPriority(Priority newPriority) {
    return new RequestContext(deadline, newPriority, isRetry);
  }

  /** Returns a copy that is marked as a retry. */
  public RequestContext asRetry() {
    return new RequestContext(deadline, priority, true);
  }
}
