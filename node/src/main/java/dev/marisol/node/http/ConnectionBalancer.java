package dev.marisol.node.http;

/**
 * Spreads the connections of one port evenly over a gateway's event loops. The kernel's hash does
 * that for thousands of connections, but not for the few of an h2c client. Thread-safe.
 */
final class ConnectionBalancer {
  /**
   * A loop keeps a connection that it has accepted unless it has over 9/8 as many as another, since
   * a hand-off wakes a second thread.
   */
  private static final int TOLERANCE_DIVISOR = 8;

  private final int[] connectionCounts;
  private final long[] assignmentNumbers;
  private final boolean[] isRefusing;
  private long assignmentCount;

  ConnectionBalancer(int loopCount) {
    connectionCounts = new int[loopCount];
    assignmentNumbers = new long[loopCount];
    isRefusing = new boolean[loopCount];
  }

  /**
   * Returns the loop that is to serve a connection that {@code acceptingIndex} has accepted. Of
   * loops with equal counts it is the least recently assigned one, so that consecutive connections
   * reach different loops even beside the idle connection of a monitor.
   */
  synchronized int assignConnection(int acceptingIndex) {
    int bestIndex = acceptingIndex;
    for (int index = 0; index < connectionCounts.length; index++) {
      if (!isRefusing[index] && isPreferred(index, bestIndex)) {
        bestIndex = index;
      }
    }
    int excessCount = connectionCounts[acceptingIndex] - connectionCounts[bestIndex];
    if (excessCount < connectionCounts[bestIndex] / TOLERANCE_DIVISOR) {
      bestIndex = acceptingIndex;
    }
    connectionCounts[bestIndex]++;
    assignmentNumbers[bestIndex] = ++assignmentCount;
    return bestIndex;
  }

  synchronized void recordClose(int loopIndex) {
    connectionCounts[loopIndex]--;
  }

  /** A loop that has stopped listening, for lack of CPU, gets no connection from the others. */
  synchronized void setRefusing(int loopIndex, boolean newIsRefusing) {
    isRefusing[loopIndex] = newIsRefusing;
  }

  private boolean isPreferred(int index, int otherIndex) {
    return connectionCounts[index] == connectionCounts[otherIndex]
        ? assignmentNumbers[index] < assignmentNumbers[otherIndex]
        : connectionCounts[index] < connectionCounts[otherIndex];
  }
}
