package dev.marisol.controls.spring.client;

import java.net.http.HttpClient;

/**
 * Lets one read a second be resent without credit, if a response has left a connection in the pool.
 * That connection may have been dropped while idle, and a quiet caller has no credit. Thread-safe.
 */
final class ResendAllowance {
  private static final long INTERVAL_NANOS = 1_000_000_000;

  private volatile boolean hasResponse;
  private volatile boolean hasSeenHttp2;
  private long dueNanos = System.nanoTime();

  /** Returns whether a resend may be that of a stream which the server did not process. */
  boolean hasSeenHttp2() {
    return hasSeenHttp2;
  }

  void recordResponse(HttpClient.Version version) {
    if (version != HttpClient.Version.HTTP_1_1) {
      hasSeenHttp2 = true;
    }
    hasResponse = true;
  }

  synchronized boolean tryAcquireResend() {
    long nowNanos = System.nanoTime();
    if (!hasResponse || nowNanos - dueNanos < 0) {
      return false;
    }
    hasResponse = false;
    dueNanos = nowNanos + INTERVAL_NANOS;
    return true;
  }
}
