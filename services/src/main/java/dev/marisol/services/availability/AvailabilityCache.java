package dev.marisol.services.availability;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.controls.NanoClock;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.Message;
import dev.marisol.services.protocol.CacheMessage.Fill;
import dev.marisol.services.protocol.CacheMessage.FillToken;
import dev.marisol.services.protocol.CacheMessage.Miss;
import dev.marisol.services.protocol.SeatSnapshot;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;

/**
 * Serves an {@link AvailabilityTable} to other processes. A fill is dated by a token on this
 * process's clock, so the time that it spends on the way counts toward its age.
 */
public final class AvailabilityCache {
  /** Longer than one step of a move, after which the sender drops its entries. */
  private static final long COPY_SETTLING_NANOS = SECONDS.toNanos(1);

  private final AvailabilityTable table;
  private final NanoClock clock;
  private final Metrics metrics;
  private final long incarnation;
  private long emptiedAtNanos;
  private long countValidFromNanos = Long.MIN_VALUE;

  public AvailabilityCache(AvailabilityTable table, Environment environment, Metrics metrics) {
    this.table = table;
    this.clock = environment.loop();
    this.metrics = metrics;
    this.incarnation = environment.random().nextLong() ^ clock.nanoTime();
    this.emptiedAtNanos = clock.nanoTime();
    metrics.bind(Metric.CACHE_ENTRIES, table::countRows);
  }

  /** Returns {@link SeatSnapshot} on a hit, and {@link Miss} otherwise. */
  public Message get(int key) {
    SeatSnapshot value = table.findValue(key);
    if (value != null && value.expiresAtNanos() > clock.nanoTime()) {
      metrics.increment(Metric.CACHE_HITS);
      return value;
    }
    metrics.increment(Metric.CACHE_MISSES);
    return new Miss(
        issueToken(), value, table.isFeedCurrent(key), reportEntryCount(), emptiedAtNanos);
  }

  /** Returns the token with which another cache node copies a batch of its entries to this one. */
  public FillToken issueCopyToken() {
    countValidFromNanos = clock.nanoTime() + COPY_SETTLING_NANOS;
    return issueToken();
  }

  /**
   * Returns the number of entries, or 0 while it includes copies that their sender holds too.
   * Callers on other hosts may not know of that move yet, and would size their near caches by both.
   */
  public int reportEntryCount() {
    return clock.nanoTime() < countValidFromNanos ? 0 : table.countRows();
  }

  private FillToken issueToken() {
    return new FillToken(incarnation, clock.nanoTime());
  }

  /** Replaces all entries by those of {@code state}. */
  public void reset(WarmState state) {
    table.reset(state);
    if (state.keys().isEmpty()) {
      emptiedAtNanos = clock.nanoTime();
    }
  }

  /** Stores {@code fill}, unless its token is another process's or a more recent entry exists. */
  public void fill(Fill fill) {
    if (fill.token().incarnation() == incarnation) {
      metrics.increment(Metric.CACHE_FILLS);
      long currentAtNanos = Math.min(clock.nanoTime(), fill.token().issuedAtNanos());
      table.putValue(
          fill.key(),
          new SeatSnapshot(
              fill.sold(),
              fill.version(),
              fill.salesHash(),
              currentAtNanos,
              currentAtNanos + fill.ttlNanos()));
    }
  }
}
