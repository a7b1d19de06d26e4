package dev.marisol.services.call;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.QueueDelayLimit;
import dev.marisol.runtime.Connection;
import dev.marisol.runtime.ConnectionHandler;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.Frame;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.Transport;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.Caller;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.runtime.rpc.RpcClient;
import dev.marisol.runtime.rpc.RpcServer;
import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.protocol.StatusMessage.Ping;
import dev.marisol.services.protocol.StatusMessage.Pong;
import dev.marisol.services.tier.Metrics;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A caller's clock stands still for 5 s, as in a suspended virtual machine. */
class ClockStallTest {
  private final SimulatedWorld world = new SimulatedWorld(1, 2);
  private final List<Long> requestAgesNanos = new ArrayList<>();
  private long clockLagNanos;

  @Test
  void requestsAreFreshAgainWithinThreeSeconds() {
    assertRequestsAreFreshAfterStall(new FailoverTimes(SECONDS.toNanos(1)));
  }

  @Test
  void requestsAreFreshAgainWithinThreeSecondsWithoutFailover() {
    assertRequestsAreFreshAfterStall(null);
  }

  /** A relay of the change feed is polled through such a client. */
  @Test
  void requestsOfAPlainClientAreFreshAgainWithinThreeSeconds() {
    startServer();
    assertCallsAreFreshAfterStall(new RpcClient(world.getNode(0).start(), 1));
  }

  @Test
  void lateRequestsOfAPausedServerKeepTheirAgeAndConnection() {
    startServer();
    RpcClient client = new RpcClient(world.getNode(0).start(), 1);
    sendRequests(client, 10);
    Connection connection = client.findConnection();
    world.getNode(1).pause();
    sendRequests(client, 100);
    world.getNode(1).resume();
    sendRequests(client, 100);

    assertThat(requestAgesNanos).hasSize(210).anyMatch(age -> age > MILLISECONDS.toNanos(450));
    assertThat(client.findConnection()).isNotNull().isSameAs(connection);
  }

  private void assertRequestsAreFreshAfterStall(@Nullable FailoverTimes failover) {
    startServer();
    Environment caller = world.getNode(0).start();
    assertCallsAreFreshAfterStall(
        new EndpointFactory(
                caller,
                QueueDelayLimit.DEFAULT,
                new Metrics(),
                failover,
                new RecentReplies(caller.loop(), 2))
            .createEndpoint(1, new Endpoint.Observer() {}));
  }

  private void assertCallsAreFreshAfterStall(Caller endpoint) {
    sendRequests(endpoint, 200);
    clockLagNanos = SECONDS.toNanos(5);
    sendRequests(endpoint, 600);
    requestAgesNanos.clear();
    sendRequests(endpoint, 100);

    assertThat(requestAgesNanos).hasSize(100).allMatch(age -> age < MILLISECONDS.toNanos(50));
  }

  /** Sends one request every 5 ms. */
  private void sendRequests(Caller endpoint, int requestCount) {
    for (int index = 0; index < requestCount; index++) {
      endpoint.call(
          new ReadAvailability(0),
          RequestContext.DEFAULT,
          SECONDS.toNanos(1),
          new IgnoringHandler());
      world.runFor(MILLISECONDS.toNanos(5));
    }
  }

  private void startServer() {
    Environment server = world.getNode(1).start();
    new RpcServer(
            server.loop(),
            (request, context, responder) -> {
              long ageNanos = context.deadline().getElapsedNanos();
              if (request instanceof Ping) {
                responder.reply(new Pong(ageNanos));
              } else {
                requestAgesNanos.add(ageNanos);
                responder.reply(Refusal.SHED);
              }
            },
            () -> 0)
        .listen(
            new Transport() {
              @Override
              public void listen(Function<Connection, ConnectionHandler> acceptor) {
                server
                    .transport()
                    .listen(
                        connection ->
                            new LaggingClockHandler(
                                acceptor.apply(new LaggingClockConnection(connection))));
              }

              @Override
              public void connect(
                  int nodeIndex,
                  Function<Connection, ConnectionHandler> onOpen,
                  Runnable onFailure) {
                server.transport().connect(nodeIndex, onOpen, onFailure);
              }
            });
  }

  private static final class IgnoringHandler implements ReplyHandler {
    @Override
    public void onReply(Message reply) {}

    @Override
    public void onFailure(CallFailure failure) {}
  }

  /** Converts the time in each reply back from the lagging clock. */
  private final class LaggingClockConnection implements Connection {
    private final Connection next;

    LaggingClockConnection(Connection next) {
      this.next = next;
    }

    @Override
    public void send(Frame frame) {
      Frame.Reply reply = (Frame.Reply) frame;
      next.send(
          reply.receivedAtNanos() == Frame.NOT_LATE
              ? reply
              : new Frame.Reply(
                  reply.callId(),
                  reply.backlogNanos(),
                  reply.receivedAtNanos() + clockLagNanos,
                  reply.message()));
    }

    @Override
    public void close() {
      next.close();
    }
  }

  /** Subtracts {@code clockLagNanos} from the send time of each request. */
  private final class LaggingClockHandler implements ConnectionHandler {
    private final ConnectionHandler next;

    LaggingClockHandler(ConnectionHandler next) {
      this.next = next;
    }

    @Override
    public void onFrame(Frame frame) {
      Frame.Request request = (Frame.Request) frame;
      next.onFrame(
          new Frame.Request(
              request.callId(),
              request.sentAtNanos() - clockLagNanos,
              request.ageNanos(),
              request.timeoutNanos(),
              request.priority(),
              request.retry(),
              request.message()));
    }

    @Override
    public void onClose() {
      next.onClose();
    }
  }
}
