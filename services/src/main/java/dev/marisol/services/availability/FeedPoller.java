package dev.marisol.services.availability;

import static java.util.Objects.requireNonNull;

import dev.marisol.controls.admission.QueueDelayLimit;
import dev.marisol.runtime.Environment;
import dev.marisol.services.call.EndpointFactory;
import dev.marisol.services.call.RecentReplies;
import dev.marisol.services.call.ShardClient;
import dev.marisol.services.membership.KeyRouter;
import dev.marisol.services.protocol.RelayMessage.PollRelay;
import dev.marisol.services.protocol.RelayMessage.RelayedChanges;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.tier.Metrics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Keeps a node's {@link ChangeFeeds} current for the shards of the cells that the node is in. */
public final class FeedPoller {
  private final ChainSettings.Cache settings;
  private final int nodeIndex;
  private final CellPoller.Node node;
  private final Map<Integer, CellPoller> pollersByCell = new TreeMap<>();
  private KeyRouter router;
  private boolean isStarted;

  public FeedPoller(
      ChainSettings settings,
      int nodeIndex,
      Environment environment,
      List<ShardClient> shards,
      Metrics metrics) {
    this.settings = settings.cache();
    this.nodeIndex = nodeIndex;
    router = KeyRouter.createInitial(settings.topology());
    boolean isRelay =
        router.listCells(nodeIndex).stream()
            .anyMatch(cell -> FeedPlan.listRelays(router, cell).contains(nodeIndex));
    node =
        new CellPoller.Node(
            environment,
            new ChangeFeeds(shards.size(), isRelay, environment.loop()),
            shards,
            metrics,
            settings.cache().maxStalenessNanos());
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
    return node.feeds();
  }

  /** Starts polling, unless the scenario has no change feed. */
  public void start() {
    isStarted = settings.changeFeed();
    updatePollers();
  }

  /** Follows the cells and relays of a new membership. */
  public void setMembership(KeyRouter newRouter) {
    router = newRouter;
    updatePollers();
  }

  public RelayedChanges answerPoll(PollRelay poll) {
    return node.feeds().answerPoll(poll);
  }

  private void updatePollers() {
    Set<Integer> cells = isStarted ? router.listCells(nodeIndex) : Set.of();
    for (int cell : List.copyOf(pollersByCell.keySet())) {
      if (!cells.contains(cell)) {
        requireNonNull(pollersByCell.remove(cell)).stop();
      }
    }
    for (int cell : cells) {
      FeedPlan plan = FeedPlan.of(router, cell, nodeIndex, settings.maxStalenessNanos());
      CellPoller poller = pollersByCell.get(cell);
      if (poller == null) {
        poller =
            new CellPoller(
                node,
                router.getCells().getFirstShard(cell),
                router.getCells().getEndShard(cell),
                plan);
        pollersByCell.put(cell, poller);
        poller.start();
      } else {
        poller.setPlan(plan);
      }
    }
  }
}
