package dev.marisol.controls.fairness;

/**
 * The order of one server's waiting clients, in fixed memory. It keeps only how many tickets were
 * issued before each 100 ms slot of the last 54 minutes, and how many were released. So it can rank
 * any arrival time, also that of another server's ticket. An earlier one counts as released. Not
 * thread-safe.
 */
final class TicketQueue {
  private static final long SLOT_MILLIS = 100;
  private static final int SLOT_COUNT = 1 << 15;

  static final long MAX_WAIT_MILLIS = SLOT_COUNT * SLOT_MILLIS;

  /** By slot number modulo its length, the tickets that were issued before that slot. */
  private final long[] issuedCounts = new long[SLOT_COUNT];

  private long currentSlot;
  private long issuedCount;
  private double releasedCount;

  TicketQueue(long nowMillis) {
    currentSlot = Math.floorDiv(nowMillis, SLOT_MILLIS);
  }

  /** Moves the current slot to {@code nowMillis}, unless the clock was set back. */
  void advanceTime(long nowMillis) {
    long slot = Math.floorDiv(nowMillis, SLOT_MILLIS);
    currentSlot = Math.max(currentSlot, slot - SLOT_COUNT);
    while (currentSlot < slot) {
      issuedCounts[getIndex(++currentSlot)] = issuedCount;
    }
  }

  void recordTicket() {
    issuedCount++;
  }

  /** Releases the oldest tickets, at most {@code maxCount}, and returns their number. */
  double releaseTickets(double maxCount) {
    double previousCount = releasedCount;
    releasedCount = Math.min((double) issuedCount, releasedCount + maxCount);
    return releasedCount - previousCount;
  }

  boolean isEmpty() {
    return releasedCount >= (double) issuedCount;
  }

  /** Returns the unreleased tickets up to {@code arrivalMillis}, or 0 if that time is released. */
  double countWaiting(long arrivalMillis) {
    long slot = Math.floorDiv(arrivalMillis, SLOT_MILLIS);
    if (slot <= currentSlot - SLOT_COUNT) {
      return 0;
    }
    double position = (double) issuedCount;
    if (slot < currentSlot) {
      double fraction = (Math.floorMod(arrivalMillis, SLOT_MILLIS) + 1.0) / SLOT_MILLIS;
      long startCount = issuedCounts[getIndex(slot)];
      position =
          (double) startCount + fraction * (double) (issuedCounts[getIndex(slot + 1)] - startCount);
    }
    return Math.max(0, position - releasedCount);
  }

  private static int getIndex(long slot) {
    return Math.floorMod(slot, SLOT_COUNT);
  }
}
