package dev.marisol.controls.routing;

import java.util.Arrays;
import java.util.List;

/** The endpoints that the attempts of one call were sent to. Thread-safe. */
public final class Route {
  private static final int[] NO_INDEXES = {};

  private volatile int[] indexes = NO_INDEXES;

  /** Creates the route of a call that has made no attempt. */
  public Route() {}

  /** Returns the endpoint index of each attempt so far, in the order of sending. */
  public List<Integer> listEndpoints() {
    return Arrays.stream(indexes).boxed().toList();
  }

  synchronized void add(int endpointIndex) {
    int[] extended = Arrays.copyOf(indexes, indexes.length + 1);
    extended[indexes.length] = endpointIndex;
    indexes = extended;
  }

  int countAttempts(int endpointIndex) {
    int attemptCount = 0;
    for (int index : indexes) {
      attemptCount += index == endpointIndex ? 1 : 0;
    }
    return attemptCount;
  }
}
