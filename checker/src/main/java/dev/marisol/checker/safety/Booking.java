package dev.marisol.checker.safety;

import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.history.Outcome;
import dev.marisol.checker.history.ReadBack;
import org.jspecify.annotations.Nullable;

/** What the rider learned about one booking, over all of its attempts and its read-back. */
final class Booking {
  final long requestId;
  final SeatLedger ledger;
  final long rider;
  final int requestedSeat;
  long firstSendNanos;

  boolean refusedOnEveryAttempt = true;

  /** Whether an attempt ended with neither an answer nor a 503, and so may have been executed. */
  boolean hasIndefiniteAttempt;

  /** The outcome of the first attempt that got a 2xx, or else of the first that got a 409. */
  @Nullable Outcome answer;

  /** When that attempt ended. */
  long answerNanos;

  int acknowledgedSeat = Attempt.NO_SEAT;
  @Nullable ReadBack readBack;

  Booking(Attempt firstAttempt, SeatLedger ledger, long rider, int requestedSeat) {
    this.requestId = firstAttempt.requestId();
    this.ledger = ledger;
    this.rider = rider;
    this.requestedSeat = requestedSeat;
    this.firstSendNanos = firstAttempt.sendNanos();
  }

  boolean isAcknowledged() {
    return answer == Outcome.BOOKED;
  }

  /** Returns whether nothing says if the booking holds a seat. */
  boolean isUnresolved() {
    return readBack == null && (answer == null || (!isAcknowledged() && hasIndefiniteAttempt));
  }

  @Override
  public String toString() {
    return "booking " + requestId + " on " + ledger;
  }
}
