package dev.marisol.services.gateway;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.cache.Expiry;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.RequestHandler;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.availability.AvailabilityTable;
import dev.marisol.services.availability.CacheHolder;
import dev.marisol.services.availability.CacheLayout;
import dev.marisol.services.availability.ChangeFeeds;
import dev.marisol.services.availability.FrequencyEviction;
import dev.marisol.services.availability.WarmState;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.protocol.SeatSnapshot;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;
import java.util.function.Consumer;

/**
 * The {@code edge-cache} control: answers reads of the most read keys in the gateway. An entry is a
 * copy of a booking node's answer, with that answer's expiry, and the change feed proves it fresh.
 * A hit is answered in the caller's stack frame, with no future or timer. Confined to the event
 * loop. See journal/edge-cache.md.
 */
final class EdgeCache implements RequestHandler, CacheHolder {
  /**
   * An entry answers at once only up to this share of {@code max_staleness}, counting the read's
   * own wait. Beyond it this gateway's feed lags, and a booking node may have a fresher value.
   */
  private static final double PREFERRED_AGE_SHARE = 0.6;

  /** An expired entry is refreshed at most this often, however that ends. */
  private static final long REFRESH_INTERVAL_NANOS = SECONDS.toNanos(1);

  private final EventLoop loop;
  private final Metrics metrics;
  private final RequestHandler bookingTier;
  private final EdgePopularity popularity;
  private final AvailabilityTable table;
  private final ReadCoalescer misses;
  private final EdgeAnswerCounter answers = new EdgeAnswerCounter();
  private final long preferredAgeNanos;
  private final long riderTimeoutNanos;
  private final boolean servesExpiredEntries;

  /**
   * Creates an empty cache.
   *
   * @param forwarder sends the reads that riders wait for
   * @param bookingTier sends the refreshes
   */
  EdgeCache(
      CacheLayout layout,
      EventLoop loop,
      ChangeFeeds feeds,
      RequestHandler forwarder,
      RequestHandler bookingTier,
      Metrics metrics) {
    ChainSettings settings = layout.settings();
    int maxEntryCount = layout.countEdgeEntries();
    this.loop = loop;
    this.metrics = metrics;
    this.bookingTier = bookingTier;
    popularity = new EdgePopularity(layout);
    table =
        new AvailabilityTable(
            settings,
            loop,
            feeds,
            FrequencyEviction.withoutWindow(maxEntryCount, popularity.getEstimator()));
    misses = new ReadCoalescer(forwarder, this::storeReply, metrics);
    preferredAgeNanos =
        (long) (PREFERRED_AGE_SHARE * (double) settings.cache().maxStalenessNanos());
    riderTimeoutNanos = settings.riderTimeoutNanos();
    servesExpiredEntries = layout.controls().expiry() != Expiry.STRICT;
    metrics.bind(Metric.CACHE_ENTRIES, table::countRows);
  }

  @Override
  public void handle(Message request, RequestContext context, Responder responder) {
    ReadAvailability read = (ReadAvailability) request;
    popularity.recordRead(read.key());
    SeatSnapshot entry = table.peekValue(read.key());
    if (entry == null) {
      forwardRead(read, context, responder);
      return;
    }
    long nowNanos = loop.nanoTime();
    long waitNanos = nowNanos - context.deadline().getStartNanos();
    boolean isExpired = nowNanos - entry.expiresAtNanos() >= 0;
    if (isExpired && !servesExpiredEntries) {
      forwardRead(read, context, responder);
    } else if (nowNanos - entry.currentAtNanos() + waitNanos > preferredAgeNanos) {
      forwardRead(read, context, reply -> responder.reply(selectReply(read.key(), reply)));
    } else {
      // A booking node counts a refresh as a hit or a miss, in place of the read that causes it.
      if (isExpired && !context.isRetry()) {
        refreshEntry(read, nowNanos);
      } else {
        metrics.increment(Metric.READ_HITS);
        answers.recordRead(context);
      }
      responder.reply(entry);
    }
  }

  @Override
  public void resetCaches(WarmState state) {
    popularity.restoreCounts(state);
    table.reset(state);
  }

  @Override
  public void updateTable(Consumer<AvailabilityTable> update) {
    update.accept(table);
  }

  private void forwardRead(ReadAvailability read, RequestContext context, Responder responder) {
    float edgeShare = popularity.recordForwardedRead(read.key());
    if (misses.tryJoinCall(read.key(), context, responder)) {
      answers.recordRead(context);
    } else {
      misses.startCall(
          new ReadAvailability(read.key(), edgeShare, answers.takeCount(context)),
          context,
          responder);
    }
  }

  /** No rider waits for a refresh, so the booking tier sheds it before any read. */
  private void refreshEntry(ReadAvailability read, long nowNanos) {
    table.postponeExpiry(read.key(), nowNanos + REFRESH_INTERVAL_NANOS);
    bookingTier.handle(
        read,
        new RequestContext(
            Deadline.of(loop, nowNanos, riderTimeoutNanos), Priority.BACKGROUND, false),
        reply -> storeReply(read.key(), reply));
  }

  /** A booking node whose shard is busy answers with an entry that has already expired. */
  private void storeReply(int key, Message reply) {
    if (reply instanceof SeatSnapshot value) {
      table.putValue(key, value);
      table.postponeExpiry(
          key,
          servesExpiredEntries
              ? Math.max(value.expiresAtNanos(), loop.nanoTime() + REFRESH_INTERVAL_NANOS)
              : value.expiresAtNanos());
    }
  }

  /** Returns the entry of {@code key} in place of a refusal, if it is still within the bound. */
  private Message selectReply(int key, Message reply) {
    SeatSnapshot entry = reply instanceof SeatSnapshot ? null : table.peekValue(key);
    return entry == null ? reply : entry;
  }
}
