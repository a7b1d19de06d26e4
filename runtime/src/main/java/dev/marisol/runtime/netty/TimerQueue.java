package dev.marisol.runtime.netty;

import dev.marisol.controls.Timer;
import java.util.TreeSet;

/** Scheduled tasks, ordered by deadline and then by submission. Confined to one thread. */
final class TimerQueue {
  private final TreeSet<Entry> entries = new TreeSet<>();
  private long nextSequence;

  private final class Entry implements Timer, Comparable<Entry> {
    final long deadlineNanos;
    final long sequence = nextSequence++;
    final Runnable task;

    Entry(long deadlineNanos, Runnable task) {
      this.deadlineNanos = deadlineNanos;
      this.task = task;
    }

    @Override
    public void cancel() {
      entries.remove(this);
    }

    @Override
    public int compareTo(Entry other) {
      int order = Long.compare(deadlineNanos, other.deadlineNanos);
      return order != 0 ? order : Long.compare(sequence, other.sequence);
    }
  }

  Timer add(long deadlineNanos, Runnable task) {
    Entry entry = new Entry(deadlineNanos, task);
    entries.add(entry);
    return entry;
  }

  /** Returns the earliest deadline, or {@code Long.MAX_VALUE} if the queue is empty. */
  long getNextDeadlineNanos() {
    return entries.isEmpty() ? Long.MAX_VALUE : entries.first().deadlineNanos;
  }

  /** Returns the number of tasks that ran. */
  int runDueTasks(long nowNanos) {
    int taskCount = 0;
    for (; getNextDeadlineNanos() <= nowNanos; taskCount++) {
      entries.pollFirst().task.run();
    }
    return taskCount;
  }
}
