package dev.marisol.examples.snippets;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.Scheduler;
import dev.marisol.controls.client.Call;
import dev.marisol.controls.client.Client;
import dev.marisol.controls.client.ClientStack;
import dev.marisol.controls.client.DeadlineFilter;
import dev.marisol.controls.client.LoadBalancer;
import dev.marisol.controls.client.Outcome;
import dev.marisol.controls.client.Protocol;
import dev.marisol.controls.client.RetryFilter;
import dev.marisol.controls.retry.RetryBudget;
import dev.marisol.controls.retry.RetryExecutor;
import dev.marisol.controls.routing.EndpointSelector;
import dev.marisol.controls.routing.EndpointSelector.Balancing;
import dev.marisol.controls.routing.Health;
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
    List<EndpointSelector.Candidate> candidates = List.of(() -> Health.DOWN, () -> Health.HEALTHY);
    List<Client<String, Outcome>> replicas =
        List.of(
            (call, listener) -> listener.onReply(Outcome.FAILED),
            (call, listener) -> listener.onReply(Outcome.ANSWERED));
    RetryExecutor retries = RetryExecutor.builder(new RetryBudget(0), Scheduler.SYSTEM).build();
    Protocol<Outcome> protocol = new OutcomeProtocol();
    LoadBalancer.Affinity<String> affinity = new FirstReplicaAffinity();
    CompletableFuture<Outcome> reply = new CompletableFuture<>();

    EndpointSelector selector = new EndpointSelector(candidates, Balancing.AFFINITY);
    Client<String, Outcome> client =
        new ClientStack<String, Outcome>()
            .add(new RetryFilter<>(retries, protocol))
            .add(new DeadlineFilter<>(Duration.ofSeconds(1)))
            .build(new LoadBalancer<>(replicas, selector, affinity, protocol, Scheduler.SYSTEM));
    client.sendCall(new Call<>("fare-12", RequestContext.getCurrent()), reply::complete);

    assertThat(reply.join()).isEqualTo(Outcome.ANSWERED);
  }

  private static final class OutcomeProtocol implements Protocol<Outcome> {
    @Override
    public Outcome classifyReply(Outcome reply) {
      return reply;
    }

    @Override
    public Outcome createRefusal(Outcome outcome) {
      return outcome;
    }
  }

  private static final class FirstReplicaAffinity implements LoadBalancer.Affinity<String> {
    @Override
    public int getHomeIndex(String key) {
      return 0;
    }

    @Override
    public int getSubstituteHash(String key) {
      return key.hashCode();
    }
  }

  private CompletableFuture<String> fetchFare(RequestContext context) {
    return context.isRetry()
        ? CompletableFuture.completedFuture("12.50")
        : CompletableFuture.failedFuture(new IOException());
  }
}
