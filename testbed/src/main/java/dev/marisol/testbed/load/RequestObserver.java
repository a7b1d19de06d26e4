package dev.marisol.testbed.load;

import dev.marisol.checker.history.Outcome;
import dev.marisol.runtime.Message;
import org.jspecify.annotations.Nullable;

/** The part of one request that depends on its population. {@link RiderClient} calls it. */
interface RequestObserver {
  /** Returns what attempt number {@code attemptIndex} of {@code request} sends. */
  Message prepareAttempt(Message request, int attemptIndex);

  /**
   * Runs just before an attempt is recorded, under the history's lock.
   *
   * @return whether the rider takes {@code reply} as a ticket, and so sends no further attempt
   */
  boolean onAttemptEnded(Outcome outcome, @Nullable Message reply);

  /**
   * Runs once, under the history's lock, after the record of the first answer or else of the last
   * attempt. {@code endNanos} counts from the origin of the period.
   */
  void onRequestDecided(long endNanos);
}
