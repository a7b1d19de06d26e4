package dev.marisol.runtime.netty;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;

/**
 * When a loop under steady traffic polls its sockets and runs its timers. Periods are aligned to
 * the wall clock, so that a tier can poll just after the tier before it has written. A wrong wall
 * clock only adds latency. See journal/event-loop-batching.md.
 *
 * @param phaseNanos the ascending times of the polls within each period; empty for no batching
 */
public record PollSchedule(long periodNanos, List<Long> phaseNanos, WriteLimits writeLimits) {
  /**
   * How long requests to other hosts wait to share a packet; see {@link RequestRounds}.
   *
   * @param requestsPerWrite the mean number of requests for each connection that ends the wait
   * @param maxRoundNanos the time since the previous write that ends it, or 0 for no wait
   */
  public record WriteLimits(int requestsPerWrite, long maxRoundNanos) {}

  /** Handles each event at once, and writes all output before each task, which may then block. */
  public static final PollSchedule IMMEDIATE = new PollSchedule(1, List.of());

  static final long WALL_CLOCK_OFFSET_NANOS = measureWallClockOffsetNanos();

  public PollSchedule {
    phaseNanos = List.copyOf(phaseNanos);
    long previousNanos = -1;
    for (long nanos : phaseNanos) {
      if (nanos <= previousNanos || nanos >= periodNanos) {
        throw new IllegalArgumentException(
            "phaseNanos must ascend within [0, " + periodNanos + "), got " + phaseNanos);
      }
      previousNanos = nanos;
    }
  }

  /** Creates a schedule under which each poll may write. */
  public PollSchedule(long periodNanos, List<Long> phaseNanos) {
    this(periodNanos, phaseNanos, new WriteLimits(1, 0));
  }

  boolean isBatching() {
    return !phaseNanos.isEmpty();
  }

  /** Returns the time of the first poll after {@code timeNanos}, on the wall clock. */
  long getNextPollNanos(long timeNanos) {
    long offsetNanos = Math.floorMod(timeNanos, periodNanos);
    for (long nanos : phaseNanos) {
      if (nanos > offsetNanos) {
        return timeNanos + nanos - offsetNanos;
      }
    }
    return timeNanos + periodNanos + phaseNanos.get(0) - offsetNanos;
  }

  /** Each reading errs low by the time between its two calls, so the largest is the best. */
  private static long measureWallClockOffsetNanos() {
    long offsetNanos = Long.MIN_VALUE;
    for (int index = 0; index < 8; index++) {
      Instant now = Instant.now();
      long monotonicNanos = System.nanoTime();
      offsetNanos =
          Math.max(offsetNanos, ChronoUnit.NANOS.between(Instant.EPOCH, now) - monotonicNanos);
    }
    return offsetNanos;
  }
}
