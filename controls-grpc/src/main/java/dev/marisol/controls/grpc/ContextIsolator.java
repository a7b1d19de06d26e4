package dev.marisol.controls.grpc;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.RequestContext.Scope;
import dev.marisol.controls.cache.CancellationIsolator;
import io.grpc.Context;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Gives a cache's shared work the values of the current gRPC context, but not its cancellation, and
 * its own deadline.
 */
public final class ContextIsolator implements CancellationIsolator {
  /** gRPC takes no other type of timer. The thread starts with the first deadline. */
  private static final ScheduledExecutorService DEADLINE_TIMERS =
      Executors.newSingleThreadScheduledExecutor(ContextIsolator::createThread);

  /** For {@link java.util.ServiceLoader}. */
  public ContextIsolator() {}

  @Override
  public Scope isolateThread(Deadline deadline) {
    Context forked = Context.current().fork();
    Context isolated =
        deadline.getTimeoutNanos() == Deadline.NEVER
            ? forked
            : forked.withDeadlineAfter(
                deadline.getRemainingNanos(), TimeUnit.NANOSECONDS, DEADLINE_TIMERS);
    Context previous = isolated.attach();
    return () -> isolated.detach(previous);
  }

  private static Thread createThread(Runnable task) {
    Thread thread = new Thread(task, "marisol-grpc-deadlines");
    thread.setDaemon(true);
    return thread;
  }
}
