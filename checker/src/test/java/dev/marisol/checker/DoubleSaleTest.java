package dev.marisol.checker;

import static dev.marisol.checker.history.Attempt.NO_SEAT;
import static dev.marisol.checker.result.Promise.NO_DOUBLE_SALE;
import static dev.marisol.checker.result.PromiseStatus.PASS;
import static dev.marisol.checker.result.PromiseStatus.UNKNOWN;

import dev.marisol.checker.history.Outcome;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DoubleSaleTest extends RunTest {
  @Test
  void passesWhenEveryConflictHasAnEarlierOrConcurrentBooking() {
    run.addSale(15_000, 0);
    run.addBooking(15_100, Outcome.TIMED_OUT, NO_SEAT).addReadBack(1);
    run.addBooking(15_200, Outcome.SEAT_TAKEN, NO_SEAT).setRequestedSeat(1);
    run.addBooking(16_000, Outcome.SOLD_OUT, NO_SEAT).addReadBack(NO_SEAT);
    run.addSale(16_005, 2);
    assertStatus(NO_DOUBLE_SALE, PASS);
  }

  @ParameterizedTest
  @CsvSource({"BOOKED, 1", "OUTCOME_UNKNOWN, -1"})
  void failsWhenSeatHasTwoBookings(Outcome outcome, int bookedSeat) {
    run.addSale(15_000, 1);
    run.addBooking(16_000, outcome, bookedSeat).addReadBack(1);
    assertViolation(NO_DOUBLE_SALE, "shares seat 1 with booking 0");
  }

  @Test
  void failsWhenBookingHasTwoSeats() {
    run.addBooking(15_000, Outcome.BOOKED, 1).addReadBack(2);
    assertViolation(NO_DOUBLE_SALE, "has seats 1 and 2");
  }

  @Test
  void failsWhenAnotherSeatThanRequestedIsBooked() {
    run.addBooking(15_000, Outcome.BOOKED, 1).setRequestedSeat(2).addReadBack(1);
    assertViolation(NO_DOUBLE_SALE, "requested seat 2 and has seat 1");
  }

  @Test
  void failsWhenBookedSeatDoesNotExist() {
    run.addSale(15_000, RunBuilder.SEAT_COUNT);
    assertViolation(NO_DOUBLE_SALE, "does not exist");
  }

  @Test
  void failsWhenSeatTakenPrecedesTheSale() {
    run.addBooking(15_000, Outcome.SEAT_TAKEN, NO_SEAT).setRequestedSeat(1);
    run.addSale(15_011, 1);
    assertViolation(NO_DOUBLE_SALE, "got seat_taken at 15.010 s, when seat 1 was free");
  }

  @Test
  void failsWhenSoldOutWhileOneSeatIsFree() {
    run.addSale(14_000, 0);
    run.addSale(14_100, 2);
    run.addBooking(15_000, Outcome.SOLD_OUT, NO_SEAT);
    assertViolation(NO_DOUBLE_SALE, "got sold_out");
  }

  @Test
  void failsWhenResendConflictsWithItsOwnFirstAttempt() {
    run.addBooking(15_000, Outcome.TIMED_OUT, NO_SEAT)
        .setRequestedSeat(1)
        .addBooking(15_020, 15_030, Outcome.SEAT_TAKEN, NO_SEAT)
        .addReadBack(1);
    assertViolation(NO_DOUBLE_SALE, "got a 409 but holds seat 1");
  }

  @Test
  void failsOnWrongReply() {
    run.addBooking(15_000, Outcome.WRONG_REPLY, NO_SEAT).addReadBack(NO_SEAT);
    assertViolation(NO_DOUBLE_SALE, "does not match the request");
  }

  @Test
  void isUnknownWhenConflictMayBeDueToUnresolvedBooking() {
    run.addBooking(14_000, Outcome.TIMED_OUT, NO_SEAT);
    run.addBooking(15_000, Outcome.SEAT_TAKEN, NO_SEAT).setRequestedSeat(1);
    assertStatus(NO_DOUBLE_SALE, UNKNOWN);
  }

  @ParameterizedTest
  @CsvSource({"BOOKED, 2, has seats 1 and 2", "SOLD_OUT, -1, got both a seat and a 409"})
  void failsWhenOverlappingAttemptsGetDifferentAnswers(Outcome outcome, int seat, String expected) {
    run.addRequest(15_000)
        .addBooking(15_000, 15_300, outcome, seat)
        .addBooking(15_200, 15_210, Outcome.BOOKED, 1)
        .addReadBack(1);
    assertViolation(NO_DOUBLE_SALE, expected);
  }

  @Test
  void datesHedgedBookingFromItsEarliestSend() {
    run.addRequest(15_000)
        .addBooking(15_000, 15_300, Outcome.BOOKED, 1)
        .addBooking(15_200, 15_210, Outcome.BOOKED, 1)
        .addReadBack(1);
    run.addBooking(15_100, Outcome.SEAT_TAKEN, NO_SEAT).setRequestedSeat(1);
    assertStatus(NO_DOUBLE_SALE, PASS);
  }

  @Test
  void needsReadBackOfConflictWhoseOtherAttemptWasAbandoned() {
    run.addSale(14_000, 1);
    run.addRequest(15_000)
        .setRequestedSeat(1)
        .addBooking(15_000, 15_211, Outcome.ABANDONED, NO_SEAT)
        .addBooking(15_200, 15_210, Outcome.SEAT_TAKEN, NO_SEAT);
    assertStatus(NO_DOUBLE_SALE, UNKNOWN);
  }
}
