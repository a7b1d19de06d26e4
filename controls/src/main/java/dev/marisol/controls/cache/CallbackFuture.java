package dev.marisol.controls.cache;

import java.util.concurrent.CompletableFuture;

/** A future that completes with the outcome that it receives as a callback. */
final class CallbackFuture<T> extends CompletableFuture<T> implements CacheCallback<T> {
  @Override
  public void onValue(T value) {
    complete(value);
  }

  @Override
  public void onFailure(Throwable failure) {
    completeExceptionally(failure);
  }
}
