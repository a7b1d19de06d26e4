package dev.marisol.testbed.cluster;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.testbed.fault.Futures;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Keeps one file up to date. Writes run on a worker, one after the other, and a failed one is
 * repeated every second with the contents of that time. Confined to the group's event loop.
 */
public final class RetryingWriter {
  private static final long RETRY_NANOS = SECONDS.toNanos(1);

  private final ProcessGroup group;
  private final Supplier<ProcessGroup.BlockingTask> writeFactory;
  private final Consumer<IOException> onFirstError;
  private CompletableFuture<Optional<IOException>> lastWrite =
      CompletableFuture.completedFuture(Optional.empty());
  private boolean isRetryScheduled;

  /**
   * Creates a writer that has written nothing.
   *
   * @param writeFactory runs on the loop, and returns the write of the present contents
   * @param onFirstError gets the first error of each series of failed writes
   */
  public RetryingWriter(
      ProcessGroup group,
      Supplier<ProcessGroup.BlockingTask> writeFactory,
      Consumer<IOException> onFirstError) {
    this.group = group;
    this.writeFactory = writeFactory;
    this.onFirstError = onFirstError;
  }

  /** Writes the file after the earlier writes, and completes with that attempt's error, if any. */
  public CompletableFuture<Optional<IOException>> requestWrite() {
    lastWrite = lastWrite.thenCompose(previousError -> writeFile(previousError.isPresent()));
    return lastWrite;
  }

  private CompletableFuture<Optional<IOException>> writeFile(boolean hasFailedBefore) {
    ProcessGroup.BlockingTask write = writeFactory.get();
    AtomicReference<Optional<IOException>> error = new AtomicReference<>(Optional.empty());
    ProcessGroup.BlockingTask attempt =
        () -> {
          try {
            write.run();
          } catch (IOException failure) {
            error.set(Optional.of(failure));
          }
        };
    return Futures.call(onDone -> group.runBlocking(attempt, onDone))
        .thenApply(
            done -> {
              Optional<IOException> failure = requireNonNull(error.get());
              failure.filter(unused -> !hasFailedBefore).ifPresent(onFirstError);
              failure.ifPresent(unused -> scheduleRetry());
              return failure;
            });
  }

  private void scheduleRetry() {
    if (!isRetryScheduled) {
      isRetryScheduled = true;
      group
          .getLoop()
          .schedule(
              RETRY_NANOS,
              () -> {
                isRetryScheduled = false;
                var unused = requestWrite();
              });
    }
  }
}
