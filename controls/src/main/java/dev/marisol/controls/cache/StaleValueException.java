package dev.marisol.controls.cache;

import dev.marisol.controls.admission.ShedException;
import dev.marisol.controls.admission.ShedReason;

/**
 * A loaded value is not provably within the staleness bound, or predates an invalidation or an
 * earlier read's value.
 */
public final class StaleValueException extends ShedException {
  private static final long serialVersionUID = 1;

  StaleValueException() {
    super(ShedReason.DEADLINE_EXPIRED);
  }

  @Override
  public String getMessage() {
    return "the loaded value is older than maxStaleness or than its key's last invalidation or value";
  }
}
