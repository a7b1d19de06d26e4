package dev.marisol.controls.spring.client;

import dev.marisol.controls.Scheduler;
import dev.marisol.controls.client.Call;
import dev.marisol.controls.client.CallFilter;
import dev.marisol.controls.client.Client;
import dev.marisol.controls.client.ClientStack;
import dev.marisol.controls.client.LoadBalancer;
import dev.marisol.controls.client.Outcome;
import dev.marisol.controls.client.ReplyListener;
import dev.marisol.controls.client.RetryFilter;
import dev.marisol.controls.client.RetryPolicy;
import dev.marisol.controls.retry.RetryBudget;
import dev.marisol.controls.retry.RetryExecutor;
import dev.marisol.controls.routing.EndpointSelector;
import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Builds the client stack of each HTTP call. Thread-safe. */
final class HttpStacks {
  private static final Duration MIN_HEDGE_DELAY = Duration.ofMillis(50);

  private static final RetryPolicy<HttpCall> POLICY =
      new RetryPolicy<>() {
        @Override
        public boolean isRepeatable(HttpCall call) {
          return call.isReadOnly() || call.hasIdempotencyKey();
        }

        @Override
        public boolean hasTimeLeft(Call<HttpCall> call, long delayNanos) {
          return !call.request().hasEnded() && RetryPolicy.super.hasTimeLeft(call, delayNanos);
        }
      };

  private final HttpClient client;
  private final AtomicBoolean hasSeenHttp2 = new AtomicBoolean();
  private final List<OriginClient> replicas;
  private final @Nullable Client<HttpCall, HttpReply> balancer;
  private final CallFilter<HttpCall, HttpReply> retries;
  private final CallFilter<HttpCall, HttpReply> hedgedRetries;

  HttpStacks(HttpClient client, RetryBudget budget, List<URI> origins) {
    this.client = client;
    replicas =
        origins.stream().map(origin -> new OriginClient(client, origin, hasSeenHttp2)).toList();
    balancer = replicas.size() < 2 ? null : createBalancer(replicas);
    retries = createRetries(RetryExecutor.builder(budget, Scheduler.SYSTEM));
    hedgedRetries =
        createRetries(RetryExecutor.builder(budget, Scheduler.SYSTEM).hedgeAfter(MIN_HEDGE_DELAY));
  }

  Client<HttpCall, HttpReply> createClient(HttpCall call) {
    URI uri = call.getRequest().uri();
    ClientStack<HttpCall, HttpReply> stack = new ClientStack<>();
    // A server may answer 409 to the hedge of a write whose Idempotency-Key is in progress.
    return balancer != null && replicas.stream().anyMatch(replica -> replica.servesUri(uri))
        ? stack.add(call.isReadOnly() ? hedgedRetries : retries).build(balancer)
        : stack.add(retries).build(new OriginClient(client, uri, hasSeenHttp2));
  }

  private static CallFilter<HttpCall, HttpReply> createRetries(RetryExecutor.Builder executor) {
    return new RetryFilter<>(executor.build(), HttpReply.PROTOCOL, POLICY);
  }

  private static Client<HttpCall, HttpReply> createBalancer(List<OriginClient> replicas) {
    List<EndpointSelector.Candidate> candidates =
        replicas.stream().<EndpointSelector.Candidate>map(replica -> replica::getHealth).toList();
    EndpointSelector selector =
        new EndpointSelector(candidates, EndpointSelector.Balancing.AFFINITY);
    return new ClientStack<HttpCall, HttpReply>()
        .add(new ReconnectFilter(replicas.size() - 1))
        .build(
            new LoadBalancer<>(
                replicas,
                selector,
                new RandomAffinity(replicas.size()),
                HttpReply.PROTOCOL,
                Scheduler.SYSTEM));
  }

  private record RandomAffinity(int replicaCount) implements LoadBalancer.Affinity<HttpCall> {
    @Override
    public int getHomeIndex(HttpCall request) {
      return ThreadLocalRandom.current().nextInt(replicaCount);
    }

    @Override
    public int getSubstituteHash(HttpCall request) {
      return ThreadLocalRandom.current().nextInt();
    }
  }

  /** A replica that takes no connection has had no work, so the next one costs no credit. */
  private record ReconnectFilter(int remainingCount) implements CallFilter<HttpCall, HttpReply> {
    @Override
    public void filterCall(
        Call<HttpCall> call, ReplyListener<HttpReply> listener, Client<HttpCall, HttpReply> next) {
      next.sendCall(
          call,
          listener.interceptReply(
              reply -> {
                if (reply.outcome() == Outcome.NOT_FORWARDED && remainingCount > 0) {
                  new ReconnectFilter(remainingCount - 1).filterCall(call, listener, next);
                } else {
                  listener.onReply(reply);
                }
              }));
    }
  }
}
