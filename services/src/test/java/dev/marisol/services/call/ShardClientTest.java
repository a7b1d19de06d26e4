package dev.marisol.services.call;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.QueueDelayLimit;
import dev.marisol.controls.routing.Health;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.runtime.rpc.RpcServer;
import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.protocol.StoreMessage.LeaderStatus;
import dev.marisol.services.protocol.StoreMessage.ReadLeader;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import dev.marisol.services.tier.Metrics;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a caller does while the leader, replica 0, answers it but cannot confirm a read. */
class ShardClientTest {
  private static final Topology TOPOLOGY = new Topology(1, 1, 1, 1, 3);

  private final SimulatedWorld world = new SimulatedWorld(1, TOPOLOGY.countNodes());
  private final Environment caller = world.getNode(1).start();
  private final ShardClient client =
      ShardClient.createAll(
              TOPOLOGY,
              Tier.BOOKING,
              new EndpointFactory(
                  caller,
                  QueueDelayLimit.DEFAULT,
                  new Metrics(),
                  new FailoverTimes(SECONDS.toNanos(1)),
                  new RecentReplies(caller.loop(), TOPOLOGY.countNodes())))
          .get(0);
  private final List<Message> replies = new ArrayList<>();
  private boolean areFollowersSilent;
  private boolean hasPendingRound;
  private long roundStartNanos;

  @BeforeEach
  void startRound() {
    for (int index = 0; index < TOPOLOGY.replicas(); index++) {
      int replica = index;
      Environment store = world.getNode(TOPOLOGY.getStoreIndex(0, replica)).start();
      new RpcServer(
              store.loop(),
              (request, context, responder) -> handleRequest(replica, request, responder),
              () -> 0)
          .listen(store.transport());
    }
    client.keepAlive();
    world.runFor(SECONDS.toNanos(2));
    hasPendingRound = true;
    roundStartNanos = caller.loop().nanoTime();
    client.call(new ReadAvailability(0), RequestContext.DEFAULT, replies::add);
  }

  @Test
  void refusesCallsAfterTheHoldTimeIfNoFollowerAnswers() {
    areFollowersSilent = true;

    world.runFor(MILLISECONDS.toNanos(650));
    assertThat(replies).isEmpty();

    world.runFor(MILLISECONDS.toNanos(150));
    assertThat(replies).singleElement().isInstanceOf(Refusal.class);
    assertThat(client.getHealth()).isEqualTo(Health.DOWN);

    hasPendingRound = false;
    world.runFor(MILLISECONDS.toNanos(300));
    assertThat(client.getHealth()).isEqualTo(Health.HEALTHY);
  }

  @Test
  void keepsWaitingIfTheFollowersAnswer() {
    world.runFor(MILLISECONDS.toNanos(950));

    assertThat(replies).isEmpty();
    assertThat(client.getHealth()).isEqualTo(Health.HEALTHY);
  }

  private void handleRequest(int replica, Message request, Responder responder) {
    if (request instanceof ReadAvailability || (replica > 0 && areFollowersSilent)) {
      return;
    }
    long roundNanos = hasPendingRound ? caller.loop().nanoTime() - roundStartNanos : 0;
    responder.reply(request instanceof ReadLeader ? new LeaderStatus(0, 1, roundNanos) : request);
  }
}
