package dev.marisol.checker.result;

/** Why a request was lost, judged by its first answer, or else its last attempt. */
public enum LossCause {
  SHED,
  /** Refused as stale, by the chain or by the rider client. */
  STALE,
  UNAVAILABLE,
  OUTCOME_UNKNOWN,
  TIMED_OUT,
  /** Answered, but more than the rider's timeout after its arrival. */
  LATE,
  /** A connection error, another 5xx or a wrong reply. */
  ERROR
}
