package dev.marisol.services.store;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.runtime.simulated.SimulatedNode;
import dev.marisol.services.protocol.BookingResult;
import dev.marisol.services.protocol.RiderRequest.ReadBooking;
import dev.marisol.services.settings.Topology;
import dev.marisol.services.store.replication.Replica;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Replica 1 of five is replaced, but keeps running and keeps its address for the leader, replica 0.
 * Replicas 2 to 4 are the witnesses of the new machine's gate, and replica 2 stays with the leader.
 */
class DuplicateOfFiveTest {
  private static final int NEW_MACHINE_NODE = 1;

  private final Topology topology = new Topology(2, 0, 0, 1, 5);
  private final SimulatedShard shard =
      new SimulatedShard(1, topology, 0, SimulatedShard.SNAPSHOT_INTERVAL);

  /** The old machine's acknowledgements are held, so the leader sees no disagreement yet. */
  @BeforeEach
  void replaceReplicaForWitnessesOnly() throws IOException {
    shard.waitUntil(
        "open gates",
        2000,
        () -> shard.invariants.isRecovered(0) && shard.invariants.isRecovered(1));
    shard.holdLink(1, 0);
    assertThat(shard.waitForLeader()).isZero();
    startReplacement();
    for (int first : List.of(0, 1, 2)) {
      for (int second : List.of(3, 4)) {
        shard.blockLink(first, second);
        shard.blockLink(second, first);
      }
    }
  }

  @Test
  void replacedMachineAndWitnessCommitNoBooking() {
    shard.healLink(1, 0);
    assertThat(shard.callWithoutInvariants(0, SimulatedShard.createRequest(0)))
        .isNotInstanceOf(BookingResult.class);
    assertOtherSideSellsSeat();
  }

  @Test
  void replacedMachineAndWitnessConfirmNoRead() {
    assertThat(shard.callWithoutInvariants(0, new ReadBooking(0, "id-1")))
        .isNotInstanceOf(BookingResult.class);
    assertOtherSideSellsSeat();
  }

  private void startReplacement() throws IOException {
    for (int witness : List.of(2, 3, 4)) {
      shard.redirectLink(witness, 1, NEW_MACHINE_NODE);
    }
    SimulatedNode machine = shard.world.getNode(NEW_MACHINE_NODE);
    machine.setBlockedDestinations(Set.of(topology.getStoreIndex(0, 0)));
    Replica replacement = shard.startDuplicate(1, NEW_MACHINE_NODE);
    shard.waitUntil("an open gate", 2000, () -> replacement.findSyncNanos().isPresent());
  }

  private void assertOtherSideSellsSeat() {
    assertThat(shard.world.runUntil(() -> shard.findLeader() > 2, SECONDS.toNanos(5))).isTrue();
    assertThat(shard.callWithoutInvariants(shard.findLeader(), SimulatedShard.createRequest(1)))
        .isInstanceOf(BookingResult.class);
  }
}
