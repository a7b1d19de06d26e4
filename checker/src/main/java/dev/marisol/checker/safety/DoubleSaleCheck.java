package dev.marisol.checker.safety;

import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.history.Nanos;
import dev.marisol.checker.history.Outcome;
import dev.marisol.checker.history.ReadBack;
import dev.marisol.checker.result.Findings;
import dev.marisol.checker.summary.SummaryMerger;

/**
 * Checks the {@code no_double_sale} promise.
 *
 * <p>A booking holds the seat in its acknowledgement or read-back. The promise fails if:
 *
 * <ul>
 *   <li>two bookings hold one seat, or one booking holds two;
 *   <li>a booking holds a seat that does not exist, or that it did not request;
 *   <li>a booking got a 409 and exists, or two of its answers disagree;
 *   <li>{@code seat_taken} arrived before the seat's booking was first sent, or the seat has no
 *       booking;
 *   <li>{@code sold_out} arrived before a booking for every seat had been sent;
 *   <li>a reply contradicts its request.
 * </ul>
 */
final class DoubleSaleCheck {
  final Findings findings = new Findings();
  long soldSeatCount;
  long conflictCount;

  private final int seatCount;

  DoubleSaleCheck(int seatCount) {
    this.seatCount = seatCount;
  }

  /** Records an answer to {@code booking}, which must agree with an overlapping attempt's. */
  void addAnswer(Booking booking, Attempt answer, int bookedSeat) {
    boolean booked = answer.outcome() == Outcome.BOOKED;
    if (booking.answer != null && booked != booking.isAcknowledged()) {
      addViolation(booking, "got both a seat and a 409");
    } else if (booking.isAcknowledged() && bookedSeat != booking.acknowledgedSeat) {
      addViolation(booking, "has seats " + booking.acknowledgedSeat + " and " + bookedSeat);
    }
    if (booking.answer == null || (booked && !booking.isAcknowledged())) {
      booking.answer = answer.outcome();
      booking.answerNanos = answer.endNanos();
      booking.acknowledgedSeat = booked ? bookedSeat : Attempt.NO_SEAT;
    }
  }

  /** Makes {@code booking} the owner of the seat that its reply or its read-back names. */
  void assignSeat(Booking booking) {
    ReadBack stored = booking.readBack;
    if (booking.isAcknowledged()) {
      claimSeat(booking, booking.acknowledgedSeat);
    }
    if (stored != null && stored.exists() && stored.seat() != booking.acknowledgedSeat) {
      if (booking.isAcknowledged()) {
        addViolation(booking, "has seats " + booking.acknowledgedSeat + " and " + stored.seat());
      } else if (booking.answer != null) {
        addViolation(booking, "got a 409 but holds seat " + stored.seat());
      }
      claimSeat(booking, stored.seat());
    }
    if (booking.isUnresolved()) {
      findings.markUndecided("There is no read-back of " + booking + ".");
    }
  }

  private void claimSeat(Booking booking, int number) {
    if (number < 0 || number >= seatCount) {
      addViolation(booking, "has seat " + number + ", which does not exist");
      return;
    }
    if (booking.requestedSeat != Attempt.NO_SEAT && number != booking.requestedSeat) {
      addViolation(booking, "requested seat " + booking.requestedSeat + " and has seat " + number);
    }
    SeatLedger.Seat seat = booking.ledger.getSeat(number);
    Booking previousOwner = seat.owner;
    if (previousOwner == null) {
      soldSeatCount++;
    } else {
      addViolation(booking, "shares seat " + number + " with booking " + previousOwner.requestId);
    }
    if (previousOwner == null || booking.firstSendNanos < previousOwner.firstSendNanos) {
      seat.owner = booking;
    }
  }

  /**
   * Returns false if {@code booking} got a 409 that no sale explains. All seats must have been
   * assigned.
   */
  boolean checkConflict(Booking booking) {
    if (booking.answer == null || booking.isAcknowledged()) {
      return true;
    }
    conflictCount++;
    SeatLedger ledger = booking.ledger;
    boolean seatTaken = booking.answer == Outcome.SEAT_TAKEN;
    long soldNanos =
        seatTaken
            ? ledger.getSeat(booking.requestedSeat).getEarliestSaleNanos()
            : ledger.getEarliestSellOutNanos(seatCount);
    return soldNanos <= booking.answerNanos;
  }

  /** Records a 409 that no sale explains. Every booking of its key must have been checked. */
  void addUnexplainedConflict(Booking booking) {
    SeatLedger ledger = booking.ledger;
    boolean seatTaken = booking.answer == Outcome.SEAT_TAKEN;
    if (ledger.hasUnresolvedBooking) {
      findings.markUndecided("A 409 on " + ledger + " may be due to a booking not read back.");
    } else {
      addViolation(
          booking,
          "got %s at %s, when %s was free"
              .formatted(
                  seatTaken ? "seat_taken" : "sold_out",
                  Nanos.formatTime(booking.answerNanos),
                  booking.requestedSeat >= 0 && seatTaken
                      ? "seat " + booking.requestedSeat
                      : "a seat"));
    }
  }

  void addViolation(Booking booking, String detail) {
    findings.addViolation(
        () -> "Booking %d on %s %s.".formatted(booking.requestId, booking.ledger, detail));
  }

  void mergeSummary(SummaryMerger merger) {
    findings.mergeSummary(merger);
    soldSeatCount = merger.addCount(soldSeatCount);
    conflictCount = merger.addCount(conflictCount);
  }
}
