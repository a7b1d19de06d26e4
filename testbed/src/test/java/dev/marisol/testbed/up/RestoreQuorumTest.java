package dev.marisol.testbed.up;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;

/** The local host is host 0. */
class RestoreQuorumTest {
  @Test
  void hostGivesUpItsMarksOnlyForMostHosts() {
    assertThat(new RestoreQuorum(Set.of(1, 2), 3).overridesMarks()).isTrue();
    assertThat(new RestoreQuorum(Set.of(1, 2), 4).overridesMarks()).isFalse();
  }

  @Test
  void newHostNeedsMostOtherHosts() {
    assertThat(new RestoreQuorum(Set.of(1, 3, 4), 5).admitsNewHost()).isTrue();
    assertThat(new RestoreQuorum(Set.of(1, 2), 4).admitsNewHost()).isTrue();
    assertThat(new RestoreQuorum(Set.of(1, 2), 5).admitsNewHost()).isFalse();
    assertThat(new RestoreQuorum(Set.of(1), 3).admitsNewHost()).isFalse();
  }
}
