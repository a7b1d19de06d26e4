package dev.marisol.runtime.netty;

import static java.util.Objects.requireNonNull;

import dev.marisol.controls.Timer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Scheduled tasks in a binary heap, ordered by deadline and then by submission. A cancelled task
 * leaves the heap at once, which a {@link java.util.PriorityQueue} does only in linear time.
 * Confined to one thread.
 */
final class TimerQueue {
  private static final int NOT_QUEUED = -1;

  private @Nullable Entry[] heap = new Entry[64];
  private int size;
  private long nextSequence;

  private final class Entry implements Timer {
    final long deadlineNanos;
    final long sequence = nextSequence++;
    final Runnable task;
    int index = NOT_QUEUED;

    Entry(long deadlineNanos, Runnable task) {
      this.deadlineNanos = deadlineNanos;
      this.task = task;
    }

    @Override
    public void cancel() {
      if (index != NOT_QUEUED) {
        removeEntry(this);
      }
    }

    boolean precedes(Entry other) {
      return deadlineNanos == other.deadlineNanos
          ? sequence < other.sequence
          : deadlineNanos < other.deadlineNanos;
    }
  }

  Timer add(long deadlineNanos, Runnable task) {
    if (size == heap.length) {
      heap = Arrays.copyOf(heap, 2 * size);
    }
    Entry entry = new Entry(deadlineNanos, task);
    siftUp(entry, size++);
    return entry;
  }

  /** Returns the earliest deadline, or {@code Long.MAX_VALUE} if the queue is empty. */
  long getNextDeadlineNanos() {
    return size == 0 ? Long.MAX_VALUE : getEntry(0).deadlineNanos;
  }

  /** Removes and returns the first task, or returns null if it is not due at {@code nowNanos}. */
  @Nullable Runnable pollDueTask(long nowNanos) {
    if (size == 0 || getEntry(0).deadlineNanos > nowNanos) {
      return null;
    }
    Entry first = getEntry(0);
    removeEntry(first);
    return first.task;
  }

  /** Moves the gap that {@code entry} leaves down to a leaf, and fills it with the last entry. */
  private void removeEntry(Entry entry) {
    Entry last = getEntry(--size);
    heap[size] = null;
    int index = entry.index;
    entry.index = NOT_QUEUED;
    if (index == size) {
      return;
    }
    for (int child = 2 * index + 1; child < size; child = 2 * index + 1) {
      if (child + 1 < size && getEntry(child + 1).precedes(getEntry(child))) {
        child++;
      }
      setEntry(index, getEntry(child));
      index = child;
    }
    siftUp(last, index);
  }

  private void siftUp(Entry entry, int startIndex) {
    int index = startIndex;
    while (index > 0 && entry.precedes(getEntry((index - 1) / 2))) {
      setEntry(index, getEntry((index - 1) / 2));
      index = (index - 1) / 2;
    }
    setEntry(index, entry);
  }

  private Entry getEntry(int index) {
    return requireNonNull(heap[index]);
  }

  private void setEntry(int index, Entry entry) {
    heap[index] = entry;
    entry.index = index;
  }
}
