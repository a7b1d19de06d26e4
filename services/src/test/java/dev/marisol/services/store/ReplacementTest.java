package dev.marisol.services.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.services.protocol.BookingResult;
import dev.marisol.services.protocol.RiderRequest.ReadBooking;
import dev.marisol.services.store.SimulatedShard.Machine;
import dev.marisol.services.store.disk.DataDirectoryException;
import dev.marisol.services.store.disk.LogPosition;
import dev.marisol.services.store.replication.DirectoryConflict;
import dev.marisol.services.store.replication.ReplicaPhase;
import dev.marisol.services.tier.Metric;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A shard replaces the machine of a member. Replica 0 leads first. */
class ReplacementTest {
  private static final int BOOKING_COUNT = 300;

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void survivesLossOfEveryOriginalMachine(int replicaCount) {
    SimulatedShard shard = new SimulatedShard(1, replicaCount);
    CheckedWorkload workload = new CheckedWorkload(shard, new SplittableRandom(1));
    for (int replica = 0; replica < replicaCount; replica++) {
      shard.runForMillis(1000);
      shard.isolate(replica);
      shard.runForMillis(500);
      shard.getNode(replica).kill();
      shard.healLinks();
      shard.replaceMachine(replica);
    }
    shard.restartAll(shard.copyDisks());
    workload.verifyFinalState();
  }

  @Test
  void replacesTwoOfFiveThatAreLostTogether() {
    SimulatedShard shard = createShard(5);
    IntStream.of(0, 1).forEach(replica -> shard.getNode(replica).kill());
    IntStream.of(0, 1).forEach(shard::replaceMachine);
    IntStream.of(2, 3).forEach(replica -> shard.getNode(replica).kill());
    assertServesEveryBooking(shard);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void movesRunningMember(int replica) {
    SimulatedShard shard = createShard(3);
    Machine previous = shard.getMember(replica);
    shard.replaceMachine(replica);
    shard.waitUntil("retirement", 2000, () -> previous.isInPhase(ReplicaPhase.RETIRED));
    shard.getNode((replica + 1) % 3).kill();
    assertServesEveryBooking(shard);
  }

  /** The learner's snapshot is at any index, and MicroRaft's next one may follow it closely. */
  @ParameterizedTest
  @ValueSource(ints = {42, 43, 44, 45, 46, 47})
  void successorLeadsFollowerThatStoppedAtItsSnapshot(int bookingCount) {
    SimulatedShard shard = new SimulatedShard(1, 3);
    shard.bookSeats(shard.waitForLeader(), 0, bookingCount);
    shard.replaceMachine(2);
    shard.runForMillis(200);
    shard.isolate(1);
    shard.transferLeadership(0, 2);
    shard.runForMillis(300);
    assertThat(shard.findLeader()).isEqualTo(2);
    shard.bookSeats(2, bookingCount, 20);
    shard.healLinks();
    shard.waitForBookingCount(1, bookingCount + 20L);
  }

  @Test
  void learnerHoldsEveryBookingBeforeItIsAdmitted() {
    SimulatedShard shard = createShard(3);
    shard.getNode(2).kill();
    Machine learner = shard.startLearner(2);
    shard.waitUntil("the entry", 2000, () -> shard.invariants.getCommitIndex() > BOOKING_COUNT + 1);
    assertThat(learner.getMetric(Metric.STORE_BOOKINGS)).isEqualTo(BOOKING_COUNT);
    assertThat(learner.isInPhase(ReplicaPhase.LEARNER)).isTrue();
  }

  /** The entry could not commit, and would block every later booking. */
  @Test
  void runningMemberIsKeptWhileMajorityNeedsIt() {
    SimulatedShard shard = createShard(3);
    shard.getNode(1).kill();
    shard.runForMillis(1000);
    Machine learner = shard.startLearner(2);
    shard.runForMillis(3000);
    assertThat(learner.isInPhase(ReplicaPhase.LEARNER)).isTrue();
    assertServesEveryBooking(shard);
  }

  /** The old machine and the leader would hold the last bookings alone. */
  @Test
  void oldMachineDoesNotHelpToCommitItsReplacement() {
    SimulatedShard shard = createShard(3);
    Machine learner = shard.startLearner(2);
    long lastIndex = shard.readHistory(0).position().index();
    shard.blockLink(0, 1);
    shard.waitUntil("the entry", 300, () -> shard.readHistory(0).position().index() > lastIndex);
    shard.runForMillis(100);
    assertThat(shard.readHistory(2).position().index()).isEqualTo(lastIndex);
    assertThat(learner.isInPhase(ReplicaPhase.LEARNER)).isTrue();
  }

  @Test
  void servesIfAnotherMemberDiesWhileAMoveIsBeingCommitted() {
    SimulatedShard shard = createShard(3);
    shard.startLearner(2);
    long lastIndex = shard.readHistory(0).position().index();
    shard.blockLink(0, 1);
    shard.waitUntil("the entry", 300, () -> shard.readHistory(0).position().index() > lastIndex);

    shard.getNode(1).kill();
    shard.runForMillis(10_000);

    assertServesEveryBooking(shard);
  }

  /** The new machine's gate opens only after the runners have spread its address. */
  @ParameterizedTest
  @ValueSource(ints = {5, 20, 100})
  void servesIfAnotherMemberDiesAfterAMoveIsCommitted(int delayMillis) {
    assertServesEveryBooking(killThirdMemberAfterCommitOfMove(delayMillis));
  }

  @Test
  @ExpectedToFail(
      value = "For one round trip, the leader cannot know that the third refuses the old machine",
      withExceptions = AssertionError.class)
  void servesIfAnotherMemberDiesAsItsAcknowledgementCommitsAMove() {
    SimulatedShard shard = killThirdMemberAfterCommitOfMove(0);
    shard.runForMillis(1000);
    assertServesEveryBooking(shard);
  }

  /** An earlier process of that generation may have accepted another machine of the leader. */
  @Test
  void leaderAloneWitnessesNoRestartedSuccessor() {
    SimulatedShard shard = killThirdMemberAfterCommitOfMove(5);

    shard.restart(2, files -> files);
    shard.runForMillis(3000);

    assertThat(shard.hasOpenGate(2)).isFalse();
  }

  /** Replica 1 holds the withdrawn entry, and returns after later bookings have taken its index. */
  @Test
  void withdrawnMoveIsOverwrittenAndRepeated() {
    SimulatedShard shard = createShard(3);
    Machine learner = shard.startLearner(2);
    long lastIndex = shard.readHistory(0).position().index();
    shard.waitUntil("the entry", 300, () -> shard.readHistory(0).position().index() > lastIndex);
    shard.blockLink(1, 0);
    shard.waitUntil("its copy", 300, () -> shard.readHistory(1).position().index() > lastIndex);
    shard.isolate(1);
    shard.runForMillis(1000);
    assertServesEveryBooking(shard);
    assertThat(learner.isInPhase(ReplicaPhase.LEARNER)).isTrue();

    shard.healLinks();

    shard.waitUntil("admission", 3000, () -> learner.isInPhase(ReplicaPhase.MEMBER));
    shard.waitForBookingCount(1, BOOKING_COUNT + 1);
  }

  /** The other two may have committed the entry, and may elect a leader in the same term. */
  @Test
  void oldMachineElectsNoCandidateThatHoldsItsReplacement() {
    SimulatedShard shard = createShard(3);
    shard.startLearner(2);
    LogPosition position = shard.readHistory(0).position();
    shard.blockLink(0, 1);
    shard.waitUntil("the entry", 300, () -> position.isBehind(shard.readHistory(0).position()));
    shard.cutLink(1, 2);
    shard.runForMillis(10);
    shard.restart(0, files -> files);
    shard.healLink(0, 1);
    shard.waitUntil("an open gate", 2000, () -> shard.hasOpenGate(0));
    shard.isolate(1);
    shard.runForMillis(3000);
    assertThat(shard.readHistory(0).position().term()).isEqualTo(position.term());
  }

  @Test
  void retiredMachineCompletesNoMajorityAfterEveryProcessRestarts() {
    SimulatedShard shard = createShard(3);
    Machine retired = shard.getMember(2);
    retired.node.kill();
    Machine successor = shard.replaceMachine(2);
    shard.runForMillis(200);
    successor.node.kill();
    shard.setMember(retired);
    shard.updateAddresses();
    shard.restartAll(shard.copyDisks());
    shard.runForMillis(5000);
    assertThat(shard.findLeader()).isEqualTo(-1);

    shard.setMember(successor);
    shard.updateAddresses();
    successor.start();
    assertServesEveryBooking(shard);
  }

  /** Neither retired machine has heard of the second replacement. */
  @Test
  void oldDiskFormsNoShardWithTwoRetiredMachines() {
    SimulatedShard shard = createShard(3);
    Map<String, byte[]> backup = shard.getDisk(0).copyFiles();
    Machine first = shard.getMember(1);
    Machine second = shard.getMember(2);
    first.node.kill();
    shard.replaceMachine(1);
    second.node.kill();
    shard.replaceMachine(2);
    shard.bookSeats(shard.waitForLeader(), BOOKING_COUNT, 1);

    IntStream.range(0, 3).forEach(replica -> shard.getNode(replica).kill());
    shard.setMember(first);
    shard.setMember(second);
    shard.updateAddresses();
    shard.getDisk(0).restoreFiles(backup);
    IntStream.range(0, 3).forEach(shard::start);
    shard.runForMillis(5000);
    assertThat(IntStream.range(0, 3)).noneMatch(shard::hasOpenGate);
  }

  /** Replica 1 witnesses the successor's gate from its own, and never opens that. */
  @Test
  void witnessInItsGateSavesGenerationOfSuccessor() {
    SimulatedShard shard = createShard(3);
    Machine retired = shard.getMember(2);
    Machine successor = shard.startLearner(2);
    long lastIndex = shard.invariants.getCommitIndex();
    shard.waitUntil("the commit", 300, () -> shard.invariants.getCommitIndex() > lastIndex);
    List.of(retired, shard.getMember(1)).forEach(machine -> machine.node.kill());
    shard.getDisk(1).setCapacityBytes(0);
    shard.start(1);
    shard.waitUntil("admission", 3000, () -> successor.isInPhase(ReplicaPhase.MEMBER));
    shard.setMember(successor);
    shard.updateAddresses();
    shard.runForMillis(3000);
    assertThat(shard.hasOpenGate(2)).as("a gate whose witness has saved nothing").isFalse();

    shard.getDisk(1).setCapacityBytes(Long.MAX_VALUE);
    assertServesEveryBooking(shard);
  }

  @Test
  void retiredLeaderConfirmsNoRead() {
    SimulatedShard shard = createShard(3);
    Machine retired = shard.getMember(0);
    retired.node.pause();
    shard.replaceMachine(0);
    shard.bookSeats(shard.waitForLeader(), BOOKING_COUNT, 1);
    shard.world.getNode(0).setAddress(retired.node);
    retired.node.resume();
    shard.runForMillis(20);
    assertThat(shard.call(0, new ReadBooking(0, "id-" + BOOKING_COUNT)))
        .isNotInstanceOf(BookingResult.class);
  }

  @Test
  void successorWithEmptyDiskRejoinsRestartOfWholeShard() {
    SimulatedShard shard = createShard(3);
    shard.replaceMachine(2);
    shard.runForMillis(200);
    List<Map<String, byte[]>> disks = new ArrayList<>(shard.copyDisks());
    disks.set(2, Map.of());
    shard.restartAll(disks);
    assertServesEveryBooking(shard);
    shard.waitForBookingCount(2, BOOKING_COUNT + 1);
  }

  /** No disk knows that the shard has admitted the new machines. */
  @Test
  void successorsStartFromDisksThatAreOlderThanTheirAdmission() {
    SimulatedShard shard = createShard(3);
    List<Map<String, byte[]>> backups = shard.copyDisks();
    IntStream.range(0, 3).forEach(replica -> shard.getNode(replica).kill());
    IntStream.of(1, 2).mapToObj(shard::startLearner).forEach(shard::setMember);
    shard.updateAddresses();
    shard.tellGenerationsIf(() -> true);
    shard.restartAll(backups);
    assertServesEveryBooking(shard);
  }

  @Test
  void learnerLeavesForeignDirectoryUnchanged() {
    SimulatedShard other = new SimulatedShard(2, 3);
    other.bookSeats(other.waitForLeader(), 1000, 10);
    other.runForMillis(200);
    Map<String, byte[]> foreignFiles = other.getDisk(2).copyFiles();
    SimulatedShard shard = createShard(3);
    Machine learner = shard.startLearner(2);
    learner.node.kill();
    learner.node.getDisk().restoreFiles(foreignFiles);
    learner.start();
    shard.runForMillis(2000);

    assertThat(learner.isInPhase(ReplicaPhase.LEARNER)).isTrue();
    assertThat(learner.getMetric(Metric.STORE_DIRECTORY_CONFLICT))
        .isEqualTo(DirectoryConflict.OTHER_CHAIN.getCode());
    assertThat(learner.node.getDisk().copyFiles())
        .usingRecursiveComparison()
        .isEqualTo(foreignFiles);
  }

  @Test
  void generationsOfForeignDirectoryRetireNoMember() {
    SimulatedShard other = new SimulatedShard(2, 3);
    other.bookSeats(other.waitForLeader(), 1000, 10);
    other.replaceMachine(1);
    other.runForMillis(200);
    SimulatedShard shard = createShard(3);
    long term = shard.getTerm(0);
    shard.restart(2, files -> other.getDisk(2).copyFiles());
    shard.runForMillis(3000);

    assertServesEveryBooking(shard);
    assertThat(shard.getTerm(0)).isEqualTo(term);
  }

  @Test
  void originalMachineRefusesDirectoryOfItsSuccessor() {
    SimulatedShard shard = createShard(3);
    Machine original = shard.getMember(2);
    original.node.kill();
    shard.replaceMachine(2);
    original.node.getDisk().restoreFiles(shard.getDisk(2).copyFiles());

    assertThatThrownBy(original::start)
        .isInstanceOf(DataDirectoryException.class)
        .hasMessageContaining("raft.log belongs to generation 3");
  }

  @Test
  void learnerWithFullDiskIsNotAdmittedUntilItHasSpace() {
    SimulatedShard shard = createShard(3);
    Machine learner = shard.startLearner(2);
    learner.node.getDisk().setCapacityBytes(1000);
    shard.runForMillis(3000);
    assertThat(learner.isInPhase(ReplicaPhase.LEARNER)).isTrue();
    assertThat(learner.getMetric(Metric.STORE_DIRECTORY_CONFLICT))
        .isEqualTo(DirectoryConflict.UNWRITABLE.getCode());

    learner.node.getDisk().setCapacityBytes(Long.MAX_VALUE);
    shard.waitUntil("admission", 3000, () -> learner.isInPhase(ReplicaPhase.MEMBER));
  }

  /** The only follower is the source, and each commit needs its link. */
  @Test
  void copyOverNarrowLinkLeavesRoomForBookings() {
    SimulatedShard shard = createShard(3);
    for (int rider = BOOKING_COUNT; rider < 20_000; rider += 1000) {
      shard.bookSeats(0, rider, 1000);
    }
    shard.getNode(2).kill();
    shard.setReplyBytesPerSecond(125_000);
    long term = shard.getTerm(0);
    long startNanos = shard.world.nanoTime();
    Machine learner = shard.startLearner(2);
    for (int rider = 30_000; learner.isInPhase(ReplicaPhase.LEARNER); rider++) {
      long sentNanos = shard.world.nanoTime();
      shard.bookSeats(0, rider, 1);
      assertThat(shard.world.nanoTime() - sentNanos).isLessThan(MILLISECONDS.toNanos(100));
      assertThat(sentNanos - startNanos).isLessThan(SECONDS.toNanos(30));
      shard.runForMillis(50);
    }
    assertThat(shard.getTerm(0)).isEqualTo(term);
  }

  /**
   * The last leader has sent requests that got no response: pre-votes, or those of its first term.
   */
  @ParameterizedTest
  @CsvSource({"1, 1, 0", "2, 0, 2"})
  void silenceThatEndedUnderAnotherLeaderDoesNotCount(int isolated, int lastLeader, int killed) {
    SimulatedShard shard = createShard(3);
    shard.isolate(isolated);
    shard.runForMillis(1000);
    if (lastLeader == 0) {
      shard.transferLeadership(0, 1);
      shard.runForMillis(1000);
    }
    shard.healLinks();
    shard.runForMillis(20_000);

    shard.getNode(killed).kill();
    if (lastLeader == 0) {
      shard.transferLeadership(1, 0);
    }
    shard.runForMillis(2000);

    assertThat(shard.getMetric(lastLeader, Metric.STORE_SILENT_REPLICA)).isEqualTo(killed);
    assertThat(shard.getMetric(lastLeader, Metric.STORE_SILENT_NANOS))
        .isLessThan(SECONDS.toNanos(3));
  }

  @Test
  void leaderReportsSilenceAcrossItsTerms() {
    SimulatedShard shard = createShard(3);
    shard.isolate(2);
    shard.runForMillis(3000);
    assertThat(shard.getMetric(0, Metric.STORE_SILENT_REPLICA)).isEqualTo(2);
    assertThat(shard.getMetric(2, Metric.STORE_SILENT_REPLICA)).isEqualTo(-1);
    shard.transferLeadership(0, 1);
    shard.runForMillis(1000);
    shard.transferLeadership(1, 0);
    shard.runForMillis(2000);
    assertThat(shard.getMetric(0, Metric.STORE_SILENT_NANOS))
        .isBetween(MILLISECONDS.toNanos(5900), MILLISECONDS.toNanos(6100));

    shard.healLinks();
    shard.runForMillis(1500);
    assertThat(shard.getMetric(0, Metric.STORE_SILENT_NANOS)).isLessThan(MILLISECONDS.toNanos(100));
  }

  @Test
  void leaderThatIsCutOffReportsNoSilence() {
    SimulatedShard shard = createShard(3);
    shard.runForMillis(2000);
    shard.isolate(0);
    shard.runForMillis(5000);
    assertThat(shard.getMetric(0, Metric.STORE_SILENT_NANOS)).isZero();
  }

  private static SimulatedShard createShard(int replicaCount) {
    SimulatedShard shard = new SimulatedShard(1, replicaCount);
    assertThat(shard.waitForLeader()).isZero();
    shard.bookSeats(0, 0, BOOKING_COUNT);
    shard.runForMillis(200);
    return shard;
  }

  private static SimulatedShard killThirdMemberAfterCommitOfMove(int delayMillis) {
    SimulatedShard shard = createShard(3);
    Machine retired = shard.getMember(2);
    Machine successor = shard.startLearner(2);
    long lastIndex = shard.invariants.getCommitIndex();
    shard.waitUntil("the commit", 300, () -> shard.invariants.getCommitIndex() > lastIndex);
    shard.runForMillis(delayMillis);
    shard.getNode(1).kill();
    shard.runForMillis(300);
    retired.node.kill();
    shard.setMember(successor);
    shard.updateAddresses();
    return shard;
  }

  private static void assertServesEveryBooking(SimulatedShard shard) {
    int leader = shard.waitForLeader();
    shard.bookSeats(leader, BOOKING_COUNT, 1);
    shard.waitForBookingCount(leader, BOOKING_COUNT + 1);
  }
}
