package dev.marisol.runtime.rpc;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.simulated.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RpcClientTest {
  private static final long SECOND = SECONDS.toNanos(1);

  private record Echo(int value) implements Message {}

  private final SimulatedWorld world = new SimulatedWorld(1, 2);
  private final Environment environment = world.getNode(0).start();
  private final RpcClient client = new RpcClient(environment, 1);
  private final List<Object> outcomes = new ArrayList<>();
  private final List<Long> remainingNanos = new ArrayList<>();

  @Test
  void countsTimeInSocketBuffersAgainstTheDeadline() {
    startServer();
    sendCall(1, SECOND);
    world.runFor(SECOND);
    world.getNode(1).pause();
    sendCall(2, SECOND);
    world.runFor(8 * SECOND);
    world.getNode(1).resume();
    world.runFor(SECOND);

    assertThat(outcomes).containsExactly(new Echo(1), CallFailure.TIMEOUT);
    assertThat(remainingNanos.get(1)).isCloseTo(-7 * SECOND, withinPercentage(1));
  }

  @Test
  void timesOutCallsInExpiryOrder() {
    startServer();
    client.connectIfIdle();
    world.runFor(SECOND);
    world.getNode(1).pause();
    sendCall(1, 3 * SECOND);
    sendCall(2, SECOND);
    world.runFor(2 * SECOND);
    world.getNode(1).resume();
    world.runFor(2 * SECOND);

    assertThat(outcomes).containsExactly(CallFailure.TIMEOUT, new Echo(1));
  }

  @Test
  void timesOutCallsThatAreFarOutOfOrderOnceAndOnTime() {
    startServer();
    client.connectIfIdle();
    world.runFor(SECOND);
    world.getNode(1).pause();
    for (int seconds = 100; seconds > 0; seconds--) {
      sendCall(seconds, seconds * SECOND);
    }
    world.runFor(30 * SECOND + SECOND / 2);
    assertThat(outcomes).hasSize(30).containsOnly(CallFailure.TIMEOUT);

    world.getNode(1).resume();
    world.runFor(100 * SECOND);

    assertThat(outcomes.subList(30, outcomes.size())).hasSize(70).hasOnlyElementsOfType(Echo.class);
  }

  @Test
  void distinguishesLostConnectionFromUnsentCallAndReconnects() {
    startServer();
    sendCall(1, SECOND);
    world.runFor(SECOND);
    world.getNode(1).kill();
    sendCall(2, SECOND);
    world.runFor(SECOND);
    sendCall(3, SECOND);
    startServer();
    world.runFor(SECOND);
    sendCall(4, SECOND);
    world.runFor(SECOND);

    assertThat(outcomes)
        .containsExactly(
            new Echo(1), CallFailure.CONNECTION_LOST, CallFailure.NOT_SENT, new Echo(4));
  }

  private void startServer() {
    Environment server = world.getNode(1).start();
    RequestHandler handler =
        (request, context, responder) -> {
          remainingNanos.add(context.deadline().getExpiryNanos() - server.loop().nanoTime());
          responder.reply(request);
        };
    new RpcServer(server.loop(), handler, () -> 0).listen(server.transport());
  }

  private void sendCall(int value, long timeoutNanos) {
    client.call(
        new Echo(value),
        RequestContext.DEFAULT,
        timeoutNanos,
        ReplyHandler.of(outcomes::add, outcomes::add));
  }
}
