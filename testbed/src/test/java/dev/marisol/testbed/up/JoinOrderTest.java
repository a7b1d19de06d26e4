package dev.marisol.testbed.up;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.testbed.hosts.HostList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class JoinOrderTest {
  private static final int HOST_COUNT = 3;

  /** A machine that joins as host 3. */
  private static final class Candidate {
    final List<String> entries;
    final JoinOrder order;
    final Set<Integer> replyingHosts = new HashSet<>();
    boolean isRefused;

    Candidate(String name) {
      entries = List.of(name);
      HostList hosts =
          HostList.parseEntries(List.of("a", "b", "c", name), HOST_COUNT, 1, 10000, name, "key");
      order = new JoinOrder(hosts.withOriginalCount(HOST_COUNT), /* startNanos= */ 0);
    }
  }

  /** A host adopts the first entry that it hears of, from a candidate or from another host. */
  @Property(seed = "1", tries = 200)
  void oneOfTwoSimultaneousCandidatesJoinsEveryHost(
      @ForAll long seed, @ForAll boolean isFirstHostDown) {
    SplittableRandom random = new SplittableRandom(seed);
    int firstHost = isFirstHostDown ? 1 : 0;
    List<List<String>> entriesByHost = new ArrayList<>(Collections.nCopies(HOST_COUNT, List.of()));
    List<Candidate> candidates = List.of(new Candidate("d"), new Candidate("e"));

    for (long step = 0; step < 1000; step++) {
      int host = random.nextInt(firstHost, HOST_COUNT);
      Candidate candidate = candidates.get(random.nextInt(candidates.size()));
      if (random.nextBoolean()) {
        adoptEntries(entriesByHost, host, entriesByHost.get(random.nextInt(firstHost, HOST_COUNT)));
      } else if (!candidate.isRefused) {
        long nowNanos = MILLISECONDS.toNanos(10 * step);
        adoptEntries(
            entriesByHost,
            host,
            candidate.order.selectEntries(
                candidate.entries, host, candidate.replyingHosts::contains, nowNanos));
        receiveReport(candidate, host, entriesByHost.get(host));
      }
    }

    List<Candidate> joined = candidates.stream().filter(each -> each.order.hasJoined()).toList();
    assertThat(joined).hasSize(1);
    assertThat(candidates)
        .filteredOn(each -> each.isRefused)
        .hasSize(1)
        .doesNotContainAnyElementsOf(joined);
    assertThat(entriesByHost.subList(firstHost, HOST_COUNT)).containsOnly(joined.get(0).entries);
  }

  private static void adoptEntries(
      List<List<String>> entriesByHost, int host, List<String> entries) {
    if (entriesByHost.get(host).isEmpty()) {
      entriesByHost.set(host, entries);
    }
  }

  private static void receiveReport(Candidate candidate, int host, List<String> entries) {
    if (entries.isEmpty() || entries.equals(candidate.entries)) {
      candidate.replyingHosts.add(host);
      candidate.order.recordReport(entries);
    } else {
      candidate.isRefused = true;
    }
  }
}
