package dev.marisol.services.store;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.services.protocol.BookingResult;
import dev.marisol.services.settings.Topology;
import dev.marisol.services.store.replication.Replica;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Two machines of replica 1 are in their gates at once. Replicas 2, 3 and 4 are the witnesses of
 * one, and later 0, 3 and 4 of the other. Replica 0 then reaches the first machine.
 */
class ConcurrentGatesOfFiveTest {
  private static final int SPARE_NODE = 1;

  private final Topology topology = new Topology(2, 0, 0, 1, 5);
  private final int originalNode = topology.getStoreIndex(0, 1);
  private final SimulatedShard shard =
      new SimulatedShard(1, topology, 0, SimulatedShard.SNAPSHOT_INTERVAL);

  @BeforeEach
  void waitForFirstLeader() {
    assertThat(shard.waitForLeader()).isZero();
  }

  /** Replica 2 supersedes the original before its gate opens, so the spare names it. */
  @Test
  void refusesMachineThatOpenedEarlierAndNamesAcceptedOneAsPredecessor() throws IOException {
    IntStream.of(0, 3, 4).forEach(replica -> shard.cutLink(1, replica));
    shard.restart(1, files -> files);
    shard.runForMillis(500);
    shard.cutLink(1, 2);

    IntStream.of(2, 3, 4).forEach(replica -> shard.redirectLink(replica, 1, SPARE_NODE));
    blockSpareLinks(0);
    openSpareGate();

    blockSpareLinks(0, 3, 4);
    for (int replica : List.of(0, 3, 4)) {
      shard.redirectLink(replica, 1, originalNode);
      restoreLink(1, replica);
    }
    shard.waitUntil("the original's open gate", 5000, () -> shard.hasOpenGate(1));

    for (int replica : List.of(1, 3, 4)) {
      shard.cutLink(0, replica);
      shard.cutLink(2, replica);
    }
    blockSpareLinks(3, 4);
    shard.redirectLink(0, 1, SPARE_NODE);
    assertOnlyReplicas3And4SellSeat();
  }

  /**
   * The original's gate lacks only replica 3's second reply, which is held. After 12 restarts of
   * the spare, no view lists the original as superseded any more.
   */
  @Test
  void delayedReplyOpensNoGateAfterLaterOne() throws IOException {
    shard.isolate(0);
    shard.runForMillis(1000);
    shard.restart(1, files -> files);
    shard.runForMillis(40);
    shard.holdLink(3, 1);
    shard.runForMillis(50);
    assertThat(shard.hasOpenGate(1)).isFalse();

    for (int replica : List.of(3, 4)) {
      shard.cutLink(1, replica);
      shard.cutLink(2, replica);
      shard.redirectLink(replica, 1, SPARE_NODE);
    }
    blockSpareLinks(0, 2);
    for (int restartCount = 0; restartCount < 12; restartCount++) {
      shard.startDuplicate(1, SPARE_NODE);
      shard.runForMillis(400);
      shard.world.getNode(SPARE_NODE).kill();
    }
    shard.redirectLink(0, 1, SPARE_NODE);
    shard.healLink(0, 1);
    IntStream.of(3, 4).forEach(replica -> restoreLink(0, replica));
    blockSpareLinks(2);
    openSpareGate();
    shard.runForMillis(300);

    IntStream.of(3, 4).forEach(replica -> shard.cutLink(0, replica));
    blockSpareLinks(0, 2);
    shard.redirectLink(0, 1, originalNode);
    IntStream.of(1, 2).forEach(replica -> restoreLink(0, replica));
    shard.runForMillis(700);
    shard.healLink(3, 1);
    assertOnlyReplicas3And4SellSeat();
  }

  private void openSpareGate() throws IOException {
    Replica spare = shard.startDuplicate(1, SPARE_NODE);
    shard.waitUntil("the spare's open gate", 3000, () -> spare.findSyncNanos().isPresent());
  }

  private void assertOnlyReplicas3And4SellSeat() {
    shard.world.runUntil(() -> false, SECONDS.toNanos(4));
    assertThat(
            IntStream.range(0, 5)
                .filter(
                    replica ->
                        shard.callWithoutInvariants(replica, SimulatedShard.createRequest(replica))
                            instanceof BookingResult))
        .as("the replicas that sell a seat")
        .hasSize(1)
        .isSubsetOf(3, 4);
  }

  private void restoreLink(int first, int second) {
    shard.healLink(first, second);
    shard.healLink(second, first);
  }

  private void blockSpareLinks(int... replicas) {
    shard
        .world
        .getNode(SPARE_NODE)
        .setBlockedDestinations(
            IntStream.of(replicas)
                .mapToObj(replica -> topology.getStoreIndex(0, replica))
                .toList());
  }
}
