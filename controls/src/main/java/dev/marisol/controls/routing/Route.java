package dev.marisol.controls.routing;

import java.util.Arrays;

/** The endpoints that the attempts of one call were sent to, in order. Not thread-safe. */
public final class Route {
  private static final int[] NO_INDEXES = {};

  private int firstIndex = EndpointSelector.NO_ENDPOINT;
  private int[] laterIndexes = NO_INDEXES;
  boolean isAnswered;
  boolean wasShed;

  /** Creates the route of a call that has made no attempt. */
  public Route() {}

  /**
   * Notes that an attempt was shed. The call then counts against no endpoint, since ejecting an
   * overloaded one removes capacity.
   */
  public void recordShed() {
    wasShed = true;
  }

  int size() {
    return firstIndex == EndpointSelector.NO_ENDPOINT ? 0 : 1 + laterIndexes.length;
  }

  int get(int attemptIndex) {
    return attemptIndex == 0 ? firstIndex : laterIndexes[attemptIndex - 1];
  }

  void add(int endpointIndex) {
    if (firstIndex == EndpointSelector.NO_ENDPOINT) {
      firstIndex = endpointIndex;
    } else {
      laterIndexes = Arrays.copyOf(laterIndexes, laterIndexes.length + 1);
      laterIndexes[laterIndexes.length - 1] = endpointIndex;
    }
  }

  int countAttempts(int endpointIndex) {
    int attemptCount = firstIndex == endpointIndex ? 1 : 0;
    for (int index : laterIndexes) {
      attemptCount += index == endpointIndex ? 1 : 0;
    }
    return attemptCount;
  }
}
