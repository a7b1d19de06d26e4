package dev.marisol.services.store;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.runtime.simulated.SimulatedNode;
import dev.marisol.services.protocol.BookingResult;
import dev.marisol.services.settings.Topology;
import dev.marisol.services.store.replication.Replica;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Replica 4 of five is replaced but keeps running. Replica 3 then reaches the old machine. */
class StaleRouteOfFiveTest {
  private static final int NEW_MACHINE_NODE = 1;

  private final Topology topology = new Topology(2, 0, 0, 1, 5);
  private final SimulatedShard shard =
      new SimulatedShard(1, topology, 0, SimulatedShard.SNAPSHOT_INTERVAL);
  private Replica replacement;

  @BeforeEach
  void replaceReplicaAndRestoreOneRoute() throws IOException {
    assertThat(shard.waitForLeader()).isZero();
    shard.runForMillis(1000);
    for (int other : List.of(0, 1, 2, 3)) {
      shard.blockLink(4, other);
      shard.redirectLink(other, 4, NEW_MACHINE_NODE);
    }
    replacement = shard.startDuplicate(4, NEW_MACHINE_NODE);
    assertThat(shard.world.runUntil(replacement::isRecovered, SECONDS.toNanos(5))).isTrue();

    SimulatedNode newMachine = shard.world.getNode(NEW_MACHINE_NODE);
    newMachine.setBlockedDestinations(Set.of(topology.getStoreIndex(0, 3)));
    shard.healLink(4, 3);
    shard.redirectLink(3, 4, topology.getStoreIndex(0, 4));
    assertThat(shard.world.runUntil(() -> !replacement.isRecovered(), SECONDS.toNanos(15)))
        .isTrue();
    shard.world.runUntil(() -> false, SECONDS.toNanos(3));
  }

  @Test
  void replacementPassesItsGateOnlyOnceMore() {
    assertThat(shard.world.runUntil(() -> !replacement.isRecovered(), SECONDS.toNanos(10)))
        .isFalse();
  }

  @Test
  void replacementServesWithTwoOthers() {
    List.of(2, 3).forEach(replica -> shard.getNode(replica).kill());
    shard.world.runUntil(() -> false, SECONDS.toNanos(3));
    assertThat(shard.callWithoutInvariants(0, SimulatedShard.createRequest(0)))
        .isInstanceOf(BookingResult.class);
  }

  @Test
  @ExpectedToFail(
      value = "The follower takes a stall of the old machine for its absence",
      withExceptions = AssertionError.class)
  void replacementStaysPastItsGateAfterAStallOfTheOldMachine() {
    shard.getNode(4).pause();
    shard.world.runUntil(() -> false, SECONDS.toNanos(2));
    shard.getNode(4).resume();

    assertThat(shard.world.runUntil(() -> !replacement.isRecovered(), SECONDS.toNanos(10)))
        .isFalse();
  }
}
