package dev.marisol.controls.routing;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongFieldUpdater;

/** The endpoints that the attempts of one call were sent to. Thread-safe. */
public final class Route {
  private static final int INDEX_BITS = 15;
  private static final int INDEX_MASK = (1 << INDEX_BITS) - 1;
  private static final int MAX_PACKED_COUNT = 4;
  private static final int COUNT_SHIFT = MAX_PACKED_COUNT * INDEX_BITS;
  private static final int[] NO_INDEXES = {};
  private static final AtomicLongFieldUpdater<Route> PACKED_INDEXES =
      AtomicLongFieldUpdater.newUpdater(Route.class, "packedIndexes");

  /** The first indexes from the lowest bit up, and then their count. Most calls need no more. */
  private volatile long packedIndexes;

  private volatile int[] laterIndexes = NO_INDEXES;

  /** Creates the route of a call that has made no attempt. */
  public Route() {}

  /** Returns the endpoint index of each attempt so far, in the order of sending. */
  public List<Integer> listEndpoints() {
    int[] later = laterIndexes;
    long packed = packedIndexes;
    int packedCount = getCount(packed);
    Integer[] indexes = new Integer[packedCount + later.length];
    Arrays.setAll(
        indexes,
        attempt ->
            attempt < packedCount ? getIndex(packed, attempt) : later[attempt - packedCount]);
    return List.of(indexes);
  }

  /** Returns the number of attempts so far. */
  public int countAttempts() {
    return getCount(packedIndexes) + laterIndexes.length;
  }

  /** Empties the route of a call that has ended, so that another call can use it. */
  public void clear() {
    PACKED_INDEXES.lazySet(this, 0);
    if (laterIndexes.length > 0) {
      laterIndexes = NO_INDEXES;
    }
  }

  void add(int endpointIndex) {
    long packed;
    do {
      packed = packedIndexes;
      if (getCount(packed) == MAX_PACKED_COUNT
          || endpointIndex > INDEX_MASK
          || laterIndexes.length > 0) {
        addLaterIndex(endpointIndex);
        return;
      }
    } while (!PACKED_INDEXES.compareAndSet(this, packed, appendIndex(packed, endpointIndex)));
  }

  int countAttempts(int endpointIndex) {
    long packed = packedIndexes;
    int attemptCount = 0;
    for (int attempt = 0; attempt < getCount(packed); attempt++) {
      attemptCount += getIndex(packed, attempt) == endpointIndex ? 1 : 0;
    }
    for (int index : laterIndexes) {
      attemptCount += index == endpointIndex ? 1 : 0;
    }
    return attemptCount;
  }

  private synchronized void addLaterIndex(int endpointIndex) {
    int[] extended = Arrays.copyOf(laterIndexes, laterIndexes.length + 1);
    extended[laterIndexes.length] = endpointIndex;
    laterIndexes = extended;
  }

  private static long appendIndex(long packed, int endpointIndex) {
    return packed + (1L << COUNT_SHIFT) + ((long) endpointIndex << (INDEX_BITS * getCount(packed)));
  }

  private static int getCount(long packed) {
    return (int) (packed >>> COUNT_SHIFT);
  }

  private static int getIndex(long packed, int attempt) {
    return (int) (packed >>> (INDEX_BITS * attempt)) & INDEX_MASK;
  }
}
