package dev.marisol.testbed.up;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.services.store.ledger.HighWaterMark;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ChainMarksTest {
  private static final long SHARD_ID = 7;

  @Property(seed = "1", tries = 200)
  void hostsAgreeOnTheHighestMarkOfTheLatestRestoreInAnyOrder(@ForAll long seed) {
    Random random = new Random(seed);
    List<ChainMarks> reports = new ArrayList<>();
    int highestCount = 0;
    for (int index = 0; index < 6; index++) {
      boolean isRestored = index == 0 || random.nextBoolean();
      int count = random.nextInt(10);
      long shardId = index > 0 && random.nextBoolean() ? HighWaterMark.UNKNOWN_ID : SHARD_ID;
      reports.add(createMarks(isRestored ? 5 : 0, shardId, count));
      highestCount = Math.max(highestCount, isRestored ? count : 0);
    }
    Collections.shuffle(reports, random);

    assertThat(reports.stream().reduce(ChainMarks.NONE, ChainMarks::mergeWith))
        .isEqualTo(createMarks(5, SHARD_ID, highestCount));
  }

  @Test
  void anotherChainChangesNothingEvenAfterItsOwnRestore() {
    ChainMarks own = createMarks(0, SHARD_ID, 3);
    for (ChainMarks foreign : List.of(createMarks(0, 8, 9), createMarks(5, 8, 1))) {
      assertThat(own.findContradiction(foreign)).contains(0);
      assertThat(own.mergeWith(foreign)).isEqualTo(own);
      assertThat(own.raiseMark(0, foreign.getMark(0))).isEqualTo(own);
    }
  }

  @Test
  void restoreSupersedesMarksFromAClockThatIsAhead() {
    ChainMarks marks = createMarks(1000, SHARD_ID, 3);

    assertThat(marks.mergeWith(marks.restoreAt(10)).hasPendingRestore()).isTrue();
  }

  /** A host of another chain sees leaders too, and its marks must still show that it is foreign. */
  @Test
  void storedMarkIsReplacedOnlyByAnObservedMarkOfAServedShard() {
    ChainMarks stored = createMarks(0, SHARD_ID, 9);
    ChainMarks observed = createMarks(0, SHARD_ID, 3);

    assertThat(stored.replaceMarks(Set.of(0), observed)).isEqualTo(observed);
    assertThat(stored.replaceMarks(Set.of(1), observed)).isEqualTo(stored);
    assertThat(stored.replaceMarks(Set.of(0), ChainMarks.NONE)).isEqualTo(stored);
  }

  private static ChainMarks createMarks(long restoredAtMillis, long shardId, int count) {
    return (restoredAtMillis == 0 ? ChainMarks.NONE : ChainMarks.NONE.restoreAt(restoredAtMillis))
        .raiseMark(0, new HighWaterMark(shardId, count, 31L * count));
  }
}
