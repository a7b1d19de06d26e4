package dev.marisol.checker.safety;

import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.history.Nanos;
import dev.marisol.checker.history.Outcome;
import dev.marisol.checker.result.Findings;
import dev.marisol.checker.summary.SummaryMerger;
import org.jspecify.annotations.Nullable;

/**
 * Checks the {@code staleness} promise, each reply in constant time.
 *
 * <p>It covers every 200, and reads of the most booked keys after the run. It is unknown without a
 * 200, and fails if a reply:
 *
 * <ul>
 *   <li>has an {@code age_ms} above the bound, or was accepted although {@code age_ms} plus its
 *       round trip is above it;
 *   <li>omits a booking that was acknowledged more than {@code age_ms} before the read was sent;
 *   <li>shows a seat as sold for which no existing booking had been sent;
 *   <li>contradicts its request.
 * </ul>
 */
final class StalenessCheck {
  final Findings findings = new Findings();
  long replyCount;
  long maxStalenessNanos;
  long maxAgeMillis;

  private final long boundNanos;

  StalenessCheck(long boundNanos) {
    this.boundNanos = boundNanos;
  }

  /** Checks one reply; {@code omitted} is the first acknowledged seat that it does not show. */
  void checkReply(Attempt read, long ageMillis, SeatLedger.@Nullable Seat omitted) {
    replyCount++;
    maxAgeMillis = Math.max(maxAgeMillis, ageMillis);
    boolean accepted = read.outcome() == Outcome.AVAILABILITY;
    if (omitted != null && accepted) {
      maxStalenessNanos = Math.max(maxStalenessNanos, read.endNanos() - omitted.acknowledgedNanos);
    }
    long ageNanos = ageMillis * Nanos.MILLISECOND;
    if (ageMillis < 0 || ageMillis > boundNanos / Nanos.MILLISECOND) {
      addViolation(read, "was sent with age_ms " + ageMillis + ", outside the bound");
    } else if (accepted && ageNanos + read.getRoundTripNanos() > boundNanos) {
      addViolation(
          read,
          "was accepted with age_ms %d after a round trip of %s"
              .formatted(ageMillis, Nanos.formatDuration(read.getRoundTripNanos())));
    } else if (omitted != null && omitted.acknowledgedNanos < read.sendNanos() - ageNanos) {
      // The gateway replied after sendNanos, so age_ms covers all bookings before this time.
      // With the previous rule, this also covers each booking older than the bound.
      addViolation(
          read,
          "has age_ms %d but omits seat %d, acknowledged %s before the reply"
              .formatted(
                  ageMillis,
                  omitted.number,
                  Nanos.formatDuration(read.endNanos() - omitted.acknowledgedNanos)));
    }
  }

  void addViolation(Attempt read, String detail) {
    findings.addViolation(
        () ->
            "At %s, read %d of %s %s."
                .formatted(
                    Nanos.formatTime(read.endNanos()),
                    read.requestId(),
                    SeatLedger.formatKey(read.train(), read.day()),
                    detail));
  }

  /** Checks that each seat shown as sold has a booking that had been sent by then. */
  void checkShownSeats(SeatLedger ledger) {
    for (SeatLedger.Seat seat : ledger.getSeats()) {
      if (seat.firstShownNanos >= seat.getEarliestSaleNanos()) {
        continue;
      }
      if (ledger.hasUnresolvedBooking) {
        findings.markUndecided("A seat of " + ledger + " may belong to a booking not read back.");
      } else {
        findings.addViolation(
            () ->
                "At %s, a read of %s showed seat %d as sold, which nobody had booked."
                    .formatted(Nanos.formatTime(seat.firstShownNanos), ledger, seat.number));
      }
    }
  }

  void mergeSummary(SummaryMerger merger) {
    findings.mergeSummary(merger);
    replyCount = merger.addCount(replyCount);
    maxStalenessNanos = merger.keepMaximum(maxStalenessNanos);
    maxAgeMillis = merger.keepMaximum(maxAgeMillis);
  }
}
