package dev.marisol.controls;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A clock that moves only when told to, and then runs the tasks that are due. Its origin is
 * negative, as that of nanoTime may be.
 */
public final class ManualClock implements Scheduler {
  private record Task(long dueNanos, long sequence, Runnable action) {}

  private final AtomicLong nowNanos = new AtomicLong(-Duration.ofSeconds(3).toNanos());
  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(
          Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::sequence));

  /** A removal from the middle of the queue would take linear time. */
  private final Set<Task> cancelledTasks = Collections.newSetFromMap(new WeakHashMap<>());

  private long nextSequence;

  @Override
  public long nanoTime() {
    return nowNanos.get();
  }

  public synchronized void advance(Duration duration) {
    advanceTo(nanoTime() + duration.toNanos());
  }

  public synchronized void advanceTo(long nanos) {
    while (!tasks.isEmpty() && tasks.element().dueNanos() <= nanos) {
      Task task = tasks.remove();
      if (!cancelledTasks.remove(task)) {
        nowNanos.set(task.dueNanos());
        task.action().run();
      }
    }
    nowNanos.set(nanos);
  }

  @Override
  public synchronized Timer schedule(long delayNanos, Runnable action) {
    Task task = new Task(nanoTime() + Math.max(0, delayNanos), nextSequence++, action);
    tasks.add(task);
    return () -> cancelTask(task);
  }

  private synchronized void cancelTask(Task task) {
    cancelledTasks.add(task);
  }

  public Deadline createDeadline(Duration timeout) {
    return Deadline.of(this, nanoTime(), timeout.toNanos());
  }
}
