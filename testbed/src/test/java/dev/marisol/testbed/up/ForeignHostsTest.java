package dev.marisol.testbed.up;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.testbed.up.ReportFilter.Foreign;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ForeignHostsTest {
  private static final Foreign OTHER_CHAIN = new Foreign(0, false);
  private static final Foreign LATER_RESTORE = new Foreign(0, true);
  private static final Set<Integer> REPLICA_HOSTS = Set.of(1, 2);

  private final ForeignHosts hosts = new ForeignHosts(0);

  @Test
  void hostOfTheMajorityWaitsAlthoughTheForeignOneRepliesFirst() {
    hosts.addHost(2, OTHER_CHAIN, false);

    assertThat(hosts.findRefusal(Set.of(), REPLICA_HOSTS)).isEmpty();
    assertThat(hosts.findRefusal(Set.of(1), REPLICA_HOSTS)).isEmpty();
  }

  @Test
  void hostOfTheMinorityExits() {
    hosts.addHost(1, OTHER_CHAIN, false);
    hosts.addHost(2, OTHER_CHAIN, false);

    assertThat(hosts.findRefusal(Set.of(), REPLICA_HOSTS).orElseThrow())
        .contains("different chains");
  }

  @Test
  void hostExitsAtOnceIfTheOtherChainServes() {
    hosts.addHost(2, OTHER_CHAIN, true);
    assertThat(hosts.findRefusal(Set.of(), REPLICA_HOSTS)).isPresent();

    hosts.removeHost(2);
    assertThat(hosts.findRefusal(Set.of(2), REPLICA_HOSTS)).isEmpty();
  }

  @Test
  void hostGivesWayToARestoreOnlyIfMostHostsHaveIt() {
    hosts.addHost(2, LATER_RESTORE, false);
    assertThat(hosts.isOutnumberedByRestore(Set.of(1), REPLICA_HOSTS)).isFalse();
    assertThat(hosts.isOutnumberedByRestore(Set.of(), Set.of(2))).isFalse();
    assertThat(hosts.findRefusal(Set.of(), Set.of(2))).isPresent();

    hosts.addHost(1, LATER_RESTORE, false);
    assertThat(hosts.isOutnumberedByRestore(Set.of(), REPLICA_HOSTS)).isTrue();
    assertThat(hosts.findRefusal(Set.of(), REPLICA_HOSTS)).isEmpty();
  }
}
