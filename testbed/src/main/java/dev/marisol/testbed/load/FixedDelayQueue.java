package dev.marisol.testbed.load;

import dev.marisol.runtime.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks after one fixed delay. They are due in the order in which they were added, so they are
 * a linked list under one timer of the loop. Adding and cancelling take constant time and allocate
 * nothing. Confined to one loop.
 */
final class FixedDelayQueue {
  /** A task that holds its own links, and so can be in one queue at a time. */
  abstract static class Task implements Runnable {
    private @Nullable FixedDelayQueue queue;
    private @Nullable Task previous;
    private @Nullable Task next;
    private long dueNanos;

    final boolean isQueued() {
      return queue != null;
    }

    /** Removes this task from its queue, if it is in one. */
    final void dequeue() {
      if (queue != null) {
        queue.linkTasks(previous, next);
        queue = null;
        previous = null;
        next = null;
      }
    }
  }

  private final EventLoop loop;
  private final long delayNanos;
  private final Runnable timerTask = this::runDueTasks;
  private @Nullable Task head;
  private @Nullable Task tail;
  private boolean isTimerSet;

  FixedDelayQueue(EventLoop loop, long delayNanos) {
    this.loop = loop;
    this.delayNanos = delayNanos;
  }

  long getDelayNanos() {
    return delayNanos;
  }

  /** Adds {@code task}, which must not be queued. {@code nowNanos} never decreases. */
  void add(Task task, long nowNanos) {
    task.queue = this;
    task.dueNanos = nowNanos + delayNanos;
    linkTasks(tail, task);
    linkTasks(task, null);
    if (!isTimerSet) {
      isTimerSet = true;
      loop.schedule(delayNanos, timerTask);
    }
  }

  private void linkTasks(@Nullable Task previous, @Nullable Task next) {
    if (previous == null) {
      head = next;
    } else {
      previous.next = next;
    }
    if (next == null) {
      tail = previous;
    } else {
      next.previous = previous;
    }
  }

  private void runDueTasks() {
    long nowNanos = loop.nanoTime();
    for (Task task = head; task != null && task.dueNanos <= nowNanos; task = head) {
      task.dequeue();
      task.run();
    }
    isTimerSet = head != null;
    if (head != null) {
      loop.schedule(Math.max(0, head.dueNanos - loop.nanoTime()), timerTask);
    }
  }
}
