package dev.marisol.testbed.hosts;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses the hosts with which this one exchanges heartbeats. Each host calls one of a lower {@link
 * HostList#getRank rank}, its <i>parent</i>. So the hosts that can reach each other form a tree,
 * whichever of them fail, and its root is the one with the lowest rank. No agreement on the tree is
 * needed, since heartbeats only relay states.
 */
final class RunnerTree {
  /** The children of a host while none has failed. Two levels then hold 73 hosts. */
  static final int FAN_OUT = 8;

  /** A parent without a reply for this long is replaced, and a child without a call is dropped. */
  private static final long LINK_TIMEOUT_NANOS = 350_000_000L;

  private final HostList hosts;
  private final int localRank;

  /** Every host of a lower rank, with the most preferred parent first. */
  private final List<Integer> candidates;

  private final Map<Integer, Long> replyNanosByHost = new HashMap<>();
  private final Map<Integer, Long> callNanosByChild = new HashMap<>();

  private int searchCount = 1;

  RunnerTree(HostList hosts) {
    this.hosts = hosts;
    localRank = hosts.getRank(hosts.localIndex());
    int parentRank = (localRank - 1) / FAN_OUT;
    candidates =
        IntStream.range(0, localRank)
            .map(offset -> hosts.getHostOfRank(Math.floorMod(parentRank - offset, localRank)))
            .boxed()
            .toList();
  }

  void recordReply(int host, long nowNanos) {
    replyNanosByHost.put(host, nowNanos);
  }

  void recordCall(int host, long nowNanos) {
    if (hosts.getRank(host) > localRank) {
      callNanosByChild.put(host, nowNanos);
    }
  }

  Optional<Integer> findParent(long nowNanos) {
    return candidates.stream()
        .filter(host -> isRecent(replyNanosByHost, host, nowNanos))
        .findFirst();
  }

  /**
   * Returns the parent, and the better candidates for which {@code isAlive} holds. While no
   * candidate replies, each call returns twice as many of them.
   */
  List<Integer> selectHostsToCall(long nowNanos, IntPredicate isAlive) {
    Optional<Integer> parent = findParent(nowNanos);
    if (parent.isEmpty()) {
      searchCount = Math.min(2 * searchCount, candidates.size());
      return candidates.subList(0, searchCount);
    }
    searchCount = 1;
    List<Integer> called = new ArrayList<>(candidates.subList(0, candidates.indexOf(parent.get())));
    called.removeIf(host -> !isAlive.test(host));
    called.add(parent.get());
    return called;
  }

  /** Returns the parent and the children. */
  List<Integer> listNeighbors(long nowNanos) {
    return Stream.concat(
            findParent(nowNanos).stream(),
            callNanosByChild.keySet().stream()
                .filter(host -> isRecent(callNanosByChild, host, nowNanos)))
        .toList();
  }

  private static boolean isRecent(Map<Integer, Long> nanosByHost, int host, long nowNanos) {
    Long timeNanos = nanosByHost.get(host);
    return timeNanos != null && nowNanos - timeNanos <= LINK_TIMEOUT_NANOS;
  }
}
