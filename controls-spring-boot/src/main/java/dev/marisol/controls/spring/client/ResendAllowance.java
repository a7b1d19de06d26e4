package dev.marisol.controls.spring.client;

/**
 * Lets one read a second be resent without credit, if a response has left a connection in the pool.
 * That connection may have been dropped while idle, and a quiet caller has no credit. Thread-safe.
 */
final class ResendAllowance {
  private static final long INTERVAL_NANOS = 1_000_000_000;

  private volatile boolean hasResponse;
  private long dueNanos = System.nanoTime();

  void recordResponse() {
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
