package dev.marisol.checker.safety;

import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.history.HistoryFormatException;
import dev.marisol.checker.history.Nanos;
import dev.marisol.checker.history.Outcome;
import dev.marisol.checker.history.ReadBack;
import dev.marisol.checker.history.RiderHistoryFormat;
import dev.marisol.checker.result.Findings;
import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.PromiseResult;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.summary.Mergeable;
import dev.marisol.checker.summary.SummaryMerger;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Checks the three safety promises on one rider history. Memory grows with bookings, and not with
 * reads. The results of several histories, whose keys are disjoint, are then added up.
 */
public final class SafetyChecks implements Mergeable {
  private final RunDescription run;
  private final DurabilityCheck durability = new DurabilityCheck();
  private final DoubleSaleCheck doubleSale;
  private final StalenessCheck staleness;
  private final Long2ObjectOpenHashMap<SeatLedger> ledgers = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectLinkedOpenHashMap<Booking> bookings =
      new Long2ObjectLinkedOpenHashMap<>();

  private final List<Booking> unexplainedConflicts = new ArrayList<>();

  /** The keys whose latest bitmap omits a sold seat. Other reads touch no ledger. */
  private final LongOpenHashSet keysWithOmission = new LongOpenHashSet();

  public SafetyChecks(RunDescription run) {
    this.run = run;
    doubleSale = new DoubleSaleCheck(run.seatCount());
    staleness = new StalenessCheck(run.maxStalenessNanos());
  }

  public void addRead(Attempt attempt, long ageMillis, IntList changedSeats) {
    if (!changedSeats.isEmpty()) {
      SeatLedger ledger = getLedger(attempt);
      changedSeats.forEach(seat -> ledger.toggleShownSeat(seat, attempt.endNanos()));
      updateOmissionFlag(attempt, ledger);
    }
    boolean omitsSeat = keysWithOmission.contains(getKey(attempt));
    staleness.checkReply(
        attempt, ageMillis, omitsSeat ? getLedger(attempt).getOldestOmittedSeat() : null);
  }

  private void updateOmissionFlag(Attempt attempt, SeatLedger ledger) {
    if (ledger.getOldestOmittedSeat() == null) {
      keysWithOmission.remove(getKey(attempt));
    } else {
      keysWithOmission.add(getKey(attempt));
    }
  }

  public void addFailedRead(Attempt attempt) {
    if (attempt.outcome() == Outcome.WRONG_REPLY) {
      staleness.addViolation(attempt, "got a reply that does not match the request");
    }
  }

  public void addBooking(Attempt attempt, long rider, int requestedSeat, int bookedSeat) {
    Booking booking = bookings.get(attempt.requestId());
    if (booking == null) {
      booking = new Booking(attempt, getLedger(attempt), rider, requestedSeat);
      bookings.put(attempt.requestId(), booking);
    }
    Outcome outcome = attempt.outcome();
    booking.firstSendNanos = Math.min(booking.firstSendNanos, attempt.sendNanos());
    booking.refusedOnEveryAttempt &= outcome.isDefiniteRefusal();
    booking.hasIndefiniteAttempt |= !outcome.isDefiniteRefusal() && !outcome.isAnswer();
    if (outcome == Outcome.WRONG_REPLY) {
      doubleSale.addViolation(booking, "got a reply that does not match the request");
    } else if (outcome.isAnswer()) {
      doubleSale.addAnswer(booking, attempt, bookedSeat);
    }
    if (outcome == Outcome.BOOKED) {
      booking.ledger.acknowledgeSeat(bookedSeat, attempt.endNanos());
      updateOmissionFlag(attempt, booking.ledger);
    }
  }

  public boolean hasBooking(long requestId) {
    return bookings.containsKey(requestId);
  }

  public void addReadBack(ReadBack readBack) throws HistoryFormatException {
    Booking booking = bookings.get(readBack.requestId());
    if (booking == null) {
      throw new HistoryFormatException(
          "read-back of request " + readBack.requestId() + ", which sent no booking");
    }
    booking.readBack = readBack;
  }

  /**
   * Checks and frees the bookings so far, whose attempts and read-backs must all have been added.
   * Bookings that are added later must hold no seat.
   */
  public void finishBookings() {
    for (Booking booking : bookings.values()) {
      booking.ledger.hasUnresolvedBooking |= booking.isUnresolved();
      durability.checkBooking(booking);
      doubleSale.assignSeat(booking);
    }
    for (Booking booking : bookings.values()) {
      if (!doubleSale.checkConflict(booking)) {
        unexplainedConflicts.add(booking);
      }
    }
    bookings.clear();
  }

  /**
   * Runs the checks that need the whole history, and frees its state.
   *
   * @param complete false if attempts may be missing; a seat with no booking is then no violation
   */
  public void finishHistory(boolean complete) {
    finishBookings();
    for (SeatLedger ledger : ledgers.values()) {
      ledger.hasUnresolvedBooking |= !complete;
      staleness.checkShownSeats(ledger);
    }
    unexplainedConflicts.forEach(doubleSale::addUnexplainedConflict);
    unexplainedConflicts.clear();
    bookings.trim();
    ledgers.clear();
    ledgers.trim();
  }

  /** Makes each promise unknown unless it is violated. */
  public void markUndecided(String reason) {
    List.of(durability.findings, doubleSale.findings, staleness.findings)
        .forEach(findings -> findings.markUndecided(reason));
  }

  /** Covers the results of finished histories only. */
  @Override
  public void mergeSummary(SummaryMerger merger) {
    durability.mergeSummary(merger);
    doubleSale.mergeSummary(merger);
    staleness.mergeSummary(merger);
  }

  /** Returns the results of the safety promises, given how many requests of each kind were sent. */
  public Map<Promise, PromiseResult> createResults(long readCount, long bookingCount) {
    String durabilitySummary =
        String.format(
            Locale.ROOT,
            "Read back %,d acknowledged and %,d refused bookings; of %,d unknown outcomes, %,d were"
                + " saved.",
            durability.acknowledgedCount,
            durability.refusedCount,
            durability.unknownSavedCount + durability.unknownNotSavedCount,
            durability.unknownSavedCount);
    String doubleSaleSummary =
        String.format(
            Locale.ROOT,
            "Checked %,d sold seats and %,d replies with status 409.",
            doubleSale.soldSeatCount,
            doubleSale.conflictCount);
    String stalenessSummary =
        String.format(
            Locale.ROOT,
            "The stalest of %,d replies lagged a booking by %s; the bound is %s.",
            staleness.replyCount,
            Nanos.formatDuration(staleness.maxStalenessNanos),
            Nanos.formatDuration(run.maxStalenessNanos()));
    long answeredBookingCount = durability.acknowledgedCount + doubleSale.conflictCount;
    return Map.of(
        Promise.DURABILITY,
        createResult(
            durability.findings, "booking", bookingCount, answeredBookingCount, durabilitySummary),
        Promise.NO_DOUBLE_SALE,
        createResult(
            doubleSale.findings, "booking", bookingCount, answeredBookingCount, doubleSaleSummary),
        Promise.STALENESS,
        createResult(
            staleness.findings, "read", readCount, staleness.replyCount, stalenessSummary));
  }

  /** Keeps a promise for which nothing could be checked from passing. */
  private static PromiseResult createResult(
      Findings findings, String kind, long sentCount, long answeredCount, String summary) {
    PromiseResult result = findings.createResult(summary);
    if (result.status() != PromiseStatus.PASS || answeredCount > 0) {
      return result;
    }
    return sentCount == 0
        ? new PromiseResult(PromiseStatus.NOT_APPLICABLE, "The workload sent no " + kind + ".")
        : new PromiseResult(PromiseStatus.UNKNOWN, "No " + kind + " was answered.");
  }

  public RunResult.Safety createFigures() {
    return new RunResult.Safety(
        run.isExternalService() ? Double.NaN : Nanos.toMillis((double) staleness.maxStalenessNanos),
        staleness.maxAgeMillis,
        durability.acknowledgedCount,
        durability.unknownSavedCount,
        durability.unknownNotSavedCount);
  }

  private SeatLedger getLedger(Attempt attempt) {
    return ledgers.computeIfAbsent(
        getKey(attempt), unused -> new SeatLedger(attempt.train(), attempt.day()));
  }

  private static long getKey(Attempt attempt) {
    return RiderHistoryFormat.packKey(attempt.train(), attempt.day());
  }
}
