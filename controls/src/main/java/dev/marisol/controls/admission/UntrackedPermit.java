package dev.marisol.controls.admission;

import org.jspecify.annotations.Nullable;

/** A permit that holds nothing: a refusal, or with a null reason, a request that is not limited. */
record UntrackedPermit(@Nullable ShedReason reason) implements Permit {
  static final Permit GRANTED = new UntrackedPermit(null);

  @Override
  public @Nullable ShedReason getShedReason() {
    return reason;
  }

  @Override
  public boolean isProbe() {
    return false;
  }

  @Override
  public void start() {}

  @Override
  public void discard() {}

  @Override
  public void close() {}
}
