package dev.marisol.services.availability;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.services.protocol.RelayMessage.PollRelay;
import dev.marisol.services.protocol.RelayMessage.RelayedChanges;
import dev.marisol.services.protocol.RelayMessage.ShardChanges;
import dev.marisol.services.protocol.StoreMessage.Changes;
import dev.marisol.services.protocol.StoreMessage.PollChanges;
import dev.marisol.services.protocol.StoreMessage.Sale;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ChangeFeedsTest {
  private static final int SUBSCRIBER_COUNT = 4;

  private long clockNanos;

  /** Time is the step number. Replies are reordered and lost, and nodes restart. */
  @Property(seed = "1", tries = 200)
  void relayedProofNeverCoversASaleThatWasNotApplied(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Sale> ledger = new ArrayList<>();
    List<Runnable> replies = new ArrayList<>();
    ChangeFeeds[] nodes = new ChangeFeeds[SUBSCRIBER_COUNT];
    Arrays.setAll(nodes, index -> createCheckedFeeds(ledger));
    for (int step = 0; step < 500; step++) {
      long nowNanos = step;
      clockNanos = step;
      ChangeFeeds node = nodes[random.nextInt(SUBSCRIBER_COUNT)];
      int action = random.nextInt(40);
      if (action < 10) {
        ledger.add(new Sale(step, 0));
      } else if (action < 13) {
        long version = node.getFeed(0).getVersion();
        int fromVersion = version == PollChanges.LATEST ? ledger.size() : (int) version;
        Changes changes =
            new Changes(
                fromVersion,
                List.copyOf(ledger.subList(fromVersion, ledger.size())),
                ledger.stream().mapToLong(Sale::getHash).sum());
        replies.add(() -> node.getFeed(0).applyChanges(changes, nowNanos));
      } else if (action < 23) {
        RelayedChanges reply =
            nodes[random.nextInt(SUBSCRIBER_COUNT)].answerPoll(
                node.createPoll(0, 1, shard -> random.nextInt(8) == 0));
        replies.add(() -> node.applyReply(reply));
      } else if (action == 23) {
        nodes[random.nextInt(SUBSCRIBER_COUNT)] = createCheckedFeeds(ledger);
      } else if (action < 36 && !replies.isEmpty()) {
        replies.remove(random.nextInt(replies.size())).run();
      }
      ChangeFeed feed = node.getFeed(0);
      if (feed.getVersion() != PollChanges.LATEST && feed.getVersion() < ledger.size()) {
        long firstMissingSaleNanos = ledger.get((int) feed.getVersion()).key();
        assertThat(feed.getCurrentAtNanos()).isLessThan(firstMissingSaleNanos);
      }
    }
  }

  @Test
  void restartedRelayLeavesOutAShardRatherThanCauseAGap() {
    ChangeFeeds relay = new ChangeFeeds(1, true, () -> clockNanos);
    relay.getFeed(0).applyChanges(new Changes(100, List.of(), 7), 0);

    assertThat(relay.answerPoll(new PollRelay(0, List.of(99L))).shards()).isEmpty();
    assertThat(relay.answerPoll(new PollRelay(0, List.of(101L))).shards())
        .containsExactly(new ShardChanges(0, 0, new Changes(100, List.of(), 7)));
  }

  @Test
  void ignoresShardsThatTheOtherSideDoesNotHave() {
    ChangeFeeds relay = new ChangeFeeds(1, true, () -> clockNanos);
    relay.applyReply(
        new RelayedChanges(List.of(new ShardChanges(9, 0, new Changes(5, List.of(), 7)))));

    assertThat(relay.getFeed(0).getVersion()).isEqualTo(PollChanges.LATEST);
    assertThat(relay.answerPoll(new PollRelay(0, List.of())).shards()).isEmpty();
  }

  private ChangeFeeds createCheckedFeeds(List<Sale> ledger) {
    ChangeFeeds feeds = new ChangeFeeds(1, true, () -> clockNanos);
    feeds.addListener(
        sale -> assertThat(sale).isEqualTo(ledger.get((int) feeds.getFeed(0).getVersion() - 1)));
    return feeds;
  }
}
