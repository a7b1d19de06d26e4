package dev.marisol.controls.cache;

import dev.marisol.controls.admission.ShedException;
import dev.marisol.controls.admission.ShedReason;

/** A load took so long that its value is no longer provably within the staleness bound. */
public final class StaleValueException extends ShedException {
  private static final long serialVersionUID = 1;

  StaleValueException() {
    super(ShedReason.DEADLINE_EXPIRED);
  }

  @Override
  public String getMessage() {
    return "the loaded value is older than maxStaleness";
  }
}
