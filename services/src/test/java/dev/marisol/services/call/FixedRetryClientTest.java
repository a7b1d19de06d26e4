package dev.marisol.services.call;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.QueueDelayLimit;
import dev.marisol.controls.client.Call;
import dev.marisol.controls.client.LoadBalancer;
import dev.marisol.controls.client.ReplyListener;
import dev.marisol.controls.retry.Backoff;
import dev.marisol.controls.routing.EndpointSelector;
import dev.marisol.controls.routing.Health;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.RequestHandler;
import dev.marisol.runtime.rpc.RpcServer;
import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.tier.ConcurrencyPool;
import dev.marisol.services.tier.DeadlinePolicy;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;
import dev.marisol.services.tier.StaticPool;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the same random load through the client stack and through {@link FixedRetryClient}. */
class FixedRetryClientTest {
  private static final List<Refusal> REFUSALS = List.of(Refusal.values());
  private static final int SERVER_COUNT = 3;
  private static final int REQUEST_COUNT = 1500;
  private static final long TIMEOUT_NANOS = MILLISECONDS.toNanos(40);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
  void makesTheAttemptsAndGivesTheRepliesOfTheClientStack(int seed) {
    List<String> expected = new Trial(seed).listEvents(/* isStacked= */ true);

    assertThat(new Trial(seed).listEvents(/* isStacked= */ false)).isEqualTo(expected);
    assertThat(expected).filteredOn(event -> event.startsWith("reply")).hasSize(REQUEST_COUNT);
  }

  private static final class Trial
      implements BalancedTier, BalancedTier.Members, LoadBalancer.Affinity<Message> {
    private final int seed;
    private final SplittableRandom random;
    private final SimulatedWorld world;
    private final EventLoop loop;
    private final EndpointFactory factory;
    private final List<Endpoint> endpoints;
    private final LoadBalancer<Message, Message> balancer;
    private final List<String> events = new ArrayList<>();

    Trial(int seed) {
      this.seed = seed;
      random = new SplittableRandom(seed);
      world = new SimulatedWorld(seed, SERVER_COUNT + 1);
      Environment client = world.getNode(SERVER_COUNT).start();
      loop = client.loop();
      RecentReplies replies = new RecentReplies(loop, SERVER_COUNT);
      factory = new EndpointFactory(client, QueueDelayLimit.DEFAULT, new Metrics(), null, replies);
      endpoints =
          IntStream.range(0, SERVER_COUNT)
              .mapToObj(index -> factory.createEndpoint(index, new Endpoint.Observer() {}))
              .toList();
      EndpointSelector selector =
          new EndpointSelector(
              endpoints.stream()
                  .<EndpointSelector.Candidate>map(endpoint -> endpoint::getHealth)
                  .toList(),
              seed % 2 == 0
                  ? EndpointSelector.Balancing.AFFINITY
                  : EndpointSelector.Balancing.ROUND_ROBIN,
              Duration.ofMillis(50),
              loop,
              client.random());
      balancer = new LoadBalancer<>(endpoints, selector, this, ChainProtocol.INSTANCE, loop);
    }

    List<String> listEvents(boolean isStacked) {
      RequestHandler handler = createHandler(isStacked);
      for (int key = 0; key < REQUEST_COUNT; key++) {
        // Every server is down for a part of each period, and all of them for a shorter part.
        int server = key % 500 / 10;
        if (key % 10 == 0 && server < SERVER_COUNT) {
          startServer(server);
        } else if (key % 10 == 0 && server >= 40 && server < 40 + SERVER_COUNT) {
          world.getNode(server - 40).kill();
        }
        sendRequest(handler, key);
        world.runFor(MILLISECONDS.toNanos(2));
      }
      world.runFor(SECONDS.toNanos(5));
      events.add("retries " + factory.metrics().getValue(Metric.RETRIES));
      return events;
    }

    private RequestHandler createHandler(boolean isStacked) {
      var stage = new ChainSettings.Stage(0, 0, seed % 3 == 0 ? 8 : 1000, TIMEOUT_NANOS);
      ConcurrencyPool pool = new StaticPool(stage, loop, factory.metrics()).createServicePool();
      Backoff backoff =
          seed % 4 < 2
              ? Backoff.NONE
              : Backoff.exponential(Duration.ofMillis(5), Duration.ofMillis(50));
      CallStacks stacks =
          new CallStacks(
              Tier.GATEWAY,
              new ChainSettings.Calls(TIMEOUT_NANOS, seed % 7, backoff),
              factory,
              /* hasBudget= */ false,
              seed % 5 == 1 ? createExpiringPolicy() : DeadlinePolicy.PER_ATTEMPT,
              pool);
      ReplyDelivery delivery =
          (call, reply, responder) -> {
            events.add("route " + call.request() + call.route().listEndpoints());
            responder.reply(reply);
          };
      return pool.wrap(
          isStacked
              ? stacks.stackBookingTier(this, delivery)
              : stacks.wrapBookingTier(this, delivery));
    }

    /** Returns the policy of a service whose node has since switched to deadlines. */
    private static DeadlinePolicy createExpiringPolicy() {
      return new DeadlinePolicy() {
        @Override
        public boolean isExpired(RequestContext context, long nowNanos) {
          return END_TO_END.isExpired(context, nowNanos);
        }

        @Override
        public long getTimeoutNanos(RequestContext context, long nowNanos, long timeoutNanos) {
          return timeoutNanos;
        }
      };
    }

    private void sendRequest(RequestHandler handler, int key) {
      Deadline deadline =
          key % 11 == 0
              ? Deadline.NONE
              : Deadline.of(loop, loop.nanoTime(), random.nextLong(3 * TIMEOUT_NANOS));
      handler.handle(
          key % 5 == 0 ? new BookSeat(key, "id", key, 0) : new ReadAvailability(key),
          new RequestContext(deadline, new Priority(key % 256), key % 7 == 0),
          reply -> events.add("reply " + key + " " + reply + " " + loop.nanoTime()));
    }

    private void startServer(int index) {
      Environment server = world.getNode(index).start();
      RequestHandler handler =
          (request, context, responder) -> {
            events.add(
                "attempt %d %s %s %s %d %d"
                    .formatted(
                        index,
                        request,
                        context.priority(),
                        context.isRetry(),
                        context.deadline().getStartNanos(),
                        context.deadline().getExpiryNanos()));
            int draw = random.nextInt(REFUSALS.size() + 2);
            Message reply = draw < REFUSALS.size() ? REFUSALS.get(draw) : request;
            server
                .loop()
                .schedule(random.nextLong(2 * TIMEOUT_NANOS), () -> responder.reply(reply));
          };
      new RpcServer(server.loop(), handler, () -> 0).listen(server.transport());
    }

    @Override
    public void sendCall(Call<Message> call, ReplyListener<Message> listener) {
      balancer.sendCall(call, listener);
    }

    @Override
    public Health getHealth() {
      return balancer.getHealth();
    }

    @Override
    public Members getMembers() {
      return this;
    }

    @Override
    public LoadBalancer<Message, Message> getBalancer() {
      return balancer;
    }

    @Override
    public Endpoint getEndpoint(int replicaIndex) {
      return endpoints.get(replicaIndex);
    }

    @Override
    public int getHomeIndex(Message request) {
      return ((RiderRequest) request).key() % SERVER_COUNT;
    }

    @Override
    public int getSubstituteHash(Message request) {
      return ((RiderRequest) request).key() / SERVER_COUNT;
    }
  }
}
