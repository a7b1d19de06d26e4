package dev.marisol.controls.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.ManualClock;
import dev.marisol.controls.RequestContext;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EndpointSelectorTest {
  private static final class FakeEndpoint implements EndpointSelector.Candidate {
    Health health = Health.HEALTHY;
    boolean isFull;

    @Override
    public Health getHealth() {
      return health;
    }

    @Override
    public boolean hasBacklog() {
      return isFull;
    }

    @Override
    public boolean hasHeadroom(RequestContext context) {
      return !isFull;
    }
  }

  private final List<FakeEndpoint> endpoints =
      Stream.generate(FakeEndpoint::new).limit(10).toList();
  private final ManualClock clock = new ManualClock();
  private final OutlierDetector outliers = new OutlierDetector(10, Duration.ZERO, clock);
  private final EndpointSelector selector =
      new EndpointSelector(endpoints, EndpointSelector.Balancing.AFFINITY, outliers);

  @Test
  void spreadsFailedEndpointsKeysOverItsCellAndThenBeyond() {
    assertThat(selectForEachHash()).containsExactly(3);
    endpoints.get(3).health = Health.SUSPECT;
    assertThat(selectForEachHash()).containsExactly(0, 1, 2, 4, 5, 6, 7);
    endpoints.subList(0, 8).forEach(endpoint -> endpoint.health = Health.DOWN);
    assertThat(selectForEachHash()).containsExactly(8, 9);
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
  void avoidsEndpointWhoseCallsOthersAnswerUnlessTheyAreFull() {
    for (int hash = 0; hash < 20; hash++) {
      clock.advance(Duration.ofMillis(10));
      Route route = new Route();
      selectEndpoint(hash, route);
      selector.recordAnswer(selectEndpoint(hash, route), route);
    }
    assertThat(selectForEachHash()).doesNotContain(3);

    endpoints.forEach(endpoint -> endpoint.isFull = true);
    endpoints.get(3).isFull = false;
    assertThat(selectForEachHash()).containsExactly(3);
  }

  @Test
  void keepsEndpointWhoseShedsOthersAnswer() {
    for (int hash = 0; hash < 20; hash++) {
      clock.advance(Duration.ofMillis(10));
      Route route = new Route();
      selectEndpoint(hash, route);
      route.recordShed();
      selector.recordAnswer(selectEndpoint(hash, route), route);
    }

    assertThat(selectForEachHash()).containsExactly(3);
  }

  private int selectEndpoint(int hash, Route route) {
    return selector.selectEndpoint(3, hash, RequestContext.DEFAULT, route);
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
