package dev.marisol.controls.cache;

/**
 * Receives the one outcome of a read, lookup or load, possibly before the call that started it
 * returns. It is the cheaper alternative to a future, for code on an event loop. It runs without
 * the request's thread-local context, and must not throw.
 *
 * @param <T> the type of the result
 */
public interface CacheCallback<T> {
  /** Receives the result. */
  void onValue(T value);

  /** Receives the failure, which is not wrapped in a {@code CompletionException}. */
  void onFailure(Throwable failure);
}
