package dev.marisol.services.call;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.QueueDelayLimit;
import dev.marisol.controls.retry.Backoff;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.RpcServer;
import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.protocol.StoreMessage.LeaderStatus;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import dev.marisol.services.tier.AdmissionPolicy;
import dev.marisol.services.tier.ConcurrencyPool;
import dev.marisol.services.tier.DeadlinePolicy;
import dev.marisol.services.tier.Metrics;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which incoming requests earn a node's retries. */
class RetryCreditTest {
  private static final Message READ = new ReadAvailability(0);
  private static final Topology TOPOLOGY = new Topology(1, 1, 1, 1, 1);
  private static final int STORE_INDEX = 3;

  private final SimulatedWorld world = new SimulatedWorld(1, 4);
  private final Environment environment = world.getNode(1).start();
  private final EndpointFactory endpoints =
      new EndpointFactory(
          environment,
          QueueDelayLimit.DEFAULT,
          new Metrics(),
          null,
          new RecentReplies(environment.loop(), TOPOLOGY.countNodes()));
  private int attemptCount;

  @ParameterizedTest
  @CsvSource({"false, 4", "true, 1"})
  void gatewayEarnsNoCreditFromRetries(boolean isRetry, int expectedAttemptCount) {
    receiveRequests(Tier.GATEWAY, isRetry, Refusal.UNAVAILABLE)
        .stackBookingTier(
            (call, listener) -> {
              attemptCount++;
              environment.loop().execute(() -> listener.onReply(Refusal.UNAVAILABLE));
            },
            (call, reply, responder) -> responder.reply(reply))
        .handle(READ, RequestContext.DEFAULT, reply -> {});
    world.runFor(MILLISECONDS.toNanos(100));

    assertThat(attemptCount).isEqualTo(expectedAttemptCount);
  }

  /** Of 50 retries at one instant, a node with credit sends the eight that it may borrow. */
  @ParameterizedTest
  @CsvSource({"false, UNAVAILABLE, 11", "true, UNAVAILABLE, 0", "false, NOT_FORWARDED, 0"})
  void bookingNodeEarnsStoreAttemptsOnlyFromOriginalsThatItForwards(
      boolean isRetry, Refusal reply, int expectedAttemptCount) {
    Environment store = world.getNode(STORE_INDEX).start();
    new RpcServer(
            store.loop(),
            (request, context, responder) -> {
              if (request.equals(READ)) {
                attemptCount++;
              } else {
                responder.reply(new LeaderStatus(0, 1, 0));
              }
            },
            () -> 0)
        .listen(store.transport());
    ShardClient client = ShardClient.createAll(TOPOLOGY, Tier.BOOKING, endpoints).get(0);
    client.searchLeader();
    Destination shard =
        receiveRequests(Tier.BOOKING, isRetry, reply)
            .wrapShard(client, AdmissionPolicy.UNLIMITED, /* isRetried= */ false);
    world.runFor(MILLISECONDS.toNanos(50));
    for (int count = 0; count < 50; count++) {
      shard.call(READ, RequestContext.DEFAULT.asRetry(), received -> {});
    }
    world.runFor(MILLISECONDS.toNanos(50));

    assertThat(attemptCount).isEqualTo(expectedAttemptCount);
  }

  private CallStacks receiveRequests(Tier tier, boolean isRetry, Refusal reply) {
    CallStacks stacks =
        new CallStacks(
            tier,
            new ChainSettings.Calls(SECONDS.toNanos(1), 3, Backoff.NONE),
            endpoints,
            /* hasBudget= */ true,
            DeadlinePolicy.END_TO_END,
            ConcurrencyPool.createUnbounded());
    for (int count = 0; count < 100; count++) {
      stacks
          .wrapHandler((request, context, responder) -> responder.reply(reply))
          .handle(
              READ,
              isRetry ? RequestContext.DEFAULT.asRetry() : RequestContext.DEFAULT,
              received -> {});
    }
    return stacks;
  }
}
