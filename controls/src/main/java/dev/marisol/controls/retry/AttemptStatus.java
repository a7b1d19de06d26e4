package dev.marisol.controls.retry;

/** What the result of one attempt means for its call. */
public enum AttemptStatus {
  /** The result is the answer, and ends the call. */
  SUCCEEDED,
  /** Another attempt would not help, as after a shed or a validation error. */
  REJECTED,
  /** Another attempt may help. It is marked as a retry. */
  FAILED,
  /** The attempt caused no work downstream, so the next is not marked as a retry on its account. */
  NOT_FORWARDED
}
