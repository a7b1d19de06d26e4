package dev.marisol.services.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Replica 2 of five restarts while cut off from replica 1. */
class CutLinkOfFiveTest {
  private final SimulatedShard shard = new SimulatedShard(1, 5);

  @BeforeEach
  void waitForFirstLeader() {
    assertThat(shard.waitForLeader()).isZero();
  }

  @Test
  void replacesLeaderThatReachesOnlyThoseTwo() {
    restartWhileConnectedOnlyTo(0);
    IntStream.of(3, 4).forEach(replica -> shard.cutLink(0, replica));
    shard.waitUntil("another leader", 5000, () -> shard.findLeader() > 0);
    shard.bookSeats(shard.waitForLeader(), 1, 1);
  }

  @Test
  void votesOfThoseTwoElectNoLeaderUntilTheyAcceptEachOther() {
    restartWhileConnectedOnlyTo(3);
    long term = requestVotesOfThoseTwo();
    assertThat(shard.getTerm(1)).isEqualTo(term + 1);
    assertThat(shard.readHistory(3).position().term()).isEqualTo(term);
    shard.healLinks();
    IntStream.of(0, 4).forEach(shard::start);
    shard.bookSeats(shard.waitForLeader(), 1, 1);
  }

  @Test
  void threeReplicasServeOnceLinksReturn() {
    restartBeyondListedPredecessors();
    requestVotesOfThoseTwo();
    shard.healLinks();
    shard.bookSeats(shard.waitForLeader(), 1, 1);
  }

  @Test
  @ExpectedToFail(
      value = "Only one replica can confirm the opening, which names only 8 predecessors",
      withExceptions = AssertionError.class)
  void threeReplicasServeOnceLinksReturnIfFirstReachedOnlyOne() {
    restartWhileConnectedOnlyTo(3);
    requestVotesOfThoseTwo();
    shard.healLinks();
    shard.bookSeats(shard.waitForLeader(), 1, 1);
  }

  @Test
  void threeReplicasServeOnceLinksReturnAfterOneMissedRestart() {
    shard.isolate(1);
    shard.restart(2, files -> files);
    shard.runForMillis(2000);
    IntStream.of(0, 4).forEach(replica -> shard.getNode(replica).kill());
    shard.runForMillis(3000);
    shard.healLinks();
    shard.bookSeats(shard.waitForLeader(), 1, 1);
  }

  @Test
  void servesAfterFourthReplicaStopsAndFifthRestarts() {
    shard.cutLink(1, 2);
    shard.restart(2, files -> files);
    shard.runForMillis(2000);
    assertServesAfterKillAndRestart();
  }

  @Test
  void servesAfterThatIfFirstReplicaMissedTenRestarts() {
    restartBeyondListedPredecessors();
    assertServesAfterKillAndRestart();
  }

  @Test
  void servesAfterThatIfSecondReplicaHadFullDisk() {
    shard.cutLink(1, 2);
    shard.getDisk(2).setCapacityBytes(shard.getDisk(2).getUsedBytes());
    shard.bookSeats(0, 10, 5);
    shard.runForMillis(12_000);
    shard.getDisk(2).setCapacityBytes(Long.MAX_VALUE);
    shard.runForMillis(3000);
    assertServesAfterKillAndRestart();
    shard.healLinks();
    shard.runForMillis(3000);
    shard.bookSeats(shard.waitForLeader(), 2, 1);
  }

  /** Each tries to write once a second, and other replicas list only 8 incarnations of it. */
  @Test
  void servesAfterReplicaResumesThatMissedFullDisksOfTwoOthers() {
    shard.getNode(1).pause();
    for (int replica : List.of(2, 3)) {
      shard.getDisk(replica).setCapacityBytes(0);
      shard.bookSeats(0, 10 * replica, 5);
      shard.runForMillis(12_000);
      shard.getDisk(replica).setCapacityBytes(Long.MAX_VALUE);
      shard.runForMillis(3000);
    }
    shard.getNode(4).kill();
    shard.getNode(1).resume();
    shard.runForMillis(3000);
    shard.bookSeats(shard.waitForLeader(), 1, 1);
  }

  /** No predecessor list names the incarnation that only replica 1 has accepted. */
  @Test
  void servesAfterThatIfOnlyFirstReplicaSawPreviousRestart() {
    IntStream.of(0, 3, 4).forEach(replica -> shard.cutLink(2, replica));
    shard.restart(2, files -> files);
    shard.runForMillis(2000);
    shard.getNode(2).kill();
    shard.healLinks();
    shard.cutLink(1, 2);
    shard.start(2);
    shard.runForMillis(2000);
    assertServesAfterKillAndRestart();
  }

  @Test
  @ExpectedToFail(
      value = "The resumed replica sends two others to gates that lack a third witness",
      withExceptions = AssertionError.class)
  void servesAfterReplicaResumesThatMissedTenRestartsOfTwoOthers() {
    shard.getNode(1).pause();
    IntStream.of(2, 3).forEach(this::restartTenTimes);
    shard.getNode(4).kill();
    shard.bookSeats(shard.waitForLeader(), 0, 1);
    shard.getNode(1).resume();
    shard.runForMillis(3000);
    shard.bookSeats(shard.waitForLeader(), 1, 1);
  }

  @Test
  @ExpectedToFail(
      value = "The resumed replica refuses a witness that the restarted one needs",
      withExceptions = AssertionError.class)
  void servesAfterReplicaResumesThatMissedTenRestartsWhileAnotherIsInItsGate() {
    shard.getNode(1).pause();
    restartTenTimes(2);
    shard.getNode(4).kill();
    shard.restart(3, files -> files);
    shard.runForMillis(1000);
    shard.getNode(1).resume();
    shard.runForMillis(3000);
    shard.bookSeats(shard.waitForLeader(), 1, 1);
  }

  /** The refused replica must pass its gate again while replicas 3 and 4 can be its witnesses. */
  @Test
  void servesAfterTwoReplicasStopThatResumedOneCouldNotReach() {
    shard.getNode(1).pause();
    restartTenTimes(2);
    IntStream.of(3, 4).forEach(replica -> shard.cutLink(1, replica));
    shard.getNode(1).resume();
    shard.runForMillis(4000);
    IntStream.of(3, 4).forEach(replica -> shard.getNode(replica).kill());
    shard.runForMillis(3000);
    shard.bookSeats(shard.waitForLeader(), 1, 1);
  }

  private void assertServesAfterKillAndRestart() {
    shard.getNode(4).kill();
    shard.restart(3, files -> files);
    shard.runForMillis(3000);
    shard.bookSeats(shard.waitForLeader(), 1, 1);
  }

  /**
   * Leaves replicas 1 to 3 running, with replica 3 as a candidate, and returns the previous term. A
   * transfer skips the pre-vote. A leader would append an entry of its term.
   */
  private long requestVotesOfThoseTwo() {
    shard.getNode(4).kill();
    shard.runForMillis(200);
    long term = shard.getTerm(0);
    shard.blockLink(3, 1);
    shard.transferLeadership(0, 3);
    shard.waitUntil("a candidate", 1000, () -> shard.getTerm(3) > term);
    shard.getNode(0).kill();
    shard.healLink(3, 1);
    shard.runForMillis(3000);
    return term;
  }

  /** Replica 1 then has the confirmation of {@code peer} alone, and cannot accept replica 2. */
  private void restartWhileConnectedOnlyTo(int peer) {
    IntStream.of(0, 3, 4).filter(other -> other != peer).forEach(other -> shard.cutLink(1, other));
    restartBeyondListedPredecessors();
  }

  private void restartBeyondListedPredecessors() {
    shard.cutLink(1, 2);
    shard.getNode(1).pause();
    restartTenTimes(2);
    shard.getNode(1).resume();
    shard.runForMillis(2000);
    shard.bookSeats(0, 0, 1);
  }

  private void restartTenTimes(int replica) {
    for (int restartCount = 0; restartCount < 10; restartCount++) {
      shard.restart(replica, files -> files);
      shard.runForMillis(500);
    }
  }
}
