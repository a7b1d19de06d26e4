package dev.marisol.services.availability;

import dev.marisol.controls.NanoClock;
import dev.marisol.services.protocol.RelayMessage.PollRelay;
import dev.marisol.services.protocol.RelayMessage.RelayedChanges;
import dev.marisol.services.protocol.RelayMessage.ShardChanges;
import dev.marisol.services.protocol.StoreMessage.Changes;
import dev.marisol.services.protocol.StoreMessage.PollChanges;
import dev.marisol.services.protocol.StoreMessage.Sale;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * A node's copy of every shard's change feed, which all its caches share. A feed that the node does
 * not poll proves nothing.
 */
public final class ChangeFeeds {
  private final ChangeFeed[] feeds;
  private final List<ChangeFeed.Listener> listeners = new ArrayList<>();

  /** Creates feeds at no version. A relay retains as many sales as the store would send. */
  ChangeFeeds(int shardCount, boolean isRelay, NanoClock clock) {
    int retainedSaleCount = isRelay ? Changes.MAX_SALES : ChangeFeed.MAX_REPLAYED_SALES;
    feeds = new ChangeFeed[shardCount];
    Publisher publisher = new Publisher();
    Arrays.setAll(feeds, shard -> new ChangeFeed(shard, retainedSaleCount, clock, publisher));
  }

  ChangeFeed getFeed(int shard) {
    return feeds[shard];
  }

  void addListener(ChangeFeed.Listener listener) {
    listeners.add(listener);
  }

  /**
   * Returns a poll for the shards from {@code firstShard} up to {@code endShard}.
   *
   * @param acceptsGap whether a shard may skip to the relay's latest sales, which voids its entries
   */
  PollRelay createPoll(int firstShard, int endShard, IntPredicate acceptsGap) {
    return new PollRelay(
        firstShard,
        IntStream.range(firstShard, endShard)
            .mapToObj(
                shard -> acceptsGap.test(shard) ? PollChanges.LATEST : feeds[shard].getVersion())
            .toList());
  }

  /** Leaves shards out once the reply has {@link Changes#MAX_SALES}; the next poll gets them. */
  RelayedChanges answerPoll(PollRelay poll) {
    List<ShardChanges> shards = new ArrayList<>();
    int saleCount = 0;
    int firstShard = poll.firstShard();
    int endShard = Math.min(feeds.length, firstShard + poll.versions().size());
    for (int shard = firstShard; shard < endShard && saleCount < Changes.MAX_SALES; shard++) {
      Changes changes = feeds[shard].findChanges(poll.versions().get(shard - firstShard));
      if (changes != null) {
        shards.add(new ShardChanges(shard, feeds[shard].getCurrentAtNanos(), changes));
        saleCount += changes.sales().size();
      }
    }
    return new RelayedChanges(shards);
  }

  void applyReply(RelayedChanges reply) {
    for (ShardChanges relayed : reply.shards()) {
      if (relayed.shard() < feeds.length) {
        feeds[relayed.shard()].applyChanges(relayed.changes(), relayed.currentAtNanos());
      }
    }
  }

  private final class Publisher implements ChangeFeed.Listener {
    @Override
    public void onSale(Sale sale) {
      for (int index = 0; index < listeners.size(); index++) {
        listeners.get(index).onSale(sale);
      }
    }

    @Override
    public void onAdvanced(int shard) {
      listeners.forEach(listener -> listener.onAdvanced(shard));
    }
  }
}
