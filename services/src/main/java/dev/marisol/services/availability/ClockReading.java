package dev.marisol.services.availability;

import dev.marisol.services.protocol.CacheMessage.Fill;
import dev.marisol.services.protocol.CacheMessage.FillToken;
import dev.marisol.services.protocol.SeatSnapshot;

/** A cache node's clock showed at least the time in {@code token} at {@code receivedAtNanos}. */
public record ClockReading(FillToken token, long receivedAtNanos) {
  /** NTP slews a clock by at most 500 parts per million, so two differ by at most a thousandth. */
  private static final long CLOCK_DRIFT_DIVISOR = 1000;

  /** Returns a fill that makes {@code value} no younger on that clock than on this node's. */
  public Fill createFill(int key, SeatSnapshot value) {
    long offsetNanos = value.currentAtNanos() - receivedAtNanos;
    return new Fill(
        key,
        new FillToken(
            token.incarnation(),
            token.issuedAtNanos() + offsetNanos - Math.abs(offsetNanos) / CLOCK_DRIFT_DIVISOR),
        value.sold(),
        value.version(),
        value.salesHash(),
        value.expiresAtNanos() - value.currentAtNanos());
  }
}
