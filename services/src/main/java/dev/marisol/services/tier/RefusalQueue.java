package dev.marisol.services.tier;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Refuses the work that a switch of controls has dropped. A million refusals at once would stall
 * the loop for seconds; see journal/rescue.md. It starts with the newest work, whose callers are
 * the last to time out.
 */
final class RefusalQueue<T> {
  private static final int BATCH_SIZE = 32;
  private static final long BATCH_INTERVAL_NANOS = MILLISECONDS.toNanos(2);

  private final EventLoop loop;
  private final Consumer<T> refuser;
  private final ArrayDeque<T> entries = new ArrayDeque<>();
  private final Runnable batchTask = this::refuseBatch;
  private boolean isBatchScheduled;

  RefusalQueue(EventLoop loop, Consumer<T> refuser) {
    this.loop = loop;
    this.refuser = refuser;
  }

  void add(T entry) {
    entries.add(entry);
    scheduleBatch();
  }

  private void scheduleBatch() {
    if (!isBatchScheduled && !entries.isEmpty()) {
      isBatchScheduled = true;
      loop.schedule(BATCH_INTERVAL_NANOS, batchTask);
    }
  }

  private void refuseBatch() {
    for (int count = Math.min(BATCH_SIZE, entries.size()); count > 0; count--) {
      refuser.accept(entries.removeLast());
    }
    isBatchScheduled = false;
    scheduleBatch();
  }
}
