package dev.marisol.services.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Replica 2 of five restarts while cut off from replica 1. */
class CutLinkOfFiveTest {
  private final SimulatedShard shard = new SimulatedShard(1, 5);

  @BeforeEach
  void cutLinkBetweenFollowers() {
    assertThat(shard.waitForLeader()).isZero();
    cutLink(1, 2);
  }

  @Test
  void replacesLeaderThatReachesOnlyThoseTwo() {
    restartBeyondListedPredecessors();
    IntStream.of(3, 4).forEach(replica -> cutLink(0, replica));
    shard.waitUntil("another leader", 5000, () -> shard.findLeader() > 0);
    shard.bookSeats(shard.waitForLeader(), 1, 1);
  }

  /** A transfer skips the pre-vote. A leader would append an entry of its term. */
  @Test
  void votesOfThoseTwoElectNoLeaderUntilTheyAcceptEachOther() {
    restartBeyondListedPredecessors();
    shard.getNode(4).kill();
    shard.runForMillis(200);
    long term = shard.getTerm(0);
    shard.blockLink(3, 1);
    shard.transferLeadership(0, 3);
    shard.waitUntil("a candidate", 1000, () -> shard.getTerm(3) > term);
    shard.getNode(0).kill();
    shard.healLink(3, 1);
    shard.runForMillis(3000);
    assertThat(shard.getTerm(1)).isEqualTo(term + 1);
    assertThat(shard.readHistory(3).position().term()).isEqualTo(term);
    shard.healLinks();
    IntStream.of(0, 4).forEach(shard::start);
    shard.bookSeats(shard.waitForLeader(), 1, 1);
  }

  @Test
  void servesAfterFourthReplicaStopsAndFifthRestarts() {
    shard.restart(2, files -> files);
    shard.runForMillis(2000);
    assertServesAfterKillAndRestart();
  }

  @Test
  @ExpectedToFail(
      value = "An incarnation names only 8 predecessors, and replica 1 accepts an earlier one",
      withExceptions = AssertionError.class)
  void servesAfterThatIfFirstReplicaMissedTenRestarts() {
    restartBeyondListedPredecessors();
    assertServesAfterKillAndRestart();
  }

  private void assertServesAfterKillAndRestart() {
    shard.getNode(4).kill();
    shard.restart(3, files -> files);
    shard.runForMillis(3000);
    shard.bookSeats(shard.waitForLeader(), 1, 1);
  }

  /** Replica 1 then cannot accept replica 2 from a relayed opening. */
  private void restartBeyondListedPredecessors() {
    shard.getNode(1).pause();
    for (int restartCount = 0; restartCount < 10; restartCount++) {
      shard.restart(2, files -> files);
      shard.runForMillis(500);
    }
    shard.getNode(1).resume();
    shard.runForMillis(2000);
    shard.bookSeats(0, 0, 1);
  }

  private void cutLink(int first, int second) {
    shard.blockLink(first, second);
    shard.blockLink(second, first);
  }
}
