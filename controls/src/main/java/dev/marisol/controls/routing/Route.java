package dev.marisol.controls.routing;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongFieldUpdater;
import org.jspecify.annotations.Nullable;

/** The endpoints that the attempts of one call were sent to. Thread-safe. */
public final class Route {
  /** The most attempts that {@link #pack} holds. */
  public static final int MAX_PACKED_COUNT = 4;

  private static final int INDEX_BITS = 15;
  private static final int INDEX_MASK = (1 << INDEX_BITS) - 1;
  private static final int COUNT_SHIFT = MAX_PACKED_COUNT * INDEX_BITS;
  private static final int[] NO_INDEXES = {};
  private static final AtomicLongFieldUpdater<Route> PACKED_INDEXES =
      AtomicLongFieldUpdater.newUpdater(Route.class, "packedIndexes");

  /** The first indexes from the lowest bit up, and then their count. Most calls need no more. */
  private volatile long packedIndexes;

  /** Null until it is needed, since initializing a volatile field costs a memory fence. */
  private volatile int @Nullable [] laterIndexes;

  /** Creates the route of a call that has made no attempt. */
  public Route() {}

  /** Returns the endpoint index of each attempt so far, in the order of sending. */
  public List<Integer> listEndpoints() {
    int[] later = getLaterIndexes();
    long packed = packedIndexes;
    int packedCount = getCount(packed);
    Integer[] indexes = new Integer[packedCount + later.length];
    Arrays.setAll(
        indexes,
        attempt ->
            attempt < packedCount ? getIndex(packed, attempt) : later[attempt - packedCount]);
    return List.of(indexes);
  }

  /**
   * Returns this route as a number, for a caller that keeps no object per call. An empty one is 0.
   *
   * @throws IllegalStateException if it has over {@link #MAX_PACKED_COUNT} attempts, or an endpoint
   *     index over 32,767
   */
  public long pack() {
    if (laterIndexes != null) {
      throw new IllegalStateException("route " + listEndpoints() + " does not fit a long");
    }
    return packedIndexes;
  }

  /** Returns the route for which {@link #pack} returned {@code packedRoute}. */
  public static Route unpack(long packedRoute) {
    Route route = new Route();
    PACKED_INDEXES.lazySet(route, packedRoute);
    return route;
  }

  void add(int endpointIndex) {
    long packed;
    do {
      packed = packedIndexes;
      if (getCount(packed) == MAX_PACKED_COUNT
          || endpointIndex > INDEX_MASK
          || laterIndexes != null) {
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
    for (int index : getLaterIndexes()) {
      attemptCount += index == endpointIndex ? 1 : 0;
    }
    return attemptCount;
  }

  private synchronized void addLaterIndex(int endpointIndex) {
    int[] later = getLaterIndexes();
    int[] extended = Arrays.copyOf(later, later.length + 1);
    extended[later.length] = endpointIndex;
    laterIndexes = extended;
  }

  private int[] getLaterIndexes() {
    int[] later = laterIndexes;
    return later == null ? NO_INDEXES : later;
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
