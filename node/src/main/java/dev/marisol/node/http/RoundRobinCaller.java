package dev.marisol.node.http;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.Caller;
import dev.marisol.runtime.rpc.ReplyHandler;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Spreads the calls to one gateway evenly over several multiplexed connections, since each
 * connection reaches only one of its event loops. The calls that the loop writes together use one
 * connection, so that more connections cost no more packets. Confined to the loop of its callers.
 */
public final class RoundRobinCaller implements Caller {
  /** A longer backlog is divided, so that it does not wait for one event loop. */
  private static final int MAX_CALLS_PER_TURN = 64;

  private final Caller[] connections;
  private final long[] callCounts;
  private final LongSupplier roundIndexes;
  private int currentIndex;
  private long turnRoundIndex;
  private int turnCallCount;

  private RoundRobinCaller(List<? extends Caller> connections, LongSupplier roundIndexes) {
    this.connections = connections.toArray(Caller[]::new);
    this.roundIndexes = roundIndexes;
    callCounts = new long[connections.size()];
  }

  /**
   * Returns a caller that uses each of {@code connections} in turn.
   *
   * @param roundIndexes changes whenever the loop has written its requests
   */
  public static Caller combineConnections(
      List<? extends Caller> connections, LongSupplier roundIndexes) {
    return connections.size() == 1
        ? connections.get(0)
        : new RoundRobinCaller(connections, roundIndexes);
  }

  @Override
  public void call(
      Message request, RequestContext context, long timeoutNanos, ReplyHandler handler) {
    long roundIndex = roundIndexes.getAsLong();
    if (roundIndex != turnRoundIndex || turnCallCount == MAX_CALLS_PER_TURN) {
      turnRoundIndex = roundIndex;
      turnCallCount = 0;
      selectLeastUsedConnection();
    }
    turnCallCount++;
    callCounts[currentIndex]++;
    connections[currentIndex].call(request, context, timeoutNanos, handler);
  }

  /** A fixed order would be uneven if the lengths of the rounds repeat with the same period. */
  private void selectLeastUsedConnection() {
    int firstIndex = (currentIndex + 1) % callCounts.length;
    currentIndex = firstIndex;
    for (int offset = 1; offset < callCounts.length; offset++) {
      int index = (firstIndex + offset) % callCounts.length;
      if (callCounts[index] < callCounts[currentIndex]) {
        currentIndex = index;
      }
    }
  }
}
