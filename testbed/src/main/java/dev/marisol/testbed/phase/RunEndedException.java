package dev.marisol.testbed.phase;

import java.io.IOException;

/** Ends a run on every host, since it can no longer be valid. Its record is still checked. */
public final class RunEndedException extends IOException {
  private static final long serialVersionUID = 1L;

  /** {@code reason} is a clause, and becomes the reason why the run is invalid. */
  public RunEndedException(String reason) {
    super(reason);
  }
}
