package dev.marisol.controls;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** When a request began and when its caller stops waiting. Immutable. */
public final class Deadline {
  /** The timeout and the expiry time of a deadline that never expires. */
  public static final long NEVER = Long.MAX_VALUE;

  /** Never expires, and has no start: its elapsed time is always 0. */
  public static final Deadline NONE = new Deadline(() -> 0, 0, NEVER);

  private final NanoClock clock;
  private final long startNanos;
  private final long timeoutNanos;

  private Deadline(NanoClock clock, long startNanos, long timeoutNanos) {
    this.clock = clock;
    this.startNanos = startNanos;
    this.timeoutNanos = timeoutNanos;
  }

  /** Returns a deadline that expires {@code timeout} from now on the system clock. */
  public static Deadline after(Duration timeout) {
    return of(NanoClock.SYSTEM, NanoClock.SYSTEM.nanoTime(), TimeUnit.NANOSECONDS.convert(timeout));
  }

  /**
   * Returns a deadline that expires {@code timeoutNanos} after {@code startNanos} on {@code clock}.
   */
  public static Deadline of(NanoClock clock, long startNanos, long timeoutNanos) {
    return new Deadline(clock, startNanos, Math.max(0, timeoutNanos));
  }

  /** Returns a deadline that expires at {@code expiryNanos} on {@code clock}, or {@link #NEVER}. */
  public static Deadline between(NanoClock clock, long startNanos, long expiryNanos) {
    return of(clock, startNanos, expiryNanos == NEVER ? NEVER : expiryNanos - startNanos);
  }

  /** Returns when the request began, on this deadline's clock. */
  public long getStartNanos() {
    return startNanos;
  }

  /** Returns when the caller stops waiting, on this deadline's clock, or {@link #NEVER}. */
  public long getExpiryNanos() {
    long expiryNanos = startNanos + timeoutNanos;
    return timeoutNanos == NEVER || expiryNanos < startNanos ? NEVER : expiryNanos;
  }

  /** Returns a deadline with the same clock and start that expires at {@code expiryNanos}. */
  public Deadline withExpiry(long expiryNanos) {
    return between(clock, startNanos, expiryNanos);
  }

  /** Returns the whole time that the caller allowed. */
  public long getTimeoutNanos() {
    return timeoutNanos;
  }

  /** Returns the time since the request began. */
  public long getElapsedNanos() {
    return Math.max(0, clock.nanoTime() - startNanos);
  }

  /** Returns the time left, which is zero or negative once the deadline has expired. */
  public long getRemainingNanos() {
    return timeoutNanos - getElapsedNanos();
  }

  /** Returns whether the caller has stopped waiting. */
  public boolean isExpired() {
    return getRemainingNanos() <= 0;
  }
}
