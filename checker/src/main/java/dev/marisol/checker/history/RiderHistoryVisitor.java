package dev.marisol.checker.history;

import it.unimi.dsi.fastutil.ints.IntList;

/** Receives the records of one rider history, with attempts in the order in which they ended. */
public interface RiderHistoryVisitor {
  /**
   * Receives a read that got a 200.
   *
   * @param changedSeats the seats that differ from the key's previous bitmap
   */
  void onRead(Attempt attempt, long ageMillis, IntList changedSeats) throws HistoryFormatException;

  /** Receives a read from after the run; the parameters are those of {@link #onRead}. */
  void onFinalRead(Attempt attempt, long ageMillis, IntList changedSeats);

  void onFailedRead(Attempt attempt) throws HistoryFormatException;

  void onBooking(Attempt attempt, long rider, int requestedSeat, int bookedSeat)
      throws HistoryFormatException;

  /** Receives an attempt on a user's service; {@code kindIndex} is not validated. */
  void onServiceAttempt(Attempt attempt, int kindIndex, ServiceResponse response)
      throws HistoryFormatException;

  void onReadBack(ReadBack readBack) throws HistoryFormatException;

  void onAdvertisedCapacity(long timeNanos, long requestsPerSecond);

  /**
   * Announces the first {@code count} of {@code journeyIds}, which the next records name. A lookup
   * that misses the CPU cache takes longer than all checks of a record, unless many overlap.
   */
  default void prefetchJourneys(long[] journeyIds, int count) {}

  /** Receives the sender of the next attempt. Its indexes are not validated. */
  default void onSender(Sender sender) throws HistoryFormatException {}

  /**
   * Receives the start of a journey; {@code population} and {@code skippedCount} are not validated.
   */
  default void onJourneyStart(long journeyId, int population, long startNanos, int skippedCount)
      throws HistoryFormatException {}

  default void onJourneyEnd(long journeyId, long endNanos, JourneyEnd reason)
      throws HistoryFormatException {}
}
