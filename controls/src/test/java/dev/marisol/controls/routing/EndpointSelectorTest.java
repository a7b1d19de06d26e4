package dev.marisol.controls.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.controls.ManualClock;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EndpointSelectorTest {
  private static final class FakeEndpoint implements EndpointSelector.Candidate {
    Health health = Health.HEALTHY;
    long backlogNanos;

    @Override
    public Health getHealth() {
      return health;
    }

    @Override
    public long getBacklogNanos() {
      return backlogNanos;
    }
  }

  private final List<FakeEndpoint> endpoints =
      Stream.generate(FakeEndpoint::new).limit(10).toList();
  private final ManualClock clock = new ManualClock();
  private final EndpointSelector selector =
      new EndpointSelector(
          endpoints,
          EndpointSelector.Balancing.AFFINITY,
          Duration.ofMillis(50),
          clock,
          new SplittableRandom(1));

  @Test
  void spreadsFailedEndpointsKeysOverItsCellAndThenBeyond() {
    assertThat(selectForEachHash()).containsExactly(3);
    endpoints.get(3).health = Health.SUSPECT;
    assertThat(selectForEachHash()).containsExactly(0, 1, 2, 4, 5, 6, 7);
    endpoints.subList(0, 8).forEach(endpoint -> endpoint.health = Health.DOWN);
    assertThat(selectForEachHash()).containsExactly(8, 9);
  }

  @Test
  void leavesAPartitionOnlyIfNoneOfItsEndpointsIsHealthy() {
    selector.setPartitions(List.of(0, 2, 6));
    endpoints.get(3).health = Health.SUSPECT;
    assertThat(selectForEachHash()).containsExactly(2, 4, 5);
    endpoints.subList(2, 6).forEach(endpoint -> endpoint.health = Health.DOWN);
    assertThat(selectForEachHash()).containsExactly(0, 1, 6, 7, 8, 9);
  }

  @Test
  void roundRobinStaysInThePartitionOfTheHome() {
    EndpointSelector roundRobin =
        new EndpointSelector(endpoints, EndpointSelector.Balancing.ROUND_ROBIN);
    roundRobin.setPartitions(List.of(0, 2, 6));

    assertThat(roundRobin.usesHome()).isTrue();
    assertThat(IntStream.range(0, 4).map(call -> roundRobin.selectEndpoint(3, 0, new Route())))
        .containsExactlyInAnyOrder(2, 3, 4, 5);
  }

  @Test
  void rejectsPartitionsThatDoNotAscendFromZeroWithinTheEndpoints() {
    for (List<Integer> firstIndexes :
        List.of(List.<Integer>of(), List.of(1), List.of(0, 5, 5), List.of(0, 10), List.of(0, 11))) {
      assertThatThrownBy(() -> selector.setPartitions(firstIndexes))
          .hasMessageContaining("firstIndexes must ascend from 0 and be below 10");
    }
  }

  @Test
  void roundRobinLoadsEveryEndpointEqually() {
    for (int endpointCount = 1; endpointCount <= 33; endpointCount++) {
      EndpointSelector roundRobin =
          new EndpointSelector(
              Stream.generate(FakeEndpoint::new).limit(endpointCount).toList(),
              EndpointSelector.Balancing.ROUND_ROBIN);
      SplittableRandom random = new SplittableRandom(endpointCount);
      int[] callCounts = new int[endpointCount];
      for (int call = 0; call < 5_000 * endpointCount; call++) {
        callCounts[roundRobin.selectEndpoint(random.nextInt(endpointCount), 0, new Route())]++;
      }

      assertThat(IntStream.of(callCounts))
          .as("%d endpoints", endpointCount)
          .allSatisfy(callCount -> assertThat(callCount).isBetween(4_700, 5_300));
    }
  }

  @Test
  void usesSuspectEndpointsButNotThoseThatAreDown() {
    endpoints.forEach(endpoint -> endpoint.health = Health.SUSPECT);
    assertThat(selectForEachHash()).containsExactly(3);
    endpoints.forEach(endpoint -> endpoint.health = Health.DOWN);
    assertThat(selectForEachHash()).containsExactly(EndpointSelector.NO_ENDPOINT);
  }

  @Test
  void triesEachEndpointOfTheCellOnce() {
    Route route = new Route();

    assertThat(IntStream.range(0, 8).map(attempt -> selectEndpoint(5, route)))
        .startsWith(3)
        .doesNotHaveDuplicates();
  }

  @Test
  void avoidsFailingEndpointUnlessTheOthersAreFull() {
    IntStream.range(0, 20).forEach(count -> selector.recordFailure(3));
    assertThat(selectForEachHash()).doesNotContain(3);

    endpoints.forEach(endpoint -> endpoint.backlogNanos = Duration.ofSeconds(1).toNanos());
    endpoints.get(3).backlogNanos = 0;
    assertThat(selectForEachHash()).containsExactly(3);
  }

  @Test
  void returnsToEndpointWhoseFailuresAreOld() {
    IntStream.range(0, 20).forEach(count -> selector.recordFailure(3));
    clock.advance(Duration.ofSeconds(10));
    assertThat(selectForEachHash()).containsExactly(3);
  }

  @Test
  void movesCallsInProportionToTheDifferenceInBacklog() {
    assertThat(countMovedCalls(5)).isZero();
    assertThat(countMovedCalls(20)).isBetween(150L, 250L);
    assertThat(countMovedCalls(35)).isBetween(450L, 550L);
    assertThat(countMovedCalls(70)).isEqualTo(1000);

    endpoints.forEach(endpoint -> endpoint.backlogNanos = Duration.ofMillis(65).toNanos());
    assertThat(countMovedCalls(70)).isZero();
  }

  private long countMovedCalls(long homeBacklogMillis) {
    endpoints.get(3).backlogNanos = Duration.ofMillis(homeBacklogMillis).toNanos();
    return IntStream.range(0, 1000).filter(hash -> selectEndpoint(hash, new Route()) != 3).count();
  }

  private int selectEndpoint(int hash, Route route) {
    return selector.selectEndpoint(3, hash, route);
  }

  private List<Integer> selectForEachHash() {
    return IntStream.range(-20, 20)
        .map(hash -> selectEndpoint(hash, new Route()))
        .distinct()
        .sorted()
        .boxed()
        .toList();
  }
}
