package dev.marisol.services.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Replica 2 of five has restarted while cut off from replica 1, which so has not accepted it. */
class CutLinkOfFiveTest {
  private final SimulatedShard shard = new SimulatedShard(1, 5);

  @BeforeEach
  void restartFollowerBehindCutLink() {
    assertThat(shard.waitForLeader()).isZero();
    cutLink(1, 2);
    shard.restart(2, files -> files);
    shard.runForMillis(2000);
    shard.bookSeats(0, 0, 1);
  }

  @Test
  void replacesLeaderThatReachesOnlyThoseTwo() {
    IntStream.of(3, 4).forEach(replica -> cutLink(0, replica));
    shard.waitUntil("another leader", 5000, () -> shard.findLeader() > 0);
    shard.bookSeats(shard.waitForLeader(), 1, 1);
  }

  @Test
  @ExpectedToFail(
      value = "A replica accepts only an incarnation that it has heard itself",
      withExceptions = AssertionError.class)
  void servesAfterFourthReplicaStopsAndFifthRestarts() {
    shard.getNode(4).kill();
    shard.restart(3, files -> files);
    shard.runForMillis(3000);
    shard.bookSeats(shard.waitForLeader(), 1, 1);
  }

  private void cutLink(int first, int second) {
    shard.blockLink(first, second);
    shard.blockLink(second, first);
  }
}
