package dev.marisol.node.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.NanoClock;
import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.Caller;
import dev.marisol.runtime.rpc.ReplyHandler;
import java.util.List;

/**
 * Spreads the calls to one gateway over several multiplexed connections, since each connection
 * reaches only one of its event loops. A busy connection sends one packet for each write, however
 * few calls that has. So a batch of consecutive calls uses one connection, and further loops add
 * few packets. Confined to the loop of its callers.
 */
public final class RoundRobinCaller implements Caller {
  /** About 1 ms of work for the gateway's loop. */
  public static final int DEFAULT_BATCH_SIZE = 192;

  /** Spans several writes, and keeps sparse calls evenly spread. */
  private static final long MAX_BATCH_NANOS = MILLISECONDS.toNanos(20);

  private final Caller[] connections;
  private final NanoClock clock;
  private final int maxBatchSize;
  private int currentIndex;
  private int remainingCount;
  private long batchStartNanos;

  private RoundRobinCaller(List<? extends Caller> connections, NanoClock clock, int maxBatchSize) {
    this.connections = connections.toArray(Caller[]::new);
    this.clock = clock;
    this.maxBatchSize = maxBatchSize;
  }

  /**
   * Returns a caller that uses each of {@code connections} in turn, for up to {@code maxBatchSize}
   * calls or 20 ms.
   */
  public static Caller combineConnections(
      List<? extends Caller> connections, NanoClock clock, int maxBatchSize) {
    return connections.size() == 1
        ? connections.get(0)
        : new RoundRobinCaller(connections, clock, maxBatchSize);
  }

  @Override
  public void call(
      Message request, RequestContext context, long timeoutNanos, ReplyHandler handler) {
    long nowNanos = clock.nanoTime();
    if (remainingCount == 0 || nowNanos - batchStartNanos >= MAX_BATCH_NANOS) {
      currentIndex = (currentIndex + 1) % connections.length;
      remainingCount = maxBatchSize;
      batchStartNanos = nowNanos;
    }
    remainingCount--;
    connections[currentIndex].call(request, context, timeoutNanos, handler);
  }
}
