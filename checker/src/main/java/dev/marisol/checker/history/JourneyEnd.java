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
  CUT_OFF
}
