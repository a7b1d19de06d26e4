package dev.marisol.node.process;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.RequestContext;
import dev.marisol.node.assembly.NodeAssembly;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.runtime.rpc.RpcClient;
import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.services.protocol.BookingResult;
import dev.marisol.services.protocol.BookingResult.Status;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.protocol.RiderRequest.ReadBooking;
import dev.marisol.services.protocol.RoutedRefusal;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Topology;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a rider learns of its booking, on a simulated chain with controls on. */
class BookingOutcomeTest {
  private static final int BOOKING = 1;
  private static final BookSeat REQUEST = new BookSeat(0, "order", 7, 5);

  private Topology topology;
  private SimulatedWorld world;
  private RpcClient rider;
  private int store;
  private Metrics storeMetrics;

  BookingOutcomeTest() {
    startChain(1);
  }

  private void startChain(int bookingNodeCount) {
    topology = new Topology(1, bookingNodeCount, 1, 1, 1);
    store = topology.getStoreIndex(0, 0);
    world = new SimulatedWorld(1, store + 2);
    rider = new RpcClient(world.getNode(store + 1).start(), 0);
    ChainSettings settings = SmallChain.createSettings(ControlSet.ON, topology);
    for (int nodeIndex = 0; nodeIndex < store; nodeIndex++) {
      NodeAssembly.startNode(settings, nodeIndex, world.getNode(nodeIndex).start());
    }
    storeMetrics =
        NodeAssembly.startNode(settings, store, world.getNode(store).startWithReplication())
            .getMetrics();
    world.runFor(SECONDS.toNanos(3));
  }

  @Test
  void requestThatWasRetriedWithinTheChainGetsCreated() {
    for (int index = 0; index < 200; index++) {
      sendRequest(new ReadBooking(0, "none"), RequestContext.DEFAULT);
    }
    long queryCount = storeMetrics.getValue(Metric.STORE_ARRIVALS);
    world.getNode(BOOKING).setBlockedDestinations(List.of(0));
    world
        .getLoop()
        .schedule(
            MILLISECONDS.toNanos(50),
            () -> world.getNode(BOOKING).setBlockedDestinations(List.of()));

    Object outcome = sendRequest(REQUEST, RequestContext.DEFAULT);

    assertThat(storeMetrics.getValue(Metric.STORE_ARRIVALS)).isEqualTo(queryCount + 2);
    assertThat(outcome).isEqualTo(new BookingResult(Status.CREATED, 5, 7));
    assertThat(sendRequest(REQUEST, RequestContext.DEFAULT))
        .isEqualTo(new BookingResult(Status.EXISTING, 5, 7));
  }

  @Test
  void markedRepeatOnAQuietChainGetsTheOutcomeWithOneQuery() {
    world.getNode(BOOKING).setBlockedDestinations(List.of(0));
    assertThat(sendRequest(REQUEST, RequestContext.DEFAULT)).isEqualTo(Refusal.OUTCOME_UNKNOWN);
    world.getNode(BOOKING).setBlockedDestinations(List.of());
    world.runFor(SECONDS.toNanos(2));

    for (int repeatCount = 1; repeatCount <= 30; repeatCount++) {
      world.runFor(SECONDS.toNanos(1));

      assertThat(sendRequest(REQUEST, RequestContext.DEFAULT.asRetry()))
          .isEqualTo(new BookingResult(Status.EXISTING, 5, 7));
      assertThat(storeMetrics.getValue(Metric.STORE_ARRIVALS)).isEqualTo(1 + repeatCount);
    }
  }

  /** Only one booking node earns retries, and a gateway tries it for only some of the keys. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void markedRepeatGetsTheOutcomeWhileAllTrafficIsOnOneTrain(int busyKey) {
    startChain(6);
    world.getNode(store).pause();
    assertThat(sendRequest(REQUEST, RequestContext.DEFAULT)).isEqualTo(Refusal.OUTCOME_UNKNOWN);
    world.getNode(store).resume();
    world.runFor(SECONDS.toNanos(2));

    for (int repeatCount = 0; repeatCount < 20; repeatCount++) {
      for (int index = 0; index < 15; index++) {
        sendRequest(new ReadBooking(busyKey, "none"), RequestContext.DEFAULT);
        world.runFor(MILLISECONDS.toNanos(60));
      }
      assertThat(sendRequest(REQUEST, RequestContext.DEFAULT.asRetry()))
          .as("repeat %d", repeatCount)
          .isInstanceOf(BookingResult.class);
    }
  }

  /** A window that begins during a batch has no room for a retry. */
  @Test
  void markedRepeatGetsTheOutcomeBetweenBatches() {
    world.getNode(store).pause();
    assertThat(sendRequest(REQUEST, RequestContext.DEFAULT)).isEqualTo(Refusal.OUTCOME_UNKNOWN);
    world.getNode(store).resume();
    world.runFor(SECONDS.toNanos(2));

    for (int repeatCount = 0; repeatCount < 20; repeatCount++) {
      for (int index = 0; index < 20; index++) {
        startRequest(new ReadBooking(0, "none"), RequestContext.DEFAULT, new ArrayList<>());
      }
      world.runFor(SECONDS.toNanos(1));
      for (int index = 0; index < 5; index++) {
        assertThat(sendRequest(REQUEST, RequestContext.DEFAULT.asRetry()))
            .isInstanceOf(BookingResult.class);
      }
    }
  }

  @Test
  void markedRepeatStillNeedsCreditWhileRequestsFail() {
    world.getNode(store).pause();
    assertThat(sendRequest(REQUEST, RequestContext.DEFAULT)).isEqualTo(Refusal.OUTCOME_UNKNOWN);
    world.getNode(store).resume();
    world.runFor(SECONDS.toNanos(1));

    assertThat(sendRequest(REQUEST, RequestContext.DEFAULT.asRetry()))
        .isEqualTo(Refusal.NOT_FORWARDED);
    world.runFor(SECONDS.toNanos(2));
    assertThat(sendRequest(REQUEST, RequestContext.DEFAULT.asRetry()))
        .isInstanceOf(BookingResult.class);
  }

  @Test
  void readsOfBookingsAreShedBeforeNewBookings() {
    List<Object> readOutcomes = new ArrayList<>();
    List<Object> bookingOutcomes = new ArrayList<>();
    for (int index = 0; index < 10_000; index++) {
      if (index % 20 == 0) {
        startRequest(
            new BookSeat(index / 100, "id-" + index, 1, BookSeat.ANY_SEAT),
            RequestContext.DEFAULT,
            bookingOutcomes);
      } else {
        startRequest(new ReadBooking(0, "none"), RequestContext.DEFAULT, readOutcomes);
      }
      world.runFor(MILLISECONDS.toNanos(1) / 2);
    }
    world.runFor(SECONDS.toNanos(2));

    assertThat(readOutcomes).contains(Refusal.SHED);
    assertThat(bookingOutcomes.stream().filter(BookingResult.class::isInstance).count())
        .isEqualTo(500);
  }

  private Object sendRequest(RiderRequest request, RequestContext context) {
    List<Object> outcomes = new ArrayList<>();
    startRequest(request, context, outcomes);
    world.runUntil(() -> !outcomes.isEmpty(), SECONDS.toNanos(3));
    return outcomes.get(0);
  }

  private void startRequest(RiderRequest request, RequestContext context, List<Object> outcomes) {
    rider.call(
        request,
        context,
        SECONDS.toNanos(2),
        ReplyHandler.of(reply -> outcomes.add(RoutedRefusal.removeRoute(reply)), outcomes::add));
  }
}
