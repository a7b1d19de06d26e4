package dev.marisol.services.booking;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;

/** The send times of the lookups that a new one would queue behind on one connection. */
final class OpenLookups {
  private final LongArrayFIFOQueue sendTimesNanos = new LongArrayFIFOQueue();

  void addLookup(long sendNanos) {
    sendTimesNanos.enqueue(sendNanos);
  }

  /** Removes earlier lookups too, so that a lost one does not count until its timeout. */
  void removeLookupsThrough(long sendNanos) {
    while (!sendTimesNanos.isEmpty() && sendTimesNanos.firstLong() - sendNanos <= 0) {
      sendTimesNanos.dequeueLong();
    }
  }

  /** Returns the age of the oldest lookup, or 0 if there is none. */
  long getMaxAgeNanos(long nowNanos) {
    return sendTimesNanos.isEmpty() ? 0 : nowNanos - sendTimesNanos.firstLong();
  }
}
