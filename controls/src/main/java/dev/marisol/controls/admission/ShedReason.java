package dev.marisol.controls.admission;

import java.util.Locale;

/** Why a request was refused. */
public enum ShedReason {
  /** Its deadline had already expired. */
  DEADLINE_EXPIRED,
  /** The predicted service time exceeds the time that it has left. */
  DEADLINE_UNREACHABLE,
  /** The predicted queue delay exceeds the limit for its priority. */
  QUEUE_DELAY,
  /** A {@link WorkerGate} already has {@code maxWaitingCount} waiting requests. */
  QUEUE_FULL;

  /** Returns the name used in replies and metric tags, such as {@code queue_delay}. */
  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
