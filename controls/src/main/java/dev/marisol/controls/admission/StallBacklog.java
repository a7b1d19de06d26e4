package dev.marisol.controls.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.Scheduler;
import java.util.TreeSet;
import java.util.function.LongSupplier;

/**
 * The requests that arrived while an event loop was stalled. They are late already. Run at once,
 * they would fill the later tiers' queues, and make the refusals of newer requests late too. So
 * they wait until the loop has read all of its input, and then run at an even rate, newest first.
 * One that nears its deadline runs at once. Confined to the loop.
 */
public final class StallBacklog {
  private static final long MIN_STALL_NANOS = MILLISECONDS.toNanos(200);
  private static final long MAX_READ_NANOS = MILLISECONDS.toNanos(200);
  private static final long TICK_NANOS = MILLISECONDS.toNanos(1);

  /** The backlog of one second is released in 100 ms, and so is a longer one. */
  private static final int RELEASE_SPEEDUP = 10;

  private static final long MAX_RELEASE_NANOS = MILLISECONDS.toNanos(100);

  /**
   * Enough for a healthy chain to answer, and too little to join the queue of an overloaded one.
   */
  private static final long MIN_REMAINING_NANOS = MILLISECONDS.toNanos(75);

  private static final int MAX_TASKS_PER_TICK = 512;

  private final Scheduler scheduler;
  private final LongSupplier lagNanos;
  private final long promptShedNanos;
  private final Runnable tickTask = this::runDueTasks;
  private final TreeSet<Entry> entries = new TreeSet<>();
  private boolean isTickScheduled;
  private long entryCount;
  private long resumeNanos;
  private long releaseNanos;
  private long intervalNanos;

  private record Entry(Deadline deadline, long sequence, Runnable task)
      implements Comparable<Entry> {
    @Override
    public int compareTo(Entry other) {
      long difference = deadline.getStartNanos() - other.deadline.getStartNanos();
      return Long.signum(difference != 0 ? difference : sequence - other.sequence);
    }
  }

  /**
   * Creates an empty backlog.
   *
   * @param lagNanos includes a stall until the loop has read the input that arrived during it
   * @param limit gives the age past which a request is late
   */
  public StallBacklog(Scheduler scheduler, LongSupplier lagNanos, QueueDelayLimit limit) {
    this.scheduler = scheduler;
    this.lagNanos = lagNanos;
    promptShedNanos = limit.promptShedTime().toNanos();
  }

  /** Takes {@code task} if its request began before the end of a stall, and has time to wait. */
  public boolean tryAdd(Deadline deadline, Runnable task) {
    if (lagNanos.getAsLong() <= MIN_STALL_NANOS) {
      return false;
    }
    if (!isTickScheduled) {
      resumeNanos = scheduler.nanoTime();
      scheduleTick();
    }
    if (!isReading()
        || deadline.getStartNanos() - resumeNanos >= 0
        || deadline.getElapsedNanos() <= promptShedNanos
        || isUrgent(deadline)) {
      return false;
    }
    entries.add(new Entry(deadline, entryCount++, task));
    long spanNanos = resumeNanos - entries.first().deadline().getStartNanos();
    intervalNanos = Math.min(MAX_RELEASE_NANOS, spanNanos / RELEASE_SPEEDUP) / entries.size();
    postponeRelease();
    return true;
  }

  /** Leaves the newer requests that were read last the time to reach the last tier. */
  private void postponeRelease() {
    releaseNanos = scheduler.nanoTime() + 2 * promptShedNanos;
  }

  private void scheduleTick() {
    isTickScheduled = true;
    scheduler.schedule(TICK_NANOS, tickTask);
  }

  private void runDueTasks() {
    long nowNanos = scheduler.nanoTime();
    if (isReading()) {
      postponeRelease();
    }
    for (int count = 0; count < MAX_TASKS_PER_TICK && !entries.isEmpty(); count++) {
      if (isUrgent(entries.first().deadline())) {
        entries.pollFirst().task().run();
      } else if (releaseNanos - nowNanos < 0) {
        releaseNanos += intervalNanos;
        entries.pollLast().task().run();
      } else {
        break;
      }
    }
    isTickScheduled = false;
    if (!entries.isEmpty() || lagNanos.getAsLong() > MIN_STALL_NANOS) {
      scheduleTick();
    }
  }

  private boolean isReading() {
    return lagNanos.getAsLong() > MIN_STALL_NANOS
        && scheduler.nanoTime() - resumeNanos < MAX_READ_NANOS;
  }

  private static boolean isUrgent(Deadline deadline) {
    return deadline.getRemainingNanos() < MIN_REMAINING_NANOS;
  }
}
