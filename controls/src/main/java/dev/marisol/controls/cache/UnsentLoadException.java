package dev.marisol.controls.cache;

import dev.marisol.controls.admission.ShedException;
import dev.marisol.controls.admission.ShedReason;

/** A load was refused before it reached the source, so the next one is not a retry. */
public final class UnsentLoadException extends ShedException {
  private static final long serialVersionUID = 1;

  /** Creates an exception with the reason {@link ShedReason#QUEUE_DELAY}. */
  public UnsentLoadException() {
    super(ShedReason.QUEUE_DELAY);
  }
}
