package dev.marisol.testbed.simulation;

/** What a simulated node pays CPU for. {@link CpuCosts} has the price of one unit of each. */
public enum Work {
  /** A sleep of a loop, and the cache misses after it. */
  WAKE_UP(false),
  /** The same after a long sleep. */
  COLD_WAKE_UP(false),
  /** A poll, or one read or write of a connection. */
  SOCKET_CALL(false),
  /** One stop at the CPU limit. */
  THROTTLING(false),
  /** One report of the node's metrics, with the JVM's background work since the last. */
  SAMPLE(false),
  /** Refusing a rider's read over h2c from prebuilt frames. */
  EARLY_REFUSAL(true),
  /** Decoding a rider's request, and refusing it. */
  RIDER_REQUEST(true),
  /** What an answer to a rider costs more than a refusal. */
  RIDER_ANSWER(true),
  /** What a request costs more over HTTP/1.1 than over h2c. */
  HTTP1_REQUEST(false),
  /** Accepting and closing a rider's connection. */
  CONNECTION(false),
  /** The same if the rider has closed it by then, so that the request is not read. */
  ABANDONED_CONNECTION(false),
  /** Sending a read or a booking to the next tier, or receiving its reply. */
  CALL(true),
  /** Decoding a read or a booking in an inner tier, and refusing it. */
  REQUEST(true),
  /** What an answer costs a booking or cache node more than a refusal. */
  ANSWER(true),
  /** The same for a read at the store. */
  STORE_READ(true),
  /** The same for a booking at the store. */
  STORE_BOOKING(true),
  /** What a request costs more if it waits in its node; see {@link BacklogMeter}. */
  BACKLOGGED_REQUEST(false),
  /** Sending or receiving a ping or another status request, or its reply. */
  PING(false),
  /** The same for a poll of the change feed, whose code runs too rarely to be compiled. */
  FEED_POLL(false),
  /** Sending or receiving one sale of the change feed. */
  FEED_SALE(true),
  /** Sending or receiving a Raft message, a ReadIndex round or a probe between replicas. */
  REPLICATION_MESSAGE(true),
  /** Encoding, storing and applying one byte of a replica's log. */
  LOG_BYTE(true),
  SYNC(false);

  private final boolean isOptimizable;

  Work(boolean isOptimizable) {
    this.isOptimizable = isOptimizable;
  }

  /** Returns whether it is mostly hot Java code, which the C2 compiler makes cheaper. */
  public boolean isOptimizable() {
    return isOptimizable;
  }

  /**
   * Returns whether its count is proportional to the requests. The other kinds occur once for each
   * batch, connection or period, however many requests that has.
   */
  boolean isPerRequest() {
    return switch (this) {
      case WAKE_UP, COLD_WAKE_UP, SOCKET_CALL, THROTTLING, SAMPLE -> false;
      case PING, FEED_POLL, REPLICATION_MESSAGE, SYNC -> false;
      default -> true;
    };
  }
}
