package dev.marisol.testbed.hosts;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.testing.Seeds;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RunnerTreeTest {
  private static final long TICK_NANOS = 100_000_000L;

  /** The timeout of a link, and then eight doublings of the search. */
  private static final int SETTLING_TICK_COUNT = 13;

  private List<RunnerTree> trees;
  private long nowNanos;

  static LongStream listSeeds() {
    return Seeds.streamSeeds(20);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void spansEachSideOfAPartitionAndIsBalancedAgainAfterIt(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int hostCount = random.nextInt(2, HostList.MAX_HOST_COUNT + 1);
    List<String> names = IntStream.range(0, hostCount).mapToObj(host -> "h" + host).toList();
    HostList hosts = HostList.parseEntries(names, 0, 1, 10_000, "::", "0123456789abcdef");
    trees =
        IntStream.range(0, hostCount)
            .mapToObj(host -> new RunnerTree(hosts.withLocalIndex(host)))
            .toList();
    int[] sides = random.ints(hostCount, 0, random.nextInt(2, 6)).toArray();
    sendHeartbeats((caller, callee) -> true);

    sendHeartbeats((caller, callee) -> sides[caller] == sides[callee]);

    for (int host = 0; host < hostCount; host++) {
      int side = sides[host];
      assertThat(findRoot(host))
          .isEqualTo(
              IntStream.range(0, hostCount)
                  .filter(other -> sides[other] == side)
                  .min()
                  .orElseThrow());
    }

    sendHeartbeats((caller, callee) -> true);

    for (int host = 0; host < hostCount; host++) {
      assertThat(findRoot(host)).isZero();
      assertThat(trees.get(host).listNeighbors(nowNanos))
          .hasSizeLessThanOrEqualTo(RunnerTree.FAN_OUT + 1);
    }
  }

  private void sendHeartbeats(BiPredicate<Integer, Integer> canReach) {
    for (int tick = 0; tick < SETTLING_TICK_COUNT; tick++) {
      nowNanos += TICK_NANOS;
      for (int index = 0; index < trees.size(); index++) {
        int caller = index;
        for (int callee :
            trees.get(caller).selectHostsToCall(nowNanos, host -> canReach.test(caller, host))) {
          if (canReach.test(caller, callee)) {
            trees.get(callee).recordCall(caller, nowNanos);
            trees.get(caller).recordReply(callee, nowNanos);
          }
        }
      }
    }
  }

  private int findRoot(int host) {
    return trees.get(host).findParent(nowNanos).map(this::findRoot).orElse(host);
  }
}
