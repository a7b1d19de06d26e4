package dev.marisol.services.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.testing.Seeds;
import dev.marisol.testing.SlowSimulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Set {@code marisol.firstSeed} and {@code marisol.seedCount} to replay a seed or to run more. */
@SlowSimulation
class StoreRandomFaultsTest {
  @ParameterizedTest
  @CsvSource({
    "MIXED, 1",
    "MIXED, 3",
    "MIXED, 5",
    "RECOVERY, 3",
    "RECOVERY, 5",
    "TRANSFER, 3",
    "TRANSFER, 5",
    "FOREIGN, 3",
    "FOREIGN, 5",
    "FIREWALL, 3",
    "DUPLICATE, 3",
    "DUPLICATE, 5",
    "SPLIT_ADDRESS, 3",
    "SPLIT_ADDRESS, 5",
    "REPLACEMENT, 3",
    "REPLACEMENT, 5",
    "FOREIGN_REPLACEMENT, 3",
    "DUPLICATE_REPLACEMENT, 3",
    "DUPLICATE_REPLACEMENT, 5",
    "BUSY, 3"
  })
  void staysLinearizableAndConverges(FaultSchedule schedule, int replicaCount) {
    Seeds.streamSeeds(25).parallel().forEach(seed -> schedule.runSeed(seed, replicaCount));
  }

  @ParameterizedTest
  @CsvSource({
    "DUPLICATE, 12101336",
    "DUPLICATE, 12101635",
    "SPLIT_ADDRESS, 153",
    "SPLIT_ADDRESS, 241"
  })
  void leaderKeepsCommittedEntriesWhileTwoOfFiveMembersRunOnTwoMachines(
      FaultSchedule schedule, long seed) {
    schedule.runSeed(seed, 5);
  }

  /** The leader has lost its commit index, and the other holder of the entry its raft.log. */
  @Test
  void replicaWithOnlyItsLedgerHelpsToCommitReplacement() {
    FaultSchedule.REPLACEMENT.runSeed(400_476, 3);
  }

  /** The leader tells the first of two learners that it is overtaken, and then loses its disk. */
  @Test
  void overtakenLearnerJoinsShardThatForgotItsSuccessor() {
    FaultSchedule.REPLACEMENT.runSeed(49_002_048, 3);
  }

  @Test
  void replaysSeedExactly() {
    long eventCount = FaultSchedule.MIXED.runSeed(7, 5);
    assertThat(eventCount)
        .isEqualTo(FaultSchedule.MIXED.runSeed(7, 5))
        .isNotEqualTo(FaultSchedule.MIXED.runSeed(8, 5));
  }
}
