package dev.marisol.runtime.netty;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.controls.NanoClock;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Limits the rate of the warnings that a remote end can cause. Confined to one thread. */
public final class WarningLimiter {
  static final int MAX_WARNINGS_PER_WINDOW = 3;
  static final long WINDOW_NANOS = SECONDS.toNanos(60);

  private final NanoClock clock;
  private final BiConsumer<String, @Nullable Throwable> log;
  private long windowStartNanos;
  private int warningCount;
  private long suppressedCount;

  WarningLimiter(NanoClock clock, BiConsumer<String, @Nullable Throwable> log) {
    this.clock = clock;
    this.log = log;
  }

  /** Logs {@code message} and the stack trace of {@code cause}, or counts them as suppressed. */
  public void logWarning(String message, @Nullable Throwable cause) {
    long nowNanos = clock.nanoTime();
    if (warningCount == 0 || nowNanos - windowStartNanos >= WINDOW_NANOS) {
      windowStartNanos = nowNanos;
      warningCount = 0;
    }
    if (warningCount == MAX_WARNINGS_PER_WINDOW) {
      suppressedCount++;
      return;
    }
    warningCount++;
    String suffix =
        suppressedCount == 0 ? "" : " (earlier warnings suppressed: " + suppressedCount + ")";
    suppressedCount = 0;
    log.accept(message + suffix, cause);
  }
}
