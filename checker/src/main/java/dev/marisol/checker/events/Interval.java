package dev.marisol.checker.events;

import dev.marisol.checker.history.Nanos;

/** The times from {@code startNanos} up to {@code endNanos}. */
public record Interval(long startNanos, long endNanos) {

  /** Returns the last {@code lengthNanos} before {@code endNanos}, or all since time 0. */
  public static Interval createEndingAt(long endNanos, long lengthNanos) {
    return new Interval(Math.max(0, endNanos - lengthNanos), Math.max(0, endNanos));
  }

  /** Returns the whole second that starts at {@code second}. */
  public static Interval createSecond(long second) {
    return new Interval(second * Nanos.SECOND, (second + 1) * Nanos.SECOND);
  }

  public double getLengthSeconds() {
    return Nanos.toSeconds((double) (endNanos - startNanos));
  }

  public boolean contains(long timeNanos) {
    return startNanos <= timeNanos && timeNanos <= endNanos;
  }

  /** Drops the last second, whose node samples are interpolated with what follows the interval. */
  public Interval trimLastSample() {
    return new Interval(startNanos, endNanos - Math.min(Nanos.SECOND, (endNanos - startNanos) / 2));
  }
}
