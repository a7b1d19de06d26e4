package dev.marisol.runtime.netty;

import java.util.ArrayList;
import java.util.List;

/**
 * Decides when a busy loop writes its requests to other hosts. The requests of all its connections
 * wait for the end of the current <em>round</em>, and each connection then sends one packet.
 *
 * <p>A round ends once its packets would carry {@code requestsPerWrite} requests on average, or
 * {@code maxRoundNanos} after the previous one. So the packets per request do not depend on the
 * number of connections. With 10 requests per write, 30,000 requests/s on 6 connections have rounds
 * of 2 ms. Confined to its loop. See journal/request-latency-between-hosts.md.
 */
final class RequestRounds {
  private final int requestsPerWrite;

  /** One for each connection that has a request in this round. */
  private final List<Runnable> flushRequests = new ArrayList<>();

  private long roundIndex;
  private long requestCount;
  private long previousEndNanos;

  RequestRounds(PollSchedule.WriteLimits limits, long nowNanos) {
    requestsPerWrite = limits.requestsPerWrite();
    previousEndNanos = nowNanos - limits.maxRoundNanos();
  }

  long getRoundIndex() {
    return roundIndex;
  }

  /** Runs {@code flushRequest} when this round ends. Called once for each connection and round. */
  void addConnection(Runnable flushRequest) {
    flushRequests.add(flushRequest);
  }

  void recordRequest() {
    requestCount++;
  }

  boolean hasRequests() {
    return !flushRequests.isEmpty();
  }

  /** Ends the round if it is full, empty, or {@code maxRoundNanos} long. */
  void endRoundIfDue(long nowNanos, long maxRoundNanos) {
    if (hasRequests()) {
      boolean isFull = requestCount >= (long) requestsPerWrite * flushRequests.size();
      if (!isFull && nowNanos - previousEndNanos < maxRoundNanos) {
        return;
      }
      previousEndNanos = nowNanos;
      requestCount = 0;
      flushRequests.forEach(Runnable::run);
      flushRequests.clear();
    }
    roundIndex++;
  }
}
