package dev.marisol.node.process;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import dev.marisol.runtime.netty.PollSchedule;
import dev.marisol.services.settings.Tier;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The poll times of each tier under steady traffic. They pass each period's requests to the booking
 * nodes, whose near caches answer most, and back as one batch per connection.
 *
 * <p>The environment variable {@value #PERIOD_VARIABLE} replaces the period. A shorter one lowers
 * latency and costs CPU, and 0 disables batching; use it for a closed-loop client on a machine with
 * spare cores. See journal/event-loop-batching.md.
 */
public final class PollSchedules {
  private static final String PERIOD_VARIABLE = "MARISOL_POLL_PERIOD_US";
  private static final long DEFAULT_PERIOD_MICROS = 2000;
  private static final long MAX_PERIOD_MICROS = 10_000;

  /**
   * Requests to another host are written at least in every second period. The limit is a little
   * shorter, so that an early poll does not miss it.
   */
  private static final double MAX_ROUND_PERIODS = 1.75;

  /**
   * Every request crosses the riders' hop, so that gets most of a budget of 0.3 packets per
   * request: at most 2 / 11, with the replies. See journal/request-latency-between-hosts.md.
   */
  private static final int GENERATOR_REQUESTS_PER_WRITE = 11;

  private static final int NODE_REQUESTS_PER_WRITE = 24;

  /** The schedules without {@value #PERIOD_VARIABLE}. */
  public static final PollSchedules DEFAULT = parsePeriod(null);

  private final long periodNanos;

  private PollSchedules(long periodNanos) {
    this.periodNanos = periodNanos;
  }

  public static PollSchedules readEnvironment() {
    return parsePeriod(System.getenv(PERIOD_VARIABLE));
  }

  static PollSchedules parsePeriod(@Nullable String micros) {
    if (micros == null) {
      return new PollSchedules(MICROSECONDS.toNanos(DEFAULT_PERIOD_MICROS));
    }
    if (!micros.matches("[0-9]{1,9}") || Long.parseLong(micros) > MAX_PERIOD_MICROS) {
      throw new IllegalArgumentException(
          PERIOD_VARIABLE + " must be in [0, " + MAX_PERIOD_MICROS + "], got " + micros);
    }
    return new PollSchedules(MICROSECONDS.toNanos(Long.parseLong(micros)));
  }

  /** Returns the schedule of a load generator. */
  public PollSchedule getGeneratorSchedule() {
    return createSchedule(GENERATOR_REQUESTS_PER_WRITE, 1, 0.53, 0.7, 0.9);
  }

  /** Returns the schedule of a generator that spins between its polls, which then cost little. */
  public PollSchedule getBusyPollingGeneratorSchedule() {
    return createSchedule(
        GENERATOR_REQUESTS_PER_WRITE, 1, 0, 0.125, 0.25, 0.375, 0.5, 0.625, 0.75, 0.875);
  }

  public PollSchedule getSchedule(Tier tier) {
    return switch (tier) {
      case GATEWAY -> createSchedule(NODE_REQUESTS_PER_WRITE, 1, 0, 0.4);
      case BOOKING -> createSchedule(NODE_REQUESTS_PER_WRITE, 1, 0.19);
      case CACHE -> createSchedule(NODE_REQUESTS_PER_WRITE, 2, 0.75);
      // Service times end on timers, whose lateness would add to every query.
      case STORE -> createSchedule(NODE_REQUESTS_PER_WRITE, 1, 0.6);
    };
  }

  private PollSchedule createSchedule(
      int requestsPerWrite, int periodCount, double... periodFractions) {
    if (periodNanos == 0) {
      return PollSchedule.IMMEDIATE;
    }
    return new PollSchedule(
        periodCount * periodNanos,
        Arrays.stream(periodFractions)
            .mapToObj(fraction -> Math.round(fraction * periodNanos))
            .toList(),
        new PollSchedule.WriteLimits(
            requestsPerWrite, Math.round(MAX_ROUND_PERIODS * periodNanos)));
  }
}
