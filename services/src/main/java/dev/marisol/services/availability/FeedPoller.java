package dev.marisol.services.availability;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.Timer;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.services.call.ShardClient;
import dev.marisol.services.protocol.StoreMessage.Changes;
import dev.marisol.services.protocol.StoreMessage.PollChanges;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Polls every shard's leader for an {@link AvailabilityCache}, at a rate that load does not change.
 */
public final class FeedPoller {
  /** Bounds the polls of a large cache tier to about 1,250 a second for each shard. */
  private static final long INTERVAL_NANOS_PER_CACHE = MICROSECONDS.toNanos(800);

  private final EventLoop loop;
  private final AvailabilityCache cache;
  private final List<ShardClient> shards;
  private final Metrics metrics;
  private final boolean hasChangeFeed;
  private final long intervalNanos;
  private final long timeoutNanos;
  private final boolean[] isUnanswered;
  private @Nullable Timer timer;

  public FeedPoller(
      ChainSettings settings,
      EventLoop loop,
      AvailabilityCache cache,
      List<ShardClient> shards,
      Metrics metrics) {
    this.loop = loop;
    this.cache = cache;
    this.shards = shards;
    this.metrics = metrics;
    this.hasChangeFeed = settings.cache().changeFeed();
    long maxStalenessNanos = settings.cache().maxStalenessNanos();
    this.intervalNanos =
        Math.min(
            maxStalenessNanos / 4,
            Math.max(
                maxStalenessNanos / 8,
                INTERVAL_NANOS_PER_CACHE * settings.topology().cacheNodes()));
    this.timeoutNanos = maxStalenessNanos / 2;
    this.isUnanswered = new boolean[shards.size()];
  }

  /** Starts polling, unless the scenario has no change feed. */
  public void start() {
    if (hasChangeFeed) {
      pollShards();
    }
  }

  public void stop() {
    if (timer != null) {
      timer.cancel();
    }
  }

  private void pollShards() {
    shards.forEach(this::pollShard);
    timer = loop.schedule(intervalNanos, this::pollShards);
  }

  private void pollShard(ShardClient client) {
    int shard = client.getShard();
    if (isUnanswered[shard]) {
      client.searchLeader();
    }
    isUnanswered[shard] = true;
    metrics.increment(Metric.FEED_POLLS);
    long sentNanos = loop.nanoTime();
    client.call(
        new PollChanges(cache.getFeedVersion(shard)),
        RequestContext.DEFAULT,
        timeoutNanos,
        new ReplyHandler() {
          @Override
          public void onReply(Message reply) {
            if (reply instanceof Changes changes) {
              isUnanswered[shard] = false;
              cache.applyChanges(shard, changes, sentNanos);
            }
          }

          @Override
          public void onFailure(CallFailure failure) {}
        });
  }
}
