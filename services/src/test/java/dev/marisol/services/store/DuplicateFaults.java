package dev.marisol.services.store;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.runtime.Environment;
import dev.marisol.runtime.simulated.SimulatedNode;
import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.services.settings.Topology;
import dev.marisol.services.store.disk.History;
import dev.marisol.services.store.disk.ReplicaIdentity;
import dev.marisol.services.store.replication.DirectoryConflict;
import dev.marisol.services.store.replication.Leader;
import dev.marisol.services.store.replication.RaftInvariants;
import dev.marisol.services.store.replication.Replica;
import dev.marisol.services.store.replication.ReplicaTiming;
import dev.marisol.services.store.replication.ReplicationCodec;
import dev.marisol.services.store.replication.TestBooking;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a minority of a shard's members on two machines each. Their addresses lead to either, and
 * differently for each sender, amid partitions and restarts.
 */
final class DuplicateFaults {
  private static final int STEP_COUNT = 60;
  private static final int ROUND_COUNT = 8;

  private final SplittableRandom random;
  private final Topology topology;
  private final SimulatedWorld world;
  private final RaftInvariants invariants;

  /** By node index. The spare machines come first. */
  private final List<Machine> machines = new ArrayList<>();

  private final int spareCount;
  private int riderCount;

  DuplicateFaults(long seed, int replicaCount) {
    random = new SplittableRandom(seed);
    spareCount = replicaCount / 2;
    topology = new Topology(spareCount, 0, 0, 1, replicaCount);
    world = new SimulatedWorld(seed, topology.countNodes());
    for (int node = 0; node < topology.countNodes(); node++) {
      machines.add(
          new Machine(world.getNode(node), node < spareCount ? node : topology.getReplica(node)));
    }
    // A replaced machine may lack committed entries, so half of the slots stay empty.
    invariants =
        new RaftInvariants(
            2 * machines.size(),
            node -> node < machines.size() ? machines.get(node).findRunningReplica() : null);
  }

  /** Applies the faults, and returns the number of simulated events. */
  long applyFaults() {
    machines.forEach(Machine::restart);
    for (int step = 0; step < STEP_COUNT; step++) {
      runForMillis(random.nextInt(random.nextBoolean() ? 120 : 2500));
      applyFault();
    }
    return verifyRecovery();
  }

  /**
   * As {@link #applyFaults}, but each partition begins while the senders reach different machines,
   * and changes no address. So the replicas of one side often accept different machines.
   */
  long applySplitAddresses() {
    machines.forEach(Machine::restart);
    for (int round = 0; round < ROUND_COUNT; round++) {
      healLinks();
      machines.stream().filter(machine -> !machine.node.isRunning()).forEach(Machine::restart);
      IntStream.range(0, spareCount).forEach(this::moveAddress);
      runForMillis(random.nextInt(500, 1500));
      int member = random.nextInt(spareCount);
      for (Machine machine : machines) {
        if (random.nextInt(4) != 0) {
          machine.setAddress(member, !machine.reachedSpares.contains(member));
        }
      }
      runForMillis(random.nextInt(400));
      if (random.nextInt(3) == 0) {
        applyFault();
        runForMillis(random.nextInt(200));
      }
      Set<Integer> side = drawSide();
      machines.forEach(machine -> blockLinks(machine, side));
      runForMillis(random.nextInt(800));
    }
    return verifyRecovery();
  }

  private long verifyRecovery() {
    healLinks();
    IntStream.range(0, spareCount).forEach(this::moveAddress);
    machines.stream().filter(machine -> !machine.node.isRunning()).forEach(Machine::restart);
    List<Machine> members = machines.stream().filter(this::hasAddress).toList();
    runUntil(() -> false, SECONDS.toNanos(3));
    // A replaced machine is an old backup, whose uncommitted entries can look like a fork's
    // original.
    if (members.stream().anyMatch(Machine::isUndecided)) {
      assertAmbiguousLogs(members.stream().map(Machine::readHistory).toList());
      members.stream()
          .filter(member -> member.index < spareCount && member.hasSkippedEntries())
          .forEach(Machine::restartEmpty);
    }
    int expectedCount = machines.stream().mapToInt(Machine::countBookings).max().orElseThrow() + 1;
    assertThat(
            runUntil(
                () -> members.stream().allMatch(member -> member.countBookings() >= expectedCount),
                SECONDS.toNanos(15)))
        .as("a new booking on every machine that has an address")
        .isTrue();
    return world.getEventCount();
  }

  /** A shard may wait only if a minority's later term lacks another member's last entry. */
  private void assertAmbiguousLogs(List<History> histories) {
    for (History history : histories) {
      assertThat(histories).as("contradictions within one shard").noneMatch(history::contradicts);
    }
    assertThat(histories)
        .as("an ambiguous log in a waiting shard")
        .anyMatch(
            history -> {
              List<History> laterHistories =
                  histories.stream()
                      .filter(other -> other.position().term() > history.position().term())
                      .toList();
              return laterHistories.size() <= histories.size() / 2
                  && laterHistories.stream()
                      .anyMatch(later -> later.skipsEntry(history.position()));
            });
  }

  private void applyFault() {
    Machine target = machines.get(random.nextInt(machines.size()));
    switch (random.nextInt(10)) {
      case 0 -> target.restart();
      case 1 -> target.node.kill();
      case 2 -> target.setAddress(random.nextInt(spareCount), random.nextBoolean());
      case 3 -> moveAddress(random.nextInt(spareCount));
      case 4, 5 -> partitionMachines();
      case 6 -> machines.stream().filter(this::hasAddress).forEach(Machine::restart);
      case 7 ->
          machines.stream().filter(other -> other.index >= spareCount).forEach(Machine::restart);
      default -> {
        healLinks();
        machines.stream().filter(machine -> !machine.node.isRunning()).forEach(Machine::restart);
      }
    }
  }

  /** Separates the two machines of each member. Each side reaches its own at the address. */
  private void partitionMachines() {
    Set<Integer> side = drawSide();
    for (Machine machine : machines) {
      blockLinks(machine, side);
      boolean isInSide = side.contains(machines.indexOf(machine));
      IntStream.range(0, spareCount)
          .forEach(replica -> machine.setAddress(replica, side.contains(replica) == isInSide));
    }
  }

  /** Returns node indexes, with one of the two machines of each duplicated member. */
  private Set<Integer> drawSide() {
    Set<Integer> side = new HashSet<>();
    for (int replica = 0; replica < topology.replicas(); replica++) {
      if (random.nextBoolean()) {
        side.add(topology.getStoreIndex(0, replica));
      } else if (replica < spareCount) {
        side.add(replica);
      }
    }
    return side;
  }

  private void blockLinks(Machine machine, Set<Integer> side) {
    boolean isInSide = side.contains(machines.indexOf(machine));
    machine.node.setBlockedDestinations(
        Set.copyOf(
            IntStream.range(0, machines.size())
                .filter(node -> side.contains(node) != isInSide)
                .boxed()
                .toList()));
  }

  private void moveAddress(int replica) {
    boolean isSpare = random.nextBoolean();
    machines.forEach(machine -> machine.setAddress(replica, isSpare));
  }

  private void healLinks() {
    machines.forEach(machine -> machine.node.setBlockedDestinations(Set.of()));
  }

  /** Returns whether the last machine reaches {@code machine} at its member's address. */
  private boolean hasAddress(Machine machine) {
    return machines.get(machines.size() - 1).reachedSpares.contains(machine.index)
        == (machines.indexOf(machine) < spareCount);
  }

  private void runForMillis(long millis) {
    runUntil(() -> false, MILLISECONDS.toNanos(millis));
  }

  private boolean runUntil(BooleanSupplier condition, long timeoutNanos) {
    return world.runUntil(
        () -> {
          invariants.verifyInvariants();
          return condition.getAsBoolean();
        },
        timeoutNanos);
  }

  private final class Machine {
    private final SimulatedNode node;
    private final int index;
    private final Redirects redirects = new Redirects();
    private final Set<Integer> reachedSpares = new HashSet<>();
    private @Nullable Replica replica;
    private @Nullable Leader leader;

    Machine(SimulatedNode node, int index) {
      this.node = node;
      this.index = index;
    }

    @Nullable Replica findRunningReplica() {
      return node.isRunning() ? replica : null;
    }

    int countBookings() {
      return replica == null ? 0 : replica.getDirectory().getLedger().countBookings();
    }

    History readHistory() {
      return requireNonNull(replica).getDirectory().readHistory(List.of());
    }

    boolean isUndecided() {
      return replica != null && replica.getConflict() == DirectoryConflict.UNDECIDED;
    }

    boolean hasSkippedEntries() {
      return replica != null && replica.getConflict() == DirectoryConflict.SKIPPED_ENTRIES;
    }

    void restartEmpty() {
      node.kill();
      node.getDisk().restoreFiles(Map.of());
      restart();
    }

    void setAddress(int member, boolean isSpare) {
      int address = topology.getStoreIndex(0, member);
      if (isSpare ? reachedSpares.add(member) : reachedSpares.remove(member)) {
        redirects.setTarget(address, isSpare ? member : address);
      }
    }

    void restart() {
      node.kill();
      leader = null;
      Environment.Replication process = node.startWithReplication().replication();
      try {
        replica =
            new Replica(
                ReplicaIdentity.of(
                    topology, SimulatedShard.INVENTORY, topology.getStoreIndex(0, index)),
                topology,
                new Environment.Replication(
                    process.loop(),
                    new EncodingTransport(
                        redirects.decorateTransport(process.transport()), new ReplicationCodec()),
                    process.storage(),
                    process.generations()),
                random.split(),
                SimulatedShard.SNAPSHOT_INTERVAL,
                () -> new ReplicaTiming(0),
                status -> leader = status.leader());
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
      process.loop().execute(replica::start);
      bookSeats(process);
    }

    private void bookSeats(Environment.Replication process) {
      process.loop().schedule(MILLISECONDS.toNanos(40), () -> bookSeats(process));
      if (leader != null) {
        TestBooking.bookSeat(leader, SimulatedShard.createRequest(riderCount++), result -> {});
      }
    }
  }
}
