package dev.marisol.testbed.load;

import org.jspecify.annotations.Nullable;

/**
 * All that one rider knows during a journey. It is an object only around a request. In between,
 * {@link RiderSchedule} keeps it in arrays. Times count from the origin of the period.
 */
final class RiderState {
  /** The value of {@link #waitStartNanos} outside the waiting room. */
  static final long NOT_WAITING = Long.MIN_VALUE;

  /** Unique among all populations and generators; see {@link PopulationDraws#createRider}. */
  long journeyId;

  /** The scheduled time of the next request. */
  long dueNanos;

  long waitStartNanos = NOT_WAITING;
  int key;
  int gateway;

  /** The number of the journey's requests that are done, repeats included. */
  int requestIndex;

  /** The requests sent so far, including refreshes and visits to the waiting room. */
  int sentCount;

  /** The refreshes since the last answer. */
  int refreshCount;

  /** Whether the request of a population without a journey is a booking. */
  boolean isSingleBooking;

  /** Whether the history has the journey, which it does from its first request after time zero. */
  boolean hasStartRecord;

  /** Whether the journey started after the measured period, and so only keeps up the load. */
  boolean isUnmeasured;

  /** Null until the first request. */
  JourneyScript.@Nullable Session session;

  @Nullable String ticket;
}
