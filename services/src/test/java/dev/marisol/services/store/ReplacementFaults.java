package dev.marisol.services.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.runtime.simulated.SimulatedNode;
import dev.marisol.services.store.SimulatedShard.Machine;
import dev.marisol.services.store.replication.DirectoryConflict;
import dev.marisol.services.store.replication.RaftInvariants;
import dev.marisol.services.store.replication.Replica;
import dev.marisol.services.store.replication.ReplicaPhase;
import dev.marisol.services.tier.Metric;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the machines of random members, whether or not they have failed, while other faults act
 * on the members. It plays a careless runner: two learners may compete for one member, learners
 * crash, pause, lose their disks and fill them, each node gets a new address at another time, and
 * some go back to an old one. Retired machines run on and restart, often without hearing of their
 * retirement.
 */
final class ReplacementFaults {
  private static final int MAX_MACHINE_COUNT = 20;
  private static final int MAX_LEARNER_COUNT = 2;
  private static final int MAX_RETIRED_COUNT = 4;
  private static final long POLL_NANOS = MILLISECONDS.toNanos(5);

  private final SimulatedShard shard;
  private final SplittableRandom random;
  private final List<Machine> learners = new ArrayList<>();
  private final List<Machine> retiredMachines = new ArrayList<>();

  /** For each retired machine, its process when its successor's gate had opened. */
  private final Map<Machine, Optional<Replica>> lastProcesses = new HashMap<>();

  /** The learners that run on another chain's directory. */
  private final Set<Machine> foreignLearners = new HashSet<>();

  /** By replica, the machine of the member's generation that is not the member at present. */
  private final Map<Integer, Machine> twins = new TreeMap<>();

  private @Nullable ForeignDirectories foreign;
  private boolean hasTwins;
  private boolean isActive;

  ReplacementFaults(SimulatedShard shard, SplittableRandom random) {
    this.shard = shard;
    this.random = random;
  }

  void startFaults() {
    isActive = true;
    // A retired machine may lack committed entries, so half of the slots stay empty.
    List<Machine> machines = shard.listMachines();
    RaftInvariants invariants =
        new RaftInvariants(
            2 * MAX_MACHINE_COUNT,
            index -> index < machines.size() ? machines.get(index).findRunningReplica() : null);
    shard.setEventCheck(invariants::verifyInvariants);
    shard.tellGenerationsIf(() -> random.nextInt(4) == 0);
    pollLearners();
    applyFaults();
  }

  /** Lets learners start on foreign directories too, and replace members that have one. */
  void addForeignDirectories(ForeignDirectories directories) {
    foreign = directories;
  }

  /**
   * Runs a minority of the members on two machines of one generation, and moves their addresses
   * between those. Each machine is an old disk for the other, so no further disk may be damaged.
   */
  void addTwins() {
    if (!isActive) {
      return;
    }
    hasTwins = true;
    int replica = random.nextInt(shard.replicaCount / 2);
    Machine member = shard.getMember(replica);
    Machine twin = twins.get(replica);
    if (twin == null) {
      if (shard.listMachines().size() < MAX_MACHINE_COUNT - 1) {
        Map<String, byte[]> files =
            random.nextBoolean() ? Map.of() : member.node.getDisk().copyFiles();
        twins.put(replica, shard.startTwin(member, files));
      }
    } else if (random.nextInt(3) == 0) {
      applyFault(twin, false);
    } else {
      removeFaults(twin);
      shard.setMember(twin);
      twins.put(replica, member);
      restoreAddressLater(shard.world.getNode(0), replica);
      shard.listMachines().forEach(machine -> restoreAddressLater(machine.node, replica));
    }
    scheduleWithin(2500, this::addTwins);
  }

  /** Lets every learner finish, so that every seed replaces a member. */
  void endFaults() {
    if (!isActive) {
      return;
    }
    isActive = false;
    if (learners.isEmpty() && retiredMachines.isEmpty()) {
      learners.add(shard.startLearner(0));
    }
    twins.values().forEach(twin -> twin.node.kill());
    twins.clear();
    shard.listMachines().stream().filter(this::isSpare).forEach(this::removeFaults);
    shard.updateAddresses();
    if (hasTwins) {
      emptySkippedTwins();
    }
    assertThat(shard.runUntil(learners::isEmpty, SECONDS.toNanos(15)))
        .as("the admission of every learner, among %s", shard.listMachines())
        .isTrue();
    shard.updateAddresses();
  }

  /** A twin is an old backup, whose uncommitted entries can look like the original of a fork. */
  private void emptySkippedTwins() {
    shard.runForMillis(3000);
    for (int replica = 0; replica < shard.replicaCount / 2; replica++) {
      if (shard.getMetric(replica, Metric.STORE_DIRECTORY_CONFLICT)
          == DirectoryConflict.SKIPPED_ENTRIES.getCode()) {
        shard.restart(replica, files -> Map.of());
      }
    }
  }

  private void pollLearners() {
    for (Machine learner : List.copyOf(learners)) {
      Machine member = shard.getMember(learner.replica);
      if (learner.node.getGeneration() < member.node.getGeneration()) {
        learners.remove(learner);
        learner.node.kill();
      } else if (learner.isInPhase(ReplicaPhase.MEMBER) && (!isActive || random.nextInt(8) == 0)) {
        assertThat(foreignLearners).as("learners on foreign directories").doesNotContain(learner);
        learners.remove(learner);
        removeFaults(learner);
        replaceMember(member, learner);
      }
    }
    verifyRetiredMachines();
    shard.world.getLoop().schedule(POLL_NANOS, this::pollLearners);
  }

  private void replaceMember(Machine previous, Machine next) {
    if (foreign != null) {
      foreign.verifyRefusal(previous.replica);
    }
    shard.setMember(next);
    Machine twin = twins.remove(next.replica);
    if (twin != null) {
      twin.node.kill();
    }
    // A damaged disk counts toward the tolerated minority only while its machine is the member.
    if (previous.getMetric(Metric.STORE_RECOVERING) == 0) {
      retiredMachines.add(previous);
    } else {
      previous.node.kill();
    }
    if (retiredMachines.size() > MAX_RETIRED_COUNT) {
      retiredMachines.remove(0).node.kill();
    }
    if (random.nextBoolean()) {
      isolateMachine(previous);
    }
    restoreAddressLater(shard.world.getNode(0), next.replica);
    for (Machine machine : shard.listMachines()) {
      if (!retiredMachines.contains(machine) || random.nextInt(4) == 0) {
        restoreAddressLater(machine.node, next.replica);
      }
    }
  }

  /** An earlier process may still open its gate, with replies from before the successor's gate. */
  private void verifyRetiredMachines() {
    for (Machine machine : retiredMachines) {
      Replica process = machine.findRunningReplica();
      if (!lastProcesses.containsKey(machine)) {
        if (shard.hasOpenGate(machine.replica)) {
          lastProcesses.put(machine, Optional.ofNullable(process));
        }
      } else if (process != null
          && process.findSyncNanos().isPresent()
          && !lastProcesses.get(machine).equals(Optional.of(process))) {
        throw new AssertionError("a retired machine has passed its gate: " + machine);
      }
    }
  }

  private void applyFaults() {
    if (!isActive) {
      return;
    }
    int step = random.nextInt(8);
    if (step < 2) {
      startLearner();
    } else if (step < 5 && !learners.isEmpty()) {
      applyFault(drawMachine(learners), true);
    } else if (step < 6 && !retiredMachines.isEmpty()) {
      applyFault(drawMachine(retiredMachines), false);
    } else if (!retiredMachines.isEmpty()) {
      useRetiredMachines();
    }
    scheduleWithin(random.nextBoolean() ? 60 : 1500, this::applyFaults);
  }

  private void startLearner() {
    if (learners.size() < MAX_LEARNER_COUNT
        && shard.listMachines().size() < MAX_MACHINE_COUNT - 1) {
      Machine learner = shard.startLearner(random.nextInt(shard.replicaCount));
      learners.add(learner);
      if (foreign != null && random.nextInt(3) == 0) {
        foreign.findFiles(learner.replica).ifPresent(files -> installDirectory(learner, files));
      }
    }
  }

  /** The learner must not be admitted before its directory has been emptied. */
  private void installDirectory(Machine learner, Map<String, byte[]> files) {
    learner.node.kill();
    learner.node.getDisk().restoreFiles(files);
    learner.start();
    foreignLearners.add(learner);
    scheduleWithin(
        2000,
        () -> {
          if (foreignLearners.remove(learner) && learners.contains(learner)) {
            assertThat(learner.isInPhase(ReplicaPhase.MEMBER))
                .as("%s is admitted", learner)
                .isFalse();
            learner.node.kill();
            learner.node.getDisk().restoreFiles(Map.of());
            removeFaults(learner);
          }
        });
  }

  /** Gives some members the addresses of retired machines for a while, and lets them reply. */
  private void useRetiredMachines() {
    List<SimulatedNode> senders =
        random
            .ints(random.nextLong(1, 2L * shard.replicaCount), 0, shard.replicaCount)
            .distinct()
            .mapToObj(shard::getNode)
            .toList();
    for (Machine retired : retiredMachines) {
      if (random.nextBoolean()) {
        if (random.nextBoolean()) {
          retired.node.kill();
        }
        removeFaults(retired);
        for (SimulatedNode sender : senders) {
          sender.setAddress(retired.node);
          restoreAddressLater(sender, retired.replica);
        }
      }
    }
  }

  private void applyFault(Machine machine, boolean isLearner) {
    SimulatedNode node = machine.node;
    switch (random.nextInt(isLearner ? 5 : 3)) {
      case 0 -> node.kill();
      case 1 -> node.pause();
      case 2 -> isolateMachine(machine);
      case 3 -> node.getDisk().setCapacityBytes(node.getDisk().getUsedBytes() + 200);
      default -> {
        // Once it is a member, its disk counts toward the damaged minority.
        if (machine.isInPhase(ReplicaPhase.LEARNER)) {
          node.kill();
          node.getDisk().restoreFiles(Map.of());
          foreignLearners.remove(machine);
        }
      }
    }
    scheduleWithin(
        800,
        () -> {
          if (isSpare(machine)) {
            removeFaults(machine);
          }
        });
  }

  private boolean isSpare(Machine machine) {
    return learners.contains(machine)
        || retiredMachines.contains(machine)
        || twins.containsValue(machine);
  }

  private void isolateMachine(Machine machine) {
    machine.node.setBlockedDestinations(
        IntStream.rangeClosed(1, shard.replicaCount).boxed().toList());
  }

  private void removeFaults(Machine machine) {
    machine.node.resume();
    machine.node.setDelay(0);
    machine.node.setBlockedDestinations(Set.of());
    machine.node.getDisk().setCapacityBytes(Long.MAX_VALUE);
    if (!machine.node.isRunning()) {
      machine.start();
    }
  }

  private void restoreAddressLater(SimulatedNode sender, int replica) {
    scheduleWithin(
        random.nextInt(4) == 0 ? 1500 : 50, () -> sender.setAddress(shard.getNode(replica)));
  }

  private Machine drawMachine(List<Machine> machines) {
    return machines.get(random.nextInt(machines.size()));
  }

  private void scheduleWithin(long maxDelayMillis, Runnable task) {
    shard.world.getLoop().schedule(random.nextLong(MILLISECONDS.toNanos(maxDelayMillis)), task);
  }
}
