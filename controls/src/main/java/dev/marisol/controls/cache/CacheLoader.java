package dev.marisol.controls.cache;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.RequestContext.Scope;
import dev.marisol.controls.admission.ShedException;
import dev.marisol.controls.admission.ShedReason;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads a value from its source, such as a database.
 *
 * @param <K> the key type
 * @param <V> the value type
 */
@FunctionalInterface
public interface CacheLoader<K, V> {
  /** A read that blocks its thread. */
  @FunctionalInterface
  interface Blocking<K, V> {
    /** Returns the current value of {@code key}, or null if it has none. */
    @Nullable V load(K key) throws Exception;
  }

  /**
   * Starts a read of {@code key} without blocking. {@code context} is that of the load, which
   * several callers may share. The stage completes with null if {@code key} has no value.
   */
  CompletionStage<V> load(K key, RequestContext context);

  /**
   * Returns a loader that runs {@code loader} on {@code executor}, with the load's context as the
   * current one. That includes the context of a framework that has a {@link CancellationIsolator},
   * so the loader's gRPC calls are cancelled at {@code loadTimeout}. A load whose deadline expires
   * in the executor's queue is not run.
   */
  static <K, V> CacheLoader<K, V> blocking(Executor executor, Blocking<K, V> loader) {
    return (key, context) -> {
      QueuedLoad<V> value = new QueuedLoad<>();
      List<Supplier<Scope>> frameworkContexts =
          CancellationIsolator.INSTALLED.stream()
              .map(CancellationIsolator::captureContext)
              .toList();
      executor.execute(
          () -> {
            Deque<Scope> scopes = new ArrayDeque<>();
            try (Scope unused = context.attach()) {
              frameworkContexts.forEach(captured -> scopes.push(captured.get()));
              if (context.deadline().isExpired()) {
                throw new ShedException(ShedReason.DEADLINE_EXPIRED);
              }
              value.recordStart();
              value.complete(loader.load(key));
            } catch (Exception | Error failure) {
              value.completeExceptionally(failure);
            } finally {
              scopes.forEach(Scope::close);
            }
          });
      return value;
    };
  }
}
