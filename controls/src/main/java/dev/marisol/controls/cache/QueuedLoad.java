package dev.marisol.controls.cache;

import java.util.concurrent.CompletableFuture;

/** A load that waits for a thread before it reads the source. Thread-safe. */
final class QueuedLoad<V> extends CompletableFuture<V> {
  private volatile Runnable startListener = () -> {};

  /** Sets what runs just before the read. It never runs if the read has begun. */
  void setStartListener(Runnable listener) {
    startListener = listener;
  }

  void recordStart() {
    startListener.run();
  }
}
