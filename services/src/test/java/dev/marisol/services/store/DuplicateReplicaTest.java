package dev.marisol.services.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.runtime.Environment;
import dev.marisol.runtime.simulated.SimulatedNode;
import dev.marisol.services.protocol.BookingResult;
import dev.marisol.services.protocol.RiderRequest.ReadBooking;
import dev.marisol.services.settings.Topology;
import dev.marisol.services.store.disk.ReplicaIdentity;
import dev.marisol.services.store.replication.Replica;
import dev.marisol.services.store.replication.ReplicaStatus;
import dev.marisol.services.store.replication.ReplicaTiming;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DuplicateReplicaTest {
  private static final int DUPLICATE_NODE = 1;

  private final Topology topology = new Topology(2, 0, 0, 1, 3);
  private final SimulatedShard shard =
      new SimulatedShard(1, topology, 0, SimulatedShard.SNAPSHOT_INTERVAL);
  private final List<ReplicaStatus> statuses = new ArrayList<>();
  private Replica duplicate;

  @BeforeEach
  void startDuplicate() throws IOException {
    assertThat(shard.waitForLeader()).isZero();
    SimulatedNode oldMachine = shard.world.getNode(DUPLICATE_NODE);
    oldMachine.getDisk().restoreFiles(shard.getDisk(1).copyFiles());
    Environment.Replication environment = oldMachine.startWithReplication().replication();
    duplicate =
        new Replica(
            ReplicaIdentity.of(topology, SimulatedShard.INVENTORY, topology.getStoreIndex(0, 1)),
            topology,
            environment,
            new SplittableRandom(1),
            SimulatedShard.SNAPSHOT_INTERVAL,
            () -> new ReplicaTiming(0),
            statuses::add);
    environment.loop().execute(duplicate::start);
    shard.runForMillis(2000);
  }

  @Test
  void processAtAnotherAddressDoesNotBlockElectionOverSlowLinks() {
    for (int replica = 0; replica < shard.replicaCount; replica++) {
      shard.getNode(replica).setDelay(MILLISECONDS.toNanos(30));
    }
    shard.runForMillis(1000);
    shard.getNode(0).kill();
    int leader = shard.waitForLeader();
    for (int rider = 0; rider < 20; rider++) {
      shard.bookSeats(leader, rider, 1);
    }
    assertThat(statuses).allMatch(status -> status.leader() == null);
  }

  @Test
  void replacedProcessFormsNoMajorityAfterPartition() {
    replaceSecondReplica();
    partitionThirdReplicaWithReplacedProcess();
    assertThat(shard.findLeader()).isZero();
  }

  @Test
  void replacedProcessFormsNoMajorityAfterAllOthersRestartAtOnce() {
    replaceSecondReplica();
    shard.restart(0, files -> files);
    shard.restart(2, files -> files);
    // The shard's invariants do not count the duplicate, which commits the new term.
    shard.world.runFor(SECONDS.toNanos(3));
    partitionThirdReplicaWithReplacedProcess();
    assertThat(shard.findLeader()).isNotPositive();
  }

  /** No running process ever sees both machines. */
  @Test
  void replacedProcessFormsNoMajorityIfReplacedWhileAllOthersAreStopped() {
    shard.isolate(1);
    IntStream.of(0, 2).forEach(replica -> shard.getNode(replica).kill());
    IntStream.of(0, 2).forEach(replica -> shard.redirectLink(replica, 1, DUPLICATE_NODE));
    IntStream.of(0, 2).forEach(shard::start);
    shard.world.runFor(SECONDS.toNanos(5));
    assertThat(duplicate.isRecovered()).isTrue();
    partitionThirdReplicaWithReplacedProcess();
    assertThat(shard.findLeader()).isNotPositive();
  }

  @Test
  void processAtAnotherAddressFormsNoMajorityOnceOneReplicaReachesIt() {
    shard.isolate(2);
    shard.redirectLink(2, 1, DUPLICATE_NODE);
    shard.world.runFor(SECONDS.toNanos(5));
    assertThat(shard.findLeader()).isZero();
    assertThat(statuses).allMatch(status -> status.leader() == null);
  }

  /** The leader's query connection still leads to the replaced machine. */
  @Test
  void replacedProcessConfirmsNoRead() {
    replaceSecondReplica();
    shard.healLink(0, 1);
    shard.healLink(1, 0);
    shard.runForMillis(1);
    shard.getNode(2).pause();
    assertThat(shard.call(0, new ReadBooking(0, "alice"))).isNotInstanceOf(BookingResult.class);
  }

  @Test
  void replacedProcessFormsNoMajorityWithRestartedReplica() {
    replaceSecondReplica();
    shard.restart(2, files -> files);
    shard.runForMillis(3000);
    partitionThirdReplicaWithReplacedProcess();
    assertThat(shard.findLeader()).isZero();
  }

  @Test
  void replacedProcessRejoinsOnceItHasItsAddressAgain() {
    replaceSecondReplica();
    shard.world.getNode(DUPLICATE_NODE).kill();
    shard.redirectLink(0, 1, topology.getStoreIndex(0, 1));
    shard.redirectLink(2, 1, topology.getStoreIndex(0, 1));
    shard.healLinks();
    shard.runForMillis(5000);
    shard.getNode(2).kill();
    shard.bookSeats(shard.waitForLeader(), 0, 1);
  }

  @Test
  void processAtAnotherAddressNeverLeads() {
    shard.getNode(1).pause();
    shard.getNode(0).kill();
    shard.runForMillis(3000);
    assertThat(statuses).allMatch(status -> status.leader() == null);
    shard.getNode(1).resume();
    shard.bookSeats(shard.waitForLeader(), 0, 1);
    assertThat(statuses).allMatch(status -> status.leader() == null);
  }

  /** Cuts off replica 1, which keeps running, and gives its address to the duplicate. */
  private void replaceSecondReplica() {
    shard.isolate(1);
    shard.redirectLink(0, 1, DUPLICATE_NODE);
    shard.redirectLink(2, 1, DUPLICATE_NODE);
    shard.runForMillis(5000);
    assertThat(duplicate.isRecovered()).isTrue();
  }

  private void partitionThirdReplicaWithReplacedProcess() {
    shard.redirectLink(2, 1, topology.getStoreIndex(0, 1));
    shard.healLink(1, 2);
    shard.blockLink(0, 2);
    shard.getNode(2).setBlockedDestinations(Set.of(DUPLICATE_NODE, topology.getStoreIndex(0, 0)));
    shard.world.runUntil(() -> shard.findLeader() > 0, SECONDS.toNanos(5));
  }
}
