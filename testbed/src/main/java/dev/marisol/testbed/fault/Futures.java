package dev.marisol.testbed.fault;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.Timer;
import dev.marisol.runtime.EventLoop;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/** Futures that complete on one event loop, so that a simulation orders them deterministically. */
public final class Futures {
  private Futures() {}

  /** Starts {@code operation}, and completes when it runs the callback that it is given. */
  public static CompletableFuture<Void> call(Consumer<Runnable> operation) {
    CompletableFuture<Void> future = new CompletableFuture<>();
    operation.accept(() -> future.complete(null));
    return future;
  }

  /** Starts {@code operation} for every item at once, and completes when all have. */
  public static <T> CompletableFuture<Void> runAll(
      Collection<T> items, Function<T, CompletableFuture<?>> operation) {
    return CompletableFuture.allOf(items.stream().map(operation).toArray(CompletableFuture[]::new));
  }

  public static CompletableFuture<Void> sleep(EventLoop loop, long delayNanos) {
    return call(onDone -> loop.schedule(Math.max(0, delayNanos), onDone));
  }

  /** Completes once {@code condition} holds, which is tested every 100 ms. */
  public static CompletableFuture<Void> waitUntil(EventLoop loop, BooleanSupplier condition) {
    return condition.getAsBoolean()
        ? getCompleted()
        : sleep(loop, MILLISECONDS.toNanos(100)).thenCompose(elapsed -> waitUntil(loop, condition));
  }

  /** Returns {@code future}, which fails if it is still incomplete after {@code timeout}. */
  public static <T> CompletableFuture<T> limitTime(
      EventLoop loop, Duration timeout, String description, CompletableFuture<T> future) {
    String message = description + " did not finish within " + timeout.toSeconds() + " s";
    Timer timer =
        loop.schedule(
            timeout.toNanos(), () -> future.completeExceptionally(new TimeoutException(message)));
    return future.whenComplete((value, failure) -> timer.cancel());
  }

  public static CompletableFuture<Void> getCompleted() {
    return CompletableFuture.completedFuture(null);
  }
}
