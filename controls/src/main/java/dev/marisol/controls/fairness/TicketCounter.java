package dev.marisol.controls.fairness;

/**
 * Counts the clients that joined the queue between two times, to estimate a wait. It keeps one
 * running total for each 100 ms of the last 54 minutes. Not thread-safe.
 */
final class TicketCounter {
  private static final long SLOT_MILLIS = 100;
  private static final int SLOT_COUNT = 1 << 15;

  /** Bounds the work of counting one ticket. */
  private static final int MAX_LATE_SLOT_COUNT = 30;

  /** By slot number modulo its length, the tickets of that slot and all earlier ones. */
  private final long[] totals = new long[SLOT_COUNT];

  private long currentSlot;

  TicketCounter(long nowMillis) {
    currentSlot = Math.floorDiv(nowMillis, SLOT_MILLIS);
  }

  /** Moves the current slot to {@code nowMillis}, unless the clock was set back. */
  void advanceTime(long nowMillis) {
    long slot = Math.floorDiv(nowMillis, SLOT_MILLIS);
    long total = totals[getIndex(currentSlot)];
    currentSlot = Math.max(currentSlot, slot - SLOT_COUNT);
    while (currentSlot < slot) {
      totals[getIndex(++currentSlot)] = total;
    }
  }

  /** Counts a ticket of {@code arrivalMillis}, or of 3 s ago if that is later. */
  void recordTicket(long arrivalMillis) {
    for (long slot = findSlot(arrivalMillis, MAX_LATE_SLOT_COUNT); slot <= currentSlot; slot++) {
      totals[getIndex(slot)]++;
    }
  }

  /** Returns the tickets after {@code startMillis} and up to {@code endMillis}, at least 0. */
  long countTickets(long startMillis, long endMillis) {
    return Math.max(0, getTotal(endMillis) - getTotal(startMillis));
  }

  private long getTotal(long timeMillis) {
    return totals[getIndex(findSlot(timeMillis, SLOT_COUNT - 1))];
  }

  private long findSlot(long timeMillis, int maxAgeSlots) {
    long slot = Math.floorDiv(timeMillis, SLOT_MILLIS);
    return Math.max(currentSlot - maxAgeSlots, Math.min(currentSlot, slot));
  }

  private static int getIndex(long slot) {
    return Math.floorMod(slot, SLOT_COUNT);
  }
}
