package dev.marisol.checker.bound;

import dev.marisol.checker.events.Interval;
import dev.marisol.checker.history.Attempt;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.stream.Stream;

/**
 * Finds, in one history, the first request of each key after each fault that empties every cache.
 */
final class Refills {
  private record Request(long arrivalNanos, int shard, boolean isAnswerableRead) {}

  /** Receives a read that needs a query of its shard. */
  interface ReadConsumer {
    void acceptRead(int shard, long arrivalNanos);
  }

  private final List<Interval> flushes;
  private final long timeoutNanos;
  private final List<Long2ObjectOpenHashMap<Request>> firstRequestsByFlush;

  /** Each of {@code flushes}, in ascending order, is the time within which it took effect. */
  Refills(List<Interval> flushes, long timeoutNanos) {
    this.flushes = flushes;
    this.timeoutNanos = timeoutNanos;
    firstRequestsByFlush =
        Stream.generate(Long2ObjectOpenHashMap<Request>::new).limit(flushes.size()).toList();
  }

  boolean hasFlushes() {
    return !flushes.isEmpty();
  }

  /** A request that can still be open at a flush can load its key, so it counts as the first. */
  void addRequest(long key, Attempt first, boolean isAnswerableRead) {
    for (int index = flushes.size() - 1; index >= 0; index--) {
      if (first.arrivalNanos() >= flushes.get(index).startNanos() - timeoutNanos) {
        Request earliest = firstRequestsByFlush.get(index).get(key);
        if (earliest == null || first.arrivalNanos() < earliest.arrivalNanos()) {
          firstRequestsByFlush
              .get(index)
              .put(key, new Request(first.arrivalNanos(), first.shard(), isAnswerableRead));
        }
        return;
      }
    }
  }

  /** Passes on the first requests that are reads after their flush, and frees all. */
  void drainReads(ReadConsumer consumer) {
    for (int index = 0; index < flushes.size(); index++) {
      for (Request request : firstRequestsByFlush.get(index).values()) {
        if (request.isAnswerableRead() && request.arrivalNanos() > flushes.get(index).endNanos()) {
          consumer.acceptRead(request.shard(), request.arrivalNanos());
        }
      }
      firstRequestsByFlush.get(index).clear();
    }
  }
}
