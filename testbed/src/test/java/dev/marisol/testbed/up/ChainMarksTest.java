package dev.marisol.testbed.up;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.services.store.ledger.HighWaterMark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

    assertThat(marks.mergeWith(marks.restoreAt(10, Set.of())).hasPendingRestore(0)).isTrue();
  }

  /** The replacement of a shard's only host has an empty directory, so the shard gets a new id. */
  @Test
  void hostThatMissedARestoreIsOfTheChainAlthoughAShardHasANewId() {
    ChainMarks absent = createMarks(0, SHARD_ID, 3);
    ChainMarks running =
        absent
            .mergeWith(ChainMarks.NONE.restoreAt(5, Set.of()))
            .raiseMark(0, new HighWaterMark(8, 0, 0));

    assertThat(absent.findContradiction(running)).isEmpty();
    assertThat(running.findContradiction(absent)).isEmpty();
    assertThat(absent.mergeWith(running)).isEqualTo(running);
    assertThat(running.mergeWith(absent)).isEqualTo(running);
  }

  @Test
  void restoreOfOneShardKeepsTheMarksOfTheOthersOnEveryHost() {
    HighWaterMark otherShard = new HighWaterMark(8, 9, 10);
    ChainMarks marks = createMarks(2, SHARD_ID, 3).raiseMark(1, otherShard);

    ChainMarks merged = marks.mergeWith(ChainMarks.NONE.restoreAt(5, Set.of(0)));

    assertThat(merged.shards()).isEqualTo(Map.of(1, otherShard));
    assertThat(merged.hasPendingRestore(0)).isTrue();
    assertThat(marks.lacksRestoreOf(merged)).isTrue();
    assertThat(merged.lacksRestoreOf(marks)).isFalse();
  }

  @Test
  void readsFormatVersion1(@TempDir Path directory) throws IOException {
    Files.writeString(
        directory.resolve(ChainMarks.FILE_NAME),
        """
        {"format_version": 1, "restored_at_millis": 5,
         "shards": {"0": {"shard_id": 7, "booking_count": 3, "hash": 93}}}
        """);

    assertThat(new ClusterData(directory).getMarks())
        .isEqualTo(
            ChainMarks.NONE
                .restoreAt(5, Set.of())
                .raiseMark(0, new HighWaterMark(SHARD_ID, 3, 93)));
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
    ChainMarks original = ChainMarks.NONE.raiseMark(0, new HighWaterMark(shardId, 0, 0));
    return (restoredAtMillis == 0 ? original : original.restoreAt(restoredAtMillis, Set.of()))
        .raiseMark(0, new HighWaterMark(shardId, count, 31L * count));
  }
}
