package dev.marisol.runtime.simulated;

/** What a simulated server tells its kernel about new connections. */
public interface AcceptPolicy {
  /** Linux's default {@code somaxconn}, and no pause. */
  AcceptPolicy DEFAULT = () -> 4096;

  /** Returns the length of the accept queue. The kernel drops further connection attempts. */
  int getQueueLength();

  /** Returns 0 to accept in this poll, or else the time after which to ask again. */
  default long getPauseNanos() {
    return 0;
  }
}
