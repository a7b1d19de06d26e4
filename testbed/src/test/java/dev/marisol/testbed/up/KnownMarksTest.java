package dev.marisol.testbed.up;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.node.process.ReplicaMarkFile.ShardMark;
import dev.marisol.services.store.ledger.HighWaterMark;
import dev.marisol.services.store.ledger.RequiredMarks;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class KnownMarksTest {
  private static final HighWaterMark OWN = new HighWaterMark(7, 200, 1);
  private static final HighWaterMark FORKED = new HighWaterMark(7, 300, 2);

  private final KnownMarks marks = new KnownMarks(createMarks(OWN));

  @Test
  void requiresEachHostsStoredMarkAndSavesNoneOfThem() {
    marks.addRemoteMarks(1, createMarks(FORKED), ChainMarks.NONE);

    assertThat(marks.getRequiredMarks(0).shared()).containsExactly(OWN, FORKED);
    assertThat(marks.getMarks()).isEqualTo(createMarks(OWN));
    assertThat(marks.getSharedMarks()).isEqualTo(createMarks(OWN));
    assertThat(marks.describeMarks(0)).contains("200 on this host, 300 on host 1");
  }

  @Test
  void storedMarkEndsWhenItsHostReturnsOnAnotherDirectory() {
    marks.addRemoteMarks(1, createMarks(FORKED), ChainMarks.NONE);
    marks.addRemoteMarks(1, ChainMarks.NONE, ChainMarks.NONE);

    assertThat(marks.getRequiredMarks(0).shared()).containsExactly(OWN);
  }

  @Test
  void onlyObservedMarkStopsAServingLeader() {
    HighWaterMark observed = new HighWaterMark(7, 250, 3);
    marks.addRemoteMarks(1, createMarks(FORKED), ChainMarks.NONE);
    marks.addRemoteMarks(2, createMarks(observed), createMarks(observed));

    marks.recordLeaders(Set.of(0));

    assertThat(marks.getRequiredMarks(0)).isEqualTo(new RequiredMarks(OWN, List.of(observed)));
    assertThat(marks.getMarks()).isEqualTo(createMarks(observed));
  }

  @Test
  void restoreVoidsMarksOfEveryOrigin() {
    marks.addLocalMarks(List.of(new ShardMark(0, OWN)));
    marks.addRemoteMarks(1, createMarks(FORKED), createMarks(FORKED));

    marks.adoptRestores(ChainMarks.NONE.restoreAt(5, Set.of(0)));

    assertThat(marks.getRequiredMarks(0)).isEqualTo(RequiredMarks.NONE);
  }

  private static ChainMarks createMarks(HighWaterMark mark) {
    return ChainMarks.fromList(List.of(mark));
  }
}
