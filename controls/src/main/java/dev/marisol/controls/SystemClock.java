package dev.marisol.controls;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * A monotonic clock that also counts the time for which the host is suspended, as {@link
 * System#nanoTime} does not on Linux. A jump of the wall clock is the cheap sign of a suspension,
 * and the time since boot tells it from a clock that was set. Thread-safe.
 */
final class SystemClock implements NanoClock {
  /** Well above the resolution of either other clock. */
  private static final long MIN_JUMP_NANOS = MILLISECONDS.toNanos(50);

  private static final int MAX_ATTEMPT_COUNT = 8;

  private final NanoClock awakeClock;
  private final LongSupplier wallMillis;
  private final Supplier<OptionalLong> uptimeNanos;

  private volatile long wallOffsetNanos;
  private volatile long suspendedNanos;

  /** The time since boot less this clock's time, if the system reports the former. */
  private OptionalLong uptimeOffsetNanos = OptionalLong.empty();

  SystemClock() {
    this(System::nanoTime, System::currentTimeMillis, SystemClock::readUptimeNanos);
  }

  SystemClock(NanoClock awakeClock, LongSupplier wallMillis, Supplier<OptionalLong> uptimeNanos) {
    this.awakeClock = awakeClock;
    this.wallMillis = wallMillis;
    this.uptimeNanos = uptimeNanos;
    measureOffsets();
  }

  @Override
  public long nanoTime() {
    long awakeNanos = awakeClock.nanoTime();
    if (Math.abs(readWallNanos() - awakeNanos - wallOffsetNanos) > MIN_JUMP_NANOS) {
      measureOffsets();
    }
    return awakeNanos + suspendedNanos;
  }

  private synchronized void measureOffsets() {
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      long awakeNanos = awakeClock.nanoTime();
      long wallNanos = readWallNanos();
      OptionalLong uptime = uptimeNanos.get();
      // A pause between the readings would look like a suspension.
      if (awakeClock.nanoTime() - awakeNanos <= MIN_JUMP_NANOS / 5) {
        applyReadings(awakeNanos, wallNanos, uptime);
        return;
      }
    }
  }

  private void applyReadings(long awakeNanos, long wallNanos, OptionalLong uptime) {
    if (uptime.isPresent()) {
      long offsetNanos = uptime.getAsLong() - awakeNanos;
      if (uptimeOffsetNanos.isEmpty()) {
        uptimeOffsetNanos = OptionalLong.of(offsetNanos);
      }
      long totalNanos = offsetNanos - uptimeOffsetNanos.getAsLong();
      if (totalNanos - suspendedNanos > MIN_JUMP_NANOS / 2) {
        suspendedNanos = totalNanos;
      }
    }
    wallOffsetNanos = wallNanos - awakeNanos;
  }

  private long readWallNanos() {
    return MILLISECONDS.toNanos(wallMillis.getAsLong());
  }

  private static OptionalLong readUptimeNanos() {
    try {
      String seconds = Files.readString(Path.of("/proc/uptime")).split(" ", 2)[0];
      return OptionalLong.of((long) (1e9 * Double.parseDouble(seconds)));
    } catch (IOException | NumberFormatException unavailable) {
      return OptionalLong.empty();
    }
  }
}
