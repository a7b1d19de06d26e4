package dev.marisol.services.availability;

import static java.util.Objects.requireNonNull;

import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.QueueDelayLimit;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.Caller;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.runtime.rpc.RpcClient;
import dev.marisol.services.call.EndpointFactory;
import dev.marisol.services.call.RecentReplies;
import dev.marisol.services.call.ShardClient;
import dev.marisol.services.membership.KeyRouter;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RelayMessage.PollRelay;
import dev.marisol.services.protocol.RelayMessage.RelayedChanges;
import dev.marisol.services.protocol.StoreMessage.Changes;
import dev.marisol.services.protocol.StoreMessage.PollChanges;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * Keeps a node's {@link ChangeFeeds} current, at a rate that load does not change. A relay polls
 * the shards' leaders, and any other node polls a relay. While a feed lags, the node tries the
 * relays in turn, and the store as often as the {@link FeedPlan} allows.
 *
 * <p>A poll is a linearizable read, and proves freshness as of when it was sent. A pushed heartbeat
 * could wait in a socket buffer through a pause, and so would prove nothing.
 */
public final class FeedPoller {
  /** Of a poll that is sent only because a feed lags; see {@link PollBudget}. */
  private static final RequestContext EXTRA_POLL_CONTEXT =
      RequestContext.DEFAULT.withPriority(Priority.BACKGROUND);

  private final EventLoop loop;
  private final RandomGenerator random;
  private final Metrics metrics;
  private final ChainSettings.Cache settings;
  private final Environment environment;
  private final int nodeIndex;
  private final ChangeFeeds feeds;
  private final List<ShardClient> shards;
  private final Map<Integer, RpcClient> relaysByNode = new TreeMap<>();
  private final boolean[] isShardUnanswered;
  private FeedPlan plan;
  private boolean isRelayUnanswered;
  private int relayIndex;
  private long directDueNanos;
  private long regularDueNanos;

  public FeedPoller(
      ChainSettings settings,
      int nodeIndex,
      Environment environment,
      List<ShardClient> shards,
      Metrics metrics) {
    this.loop = environment.loop();
    this.random = environment.random();
    this.metrics = metrics;
    this.settings = settings.cache();
    this.environment = environment;
    this.nodeIndex = nodeIndex;
    this.plan =
        FeedPlan.of(
            KeyRouter.createInitial(settings.topology()),
            nodeIndex,
            settings.cache().maxStalenessNanos());
    this.feeds = new ChangeFeeds(shards.size(), plan.isRelay(), loop);
    this.shards = shards;

    this.isShardUnanswered = new boolean[shards.size()];
  }

  /** Creates the poller of a node that has no other use for the store. */
  public FeedPoller(
      ChainSettings settings, int nodeIndex, Environment environment, Metrics metrics) {
    this(
        settings,
        nodeIndex,
        environment,
        ShardClient.createAll(
            settings.topology(),
            settings.topology().getTier(nodeIndex),
            new EndpointFactory(
                environment,
                QueueDelayLimit.DEFAULT,
                metrics,
                null,
                new RecentReplies(environment.loop(), settings.topology().countSlots()))),
        metrics);
  }

  public ChangeFeeds getFeeds() {
    return feeds;
  }

  /** Starts polling, unless the scenario has no change feed. */
  public void start() {
    if (settings.changeFeed()) {
      regularDueNanos = loop.nanoTime();
      directDueNanos = loop.nanoTime() + random.nextLong(plan.directIntervalNanos());
      pollSources();
    }
  }

  /** Follows the relays of a new membership, of which this node may now be one. */
  public void setMembership(KeyRouter router) {
    plan = FeedPlan.of(router, nodeIndex, settings.maxStalenessNanos());
    relayIndex %= plan.otherRelays().size();
    for (int relay : List.copyOf(relaysByNode.keySet())) {
      if (!plan.otherRelays().contains(relay)) {
        requireNonNull(relaysByNode.remove(relay)).close();
      }
    }
  }

  public RelayedChanges answerPoll(PollRelay poll) {
    return feeds.answerPoll(poll);
  }

  private void pollSources() {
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
    for (int shard = 0; shard < shards.size(); shard++) {
      ChangeFeed feed = feeds.getFeed(shard);
      boolean isShardLagging = !feed.isCurrent(nowNanos, plan.maxLagNanos());
      isLagging |= isShardLagging;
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
            plan.otherRelays().get(relayIndex), relay -> new RpcClient(environment, relay)),
        feeds.createPoll(),
        RequestContext.DEFAULT,
        reply -> {
          if (reply instanceof RelayedChanges changes) {
            isRelayUnanswered = false;
            feeds.applyReply(changes);
          }
        });
  }

  private void pollShard(int shard, long version, RequestContext context) {
    if (isShardUnanswered[shard]) {
      shards.get(shard).searchLeader();
    }
    isShardUnanswered[shard] = true;
    metrics.increment(Metric.FEED_POLLS);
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
        poll,
        context,
        settings.maxStalenessNanos(),
        ReplyHandler.of(onReply::reply, failure -> {}));
  }
}
