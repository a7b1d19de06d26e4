package dev.marisol.services.availability;

import dev.marisol.controls.NanoClock;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.Message;
import dev.marisol.services.protocol.CacheMessage.Fill;
import dev.marisol.services.protocol.CacheMessage.FillToken;
import dev.marisol.services.protocol.CacheMessage.Miss;
import dev.marisol.services.protocol.SeatSnapshot;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;
import java.util.function.Consumer;

/**
 * Serves an {@link AvailabilityTable} to other processes. A fill is dated by a token on this
 * process's clock, so the time that it spends on the way counts toward its age.
 */
public final class AvailabilityCache {
  private final AvailabilityTable table;
  private final NanoClock clock;
  private final Metrics metrics;
  private final long incarnation;
  private long emptiedAtNanos;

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
        issueToken(), value, table.isFeedCurrent(key), table.countRows(), emptiedAtNanos);
  }

  public FillToken issueToken() {
    return new FillToken(incarnation, clock.nanoTime());
  }

  public int countEntries() {
    return table.countRows();
  }

  /** Replaces all entries by those of {@code state}. */
  public void reset(WarmState state) {
    table.reset(state);
    if (state.keys().isEmpty()) {
      emptiedAtNanos = clock.nanoTime();
    }
  }

  public void updateTable(Consumer<AvailabilityTable> update) {
    update.accept(table);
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
