package dev.marisol.services.availability;

import static java.util.Objects.requireNonNull;

import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.Caller;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.runtime.rpc.RpcClient;
import dev.marisol.services.call.ShardClient;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RelayMessage.RelayedChanges;
import dev.marisol.services.protocol.StoreMessage.Changes;
import dev.marisol.services.protocol.StoreMessage.PollChanges;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Keeps a node's feeds of one cell's shards current, at a rate that load does not change. A relay
 * polls the shards' leaders, and any other node polls a relay. While a feed lags, the node tries
 * the relays in turn, and the store as often as the {@link FeedPlan} allows. A relay leaves out a
 * shard that it cannot continue. If no source has continued it for a whole round, the node skips to
 * the latest sales.
 *
 * <p>A poll is a linearizable read, and proves freshness as of when it was sent. A pushed heartbeat
 * could wait in a socket buffer through a pause, and so would prove nothing.
 */
final class CellPoller {
  /** Of a poll that is sent only because a feed lags; see {@link PollBudget}. */
  private static final RequestContext EXTRA_POLL_CONTEXT =
      RequestContext.DEFAULT.withPriority(Priority.BACKGROUND);

  /** What all pollers of one node share. */
  record Node(
      Environment environment,
      ChangeFeeds feeds,
      List<ShardClient> shards,
      Metrics metrics,
      long maxStalenessNanos) {}

  private final Node node;
  private final EventLoop loop;
  private final ChangeFeeds feeds;
  private final List<ShardClient> shards;
  private final int firstShard;
  private final int endShard;
  private final Map<Integer, RpcClient> relaysByNode = new TreeMap<>();
  private final boolean[] isShardUnanswered;

  /** By shard, how many replies of relays have left it out since its feed was last on time. */
  private final int[] omissionCounts;

  private FeedPlan plan;
  private boolean isRelayUnanswered;
  private boolean isStopped;
  private int relayIndex;
  private long directDueNanos;
  private long regularDueNanos;

  /** Creates a poller of the shards from {@code firstShard} up to {@code endShard}. */
  CellPoller(Node node, int firstShard, int endShard, FeedPlan plan) {
    this.node = node;
    this.loop = node.environment().loop();
    this.feeds = node.feeds();
    this.shards = node.shards();
    this.firstShard = firstShard;
    this.endShard = endShard;
    this.plan = plan;
    this.isShardUnanswered = new boolean[endShard];
    this.omissionCounts = new int[endShard];
  }

  void start() {
    regularDueNanos = loop.nanoTime();
    directDueNanos =
        loop.nanoTime() + node.environment().random().nextLong(plan.directIntervalNanos());
    pollSources();
  }

  void stop() {
    isStopped = true;
    relaysByNode.values().forEach(RpcClient::close);
  }

  /** Follows the relays of {@code newPlan}, of which this node may now be one. */
  void setPlan(FeedPlan newPlan) {
    plan = newPlan;
    relayIndex %= plan.otherRelays().size();
    for (int relay : List.copyOf(relaysByNode.keySet())) {
      if (!plan.otherRelays().contains(relay)) {
        requireNonNull(relaysByNode.remove(relay)).close();
      }
    }
  }

  private void pollSources() {
    if (isStopped) {
      return;
    }
    long nowNanos = loop.nanoTime();
    boolean isDirectDue = plan.mayPollStore() && nowNanos >= directDueNanos;
    if (isDirectDue) {
      // An unused chance lapses, or a whole tier would poll at the first moment of a lag.
      directDueNanos =
          nowNanos
              + plan.directIntervalNanos()
              - (nowNanos - directDueNanos) % plan.directIntervalNanos();
    }
    boolean isRegular = plan.isRelay() && nowNanos >= regularDueNanos;
    if (isRegular) {
      regularDueNanos = nowNanos + plan.intervalNanos();
    }
    boolean isLagging = false;
    for (int shard = firstShard; shard < endShard; shard++) {
      ChangeFeed feed = feeds.getFeed(shard);
      boolean isShardLagging = !feed.isCurrent(nowNanos, plan.maxLagNanos());
      isLagging |= isShardLagging;
      if (!isShardLagging) {
        omissionCounts[shard] = 0;
      }
      if (plan.isRelay() || (isShardLagging && isDirectDue)) {
        pollShard(
            shard, feed.getVersion(), isRegular ? RequestContext.DEFAULT : EXTRA_POLL_CONTEXT);
      }
    }
    boolean shouldFailOver = isLagging || (isRelayUnanswered && !plan.isRelay());
    if (shouldFailOver) {
      relayIndex = (relayIndex + 1) % plan.otherRelays().size();
    }
    if (shouldFailOver || !plan.isRelay()) {
      pollRelay();
    }
    loop.schedule(
        shouldFailOver ? plan.lagIntervalNanos() : plan.intervalNanos(), this::pollSources);
  }

  private void pollRelay() {
    isRelayUnanswered = true;
    sendPoll(
        relaysByNode.computeIfAbsent(
            plan.otherRelays().get(relayIndex), relay -> new RpcClient(node.environment(), relay)),
        feeds.createPoll(
            firstShard, endShard, shard -> omissionCounts[shard] >= plan.countPollsPerRound()),
        RequestContext.DEFAULT,
        reply -> {
          if (reply instanceof RelayedChanges changes) {
            isRelayUnanswered = false;
            feeds.applyReply(changes);
            countOmissions(changes);
          }
        });
  }

  private void countOmissions(RelayedChanges reply) {
    BitSet includedShards = new BitSet();
    reply.shards().forEach(relayed -> includedShards.set(relayed.shard()));
    for (int shard = firstShard; shard < endShard; shard++) {
      omissionCounts[shard] += includedShards.get(shard) ? 0 : 1;
    }
  }

  private void pollShard(int shard, long version, RequestContext context) {
    if (isShardUnanswered[shard]) {
      shards.get(shard).searchLeader();
    }
    isShardUnanswered[shard] = true;
    node.metrics().increment(Metric.FEED_POLLS);
    long sentNanos = loop.nanoTime();
    sendPoll(
        shards.get(shard),
        new PollChanges(version),
        context,
        reply -> {
          isShardUnanswered[shard] &= reply != Refusal.SHED;
          if (!(reply instanceof Changes changes)) {
            return;
          }
          isShardUnanswered[shard] = false;
          if (version == PollChanges.LATEST && changes.fromVersion() > 0 && plan.isRelay()) {
            // The subscribers of a restarted relay are behind the latest version.
            pollShard(shard, Math.max(0, changes.fromVersion() - Changes.MAX_SALES / 4), context);
          } else {
            feeds.getFeed(shard).applyChanges(changes, sentNanos);
          }
        });
  }

  /**
   * A reply proves something for as long as the staleness bound. The next poll repairs a failure.
   */
  private void sendPoll(Caller source, Message poll, RequestContext context, Responder onReply) {
    source.call(
        poll, context, node.maxStalenessNanos(), ReplyHandler.of(onReply::reply, failure -> {}));
  }
}
