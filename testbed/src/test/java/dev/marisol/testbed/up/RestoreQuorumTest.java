package dev.marisol.testbed.up;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;

/** The local host is host 0. */
class RestoreQuorumTest {
  private static final Set<Integer> ALL_HOSTS = Set.of(0, 1, 2, 3, 4);

  @Test
  void hostGivesUpItsMarksOnlyForMostHosts() {
    assertThat(new RestoreQuorum(Set.of(1, 2), Set.of(0, 1, 2), 3).overridesMarks()).isTrue();
    assertThat(new RestoreQuorum(Set.of(1, 2), Set.of(0, 1, 2), 4).overridesMarks()).isFalse();
  }

  @Test
  void newHostNeedsMostOtherHostsOrAllActiveOnes() {
    assertThat(admitsNewHost(Set.of(1, 3, 4), ALL_HOSTS, Set.of(2))).isTrue();
    assertThat(admitsNewHost(Set.of(1, 2), Set.of(0, 1, 2), Set.of(1, 2))).isTrue();
    assertThat(admitsNewHost(Set.of(1, 2), ALL_HOSTS, Set.of(1, 2))).isFalse();
  }

  @Test
  void activeHostsDoNotSufficeBesideAnotherHistoryOrAlone() {
    assertThat(admitsNewHost(Set.of(1, 2), Set.of(0, 1, 2), Set.of(1, 2, 3))).isFalse();
    assertThat(admitsNewHost(Set.of(1), Set.of(0, 1), Set.of(1))).isFalse();
  }

  private static boolean admitsNewHost(
      Set<Integer> hosts, Set<Integer> activeHosts, Set<Integer> foreignHosts) {
    return new RestoreQuorum(hosts, activeHosts, 5).admitsNewHost(0, foreignHosts);
  }
}
