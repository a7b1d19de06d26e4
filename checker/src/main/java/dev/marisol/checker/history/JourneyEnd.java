package dev.marisol.checker.history;

/**
 * Why a rider sends no further request. The checker compares this with the journey's attempts. The
 * ordinal is stored: append constants only.
 */
public enum JourneyEnd {
  /** Every repetition of every step was answered. */
  FINISHED,
  /** The latest request was answered, and the answer left nothing to buy. */
  SOLD_OUT,
  /** The rider gave up, after a failed request or in a waiting room. */
  GAVE_UP,
  /** The measured period ended before the rider's next request. */
  CUT_OFF,
  /**
   * The same, but the load stopped although the journey could still have finished in time. The
   * checker estimates its result from the other journeys. From version 7.
   */
  CENSORED
}
