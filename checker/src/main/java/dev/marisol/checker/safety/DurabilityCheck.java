package dev.marisol.checker.safety;

import dev.marisol.checker.history.ReadBack;
import dev.marisol.checker.result.Findings;
import dev.marisol.checker.summary.SummaryMerger;

/**
 * Checks the {@code durability} promise, and resolves unknown outcomes.
 *
 * <p>It fails if an acknowledged booking is absent or has another seat or rider, or if a booking
 * exists that got a 503 on every attempt. It is unknown if a booking without a 409 could not be
 * read back or none was answered, and does not apply to a run without bookings.
 */
final class DurabilityCheck {
  final Findings findings = new Findings();
  long acknowledgedCount;
  long refusedCount;
  long unknownSavedCount;
  long unknownNotSavedCount;

  void checkBooking(Booking booking) {
    ReadBack stored = booking.readBack;
    if (booking.isAcknowledged()) {
      acknowledgedCount++;
    } else if (booking.answer != null) {
      return; // A 409 is a matter for DoubleSaleCheck.
    }
    if (stored == null) {
      findings.markUndecided("There is no read-back of " + booking + ".");
    } else if (booking.isAcknowledged()) {
      checkUnchanged(booking, stored);
    } else if (booking.refusedOnEveryAttempt) {
      refusedCount++;
      if (stored.exists()) {
        findings.addViolation(
            () ->
                "Every attempt of %s got a 503, but it holds seat %d."
                    .formatted(booking, stored.seat()));
      }
    } else if (stored.exists()) {
      unknownSavedCount++;
    } else {
      unknownNotSavedCount++;
    }
  }

  private void checkUnchanged(Booking booking, ReadBack stored) {
    if (stored.exists()
        && stored.seat() == booking.acknowledgedSeat
        && stored.rider() == booking.rider) {
      return;
    }
    findings.addViolation(
        () ->
            "Seat %d was acknowledged to rider %d for %s, but the read-back found %s."
                .formatted(
                    booking.acknowledgedSeat,
                    booking.rider,
                    booking,
                    stored.exists()
                        ? "seat " + stored.seat() + " and rider " + stored.rider()
                        : "no booking"));
  }

  void mergeSummary(SummaryMerger merger) {
    findings.mergeSummary(merger);
    acknowledgedCount = merger.addCount(acknowledgedCount);
    refusedCount = merger.addCount(refusedCount);
    unknownSavedCount = merger.addCount(unknownSavedCount);
    unknownNotSavedCount = merger.addCount(unknownNotSavedCount);
  }
}
