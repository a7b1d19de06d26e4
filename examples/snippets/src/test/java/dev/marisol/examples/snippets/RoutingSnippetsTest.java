package dev.marisol.examples.snippets;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.NanoClock;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.Scheduler;
import dev.marisol.controls.retry.RetryBudget;
import dev.marisol.controls.retry.RetryExecutor;
import dev.marisol.controls.routing.EndpointSelector;
import dev.marisol.controls.routing.EndpointSelector.Balancing;
import dev.marisol.controls.routing.Health;
import dev.marisol.controls.routing.Route;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Runs the code of docs/library-routing.md. */
class RoutingSnippetsTest {
  @Test
  void retriesFailedCall() {
    RetryBudget budget = new RetryBudget(0.05);
    RetryExecutor retries =
        RetryExecutor.builder(budget, Scheduler.SYSTEM).hedgeAfter(Duration.ofMillis(50)).build();
    IntStream.range(0, 40).forEach(count -> budget.recordRequest());

    CompletableFuture<String> fare =
        retries.execute(
            RequestContext.getCurrent(), this::fetchFare, IOException.class::isInstance);

    assertThat(fare.join()).isEqualTo("12.50");
  }

  @Test
  void avoidsReplicaThatIsDown() {
    List<EndpointSelector.Candidate> replicas = List.of(() -> Health.DOWN, () -> Health.HEALTHY);
    RequestContext context = RequestContext.DEFAULT;
    int homeIndex = 0;
    int keyHash = 42;

    EndpointSelector selector = new EndpointSelector(replicas, Balancing.AFFINITY);
    Route route = new Route();
    int index = selector.selectEndpoint(homeIndex, keyHash, context, route);

    assertThat(index).isEqualTo(1);
  }

  private CompletableFuture<String> fetchFare(RequestContext context) {
    return context.isRetry()
        ? CompletableFuture.completedFuture("12.50")
        : CompletableFuture.failedFuture(new IOException());
  }
}
