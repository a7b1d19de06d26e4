package dev.marisol.testbed.up;

import dev.marisol.testbed.up.HostMessage.Report;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Which hosts of a chain that is up this host can hear. Confined to the event loop.
 *
 * @param hostCounter returns the number of hosts, including those that have joined
 * @param retirement tests whether an operator has retired a host
 */
record HostQuorum(
    int localHost, IntSupplier hostCounter, IntPredicate retirement, OtherHosts otherHosts) {
  int countHosts() {
    return hostCounter.getAsInt();
  }

  boolean isRetired(int host) {
    return retirement.test(host);
  }

  /** Returns this host, and the others that reply. */
  List<Integer> listReplyingHosts() {
    return Stream.concat(
            Stream.of(localHost), otherHosts.listRecentReports().stream().map(Report::host))
        .toList();
  }

  /**
   * Returns whether most hosts reply. A host that is cut off cannot tell that from the loss of the
   * others. Retired hosts do not count, since they may be stopped for good.
   */
  boolean hasMajority() {
    long activeCount = IntStream.range(0, countHosts()).filter(retirement.negate()).count();
    return 2 * listReplyingHosts().stream().filter(host -> !isRetired(host)).count() > activeCount;
  }
}
