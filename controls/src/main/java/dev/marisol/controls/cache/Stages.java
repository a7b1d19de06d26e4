package dev.marisol.controls.cache;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.RequestContext.Scope;
import dev.marisol.controls.Scheduler;
import dev.marisol.controls.Timer;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Callbacks on stages that, unlike {@code whenComplete}, never build a stack trace. */
final class Stages {
  private Stages() {}

  /**
   * Passes the outcome of {@code stage} to {@code onValue} or {@code onFailure}. An exception that
   * {@code onValue} throws goes to {@code onFailure} too.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // Every outcome is passed to a callback.
  static <T> void subscribe(
      CompletionStage<T> stage, Consumer<T> onValue, Consumer<Throwable> onFailure) {
    stage.handle(
        (value, failure) -> {
          if (failure != null) {
            Throwable cause = failure instanceof CompletionException ? failure.getCause() : null;
            onFailure.accept(cause == null ? failure : cause);
            return null;
          }
          try {
            onValue.accept(value);
          } catch (RuntimeException | Error thrown) {
            onFailure.accept(thrown);
          }
          return null;
        });
  }

  /** As {@link #subscribe(CompletionStage, Consumer, Consumer)}. */
  static <T> void subscribe(CompletionStage<T> stage, CacheCallback<T> callback) {
    subscribe(stage, callback::onValue, callback::onFailure);
  }

  /** Looks {@code key} up in {@code store}, with a future only if that store needs one. */
  static <K, V> void lookUp(
      CacheStore<K, V> store,
      K key,
      RequestContext context,
      CacheCallback<CacheLookup<V>> callback) {
    if (store instanceof CallbackCacheStore<K, V> callbackStore) {
      callbackStore.lookUp(key, context, callback);
    } else {
      subscribe(startIsolated(() -> store.get(key, context)), callback);
    }
  }

  /** Runs {@code task} after {@code delayNanos}, unless {@code future} has completed by then. */
  static void runIfIncomplete(
      CompletableFuture<?> future, Scheduler scheduler, long delayNanos, Runnable task) {
    if (!future.isDone()) {
      Timer timer = scheduler.schedule(Math.max(0, delayNanos), task);
      subscribe(future, value -> timer.cancel(), failure -> timer.cancel());
    }
  }

  /** As {@link #start}, for work that the cancellation of the current request must not end. */
  static <T> CompletionStage<T> startIsolated(Supplier<? extends CompletionStage<T>> action) {
    return callIsolated(null, () -> start(action), 0);
  }

  /**
   * As {@link #startIsolated(Supplier)}. The framework cancels the work if it is incomplete after
   * {@code timeoutNanos}, which may be {@link Deadline#NEVER}.
   */
  static <T> CompletionStage<T> startIsolated(
      Scheduler scheduler, long timeoutNanos, Supplier<? extends CompletionStage<T>> action) {
    if (CancellationIsolator.INSTALLED.isEmpty() || timeoutNanos == Deadline.NEVER) {
      return startIsolated(action);
    }
    CompletableFuture<Boolean> timeout = new CompletableFuture<>();
    Timer timer = scheduler.schedule(timeoutNanos, () -> timeout.complete(true));
    CompletionStage<T> stage = callIsolated(timeout, () -> start(action), 0);
    subscribe(stage, value -> timer.cancel(), failure -> timer.cancel());
    return stage;
  }

  /** Runs {@code action} outside the framework's cancellation of the work that has just ended. */
  static void runIsolated(Runnable action) {
    var unused =
        callIsolated(
            null,
            () -> {
              action.run();
              return true;
            },
            0);
  }

  private static <T> T callIsolated(
      @Nullable CompletionStage<?> timeout, Supplier<T> action, int isolatorIndex) {
    if (isolatorIndex == CancellationIsolator.INSTALLED.size()) {
      return action.get();
    }
    try (Scope unused = CancellationIsolator.INSTALLED.get(isolatorIndex).isolateThread(timeout)) {
      return callIsolated(timeout, action, isolatorIndex + 1);
    }
  }

  /** Returns the stage that {@code action} starts, or a failed one if it throws. */
  static <T> CompletionStage<T> start(Supplier<? extends CompletionStage<T>> action) {
    try {
      return Objects.requireNonNull(action.get(), "a CompletionStage must not be null");
    } catch (RuntimeException | Error failure) {
      return failedFuture(failure);
    }
  }
}
