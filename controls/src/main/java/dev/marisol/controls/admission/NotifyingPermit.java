package dev.marisol.controls.admission;

import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** A started permit that runs a listener after its first release. Thread-safe. */
final class NotifyingPermit implements Permit {
  final Permit delegate;
  private final Runnable releaseListener;
  private final AtomicBoolean isReleased = new AtomicBoolean();

  NotifyingPermit(Permit delegate, Runnable releaseListener) {
    this.delegate = delegate;
    this.releaseListener = releaseListener;
  }

  @Override
  public @Nullable ShedReason getShedReason() {
    return null;
  }

  @Override
  public boolean isProbe() {
    return delegate.isProbe();
  }

  @Override
  public void start() {}

  @Override
  public void discard() {
    delegate.discard();
    notifyListener();
  }

  @Override
  public void close() {
    delegate.close();
    notifyListener();
  }

  private void notifyListener() {
    if (!isReleased.getAndSet(true)) {
      releaseListener.run();
    }
  }
}
