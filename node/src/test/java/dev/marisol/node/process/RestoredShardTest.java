package dev.marisol.node.process;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.RequestContext;
import dev.marisol.node.assembly.NodeAssembly;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.runtime.rpc.RpcClient;
import dev.marisol.runtime.simulated.SimulatedNode;
import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.services.protocol.Availability;
import dev.marisol.services.protocol.BookingResult;
import dev.marisol.services.protocol.BookingResult.Status;
import dev.marisol.services.protocol.RiderRequest;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard gets the disk of a backup while the other tiers keep running. */
class RestoredShardTest {
  private static final int STORE = 3;
  private static final int SEAT_COUNT = 16;

  private final SimulatedWorld world = new SimulatedWorld(1, STORE + 2);
  private final SimulatedNode store = world.getNode(STORE);
  private final RpcClient rider = new RpcClient(world.getNode(STORE + 1).start(), 0);
  private final Metrics[] metrics = new Metrics[STORE + 1];
  private ControlSet controls = ControlSet.ON;

  /** The restored shard stays below the caches' version, reaches it, or passes it. */
  @ParameterizedTest
  @CsvSource({"on, 1", "on, 4", "on, 8", "off, 1", "off, 4", "off, 8"})
  void readsShowTheRestoredSeatsAndAreCachedAgain(String controlSet, int newBookingCount) {
    Map<String, byte[]> backup = startAndBackUp(controlSet);
    bookSeats(1, 5);
    assertThat(readSoldSeats()).containsExactly(0, 1, 2, 3, 4);
    world.runFor(SECONDS.toNanos(1));

    restartStore(backup);
    bookSeats(8, 8 + newBookingCount);
    world.runFor(SECONDS.toNanos(2));

    int[] expectedSeats =
        IntStream.concat(IntStream.of(0), IntStream.range(8, 8 + newBookingCount)).toArray();
    assertThat(readSoldSeats()).containsExactly(expectedSeats);
    long queryCount = metrics[STORE].getValue(Metric.STORE_ARRIVALS);
    world.runFor(SECONDS.toNanos(5));
    assertThat(readSoldSeats()).containsExactly(expectedSeats);
    assertThat(metrics[STORE].getValue(Metric.STORE_ARRIVALS)).isEqualTo(queryCount);
  }

  @ParameterizedTest
  @ValueSource(strings = {"on", "off"})
  void leaderOfAnEarlierTermGetsRequests(String controlSet) {
    Map<String, byte[]> backup = startAndBackUp(controlSet);
    for (int restart = 0; restart < 3; restart++) {
      restartStore(store.getDisk().copyFiles());
    }
    restartStore(backup);

    bookSeats(1, 2);
  }

  @Test
  void trainThatWasSoldOutIsOnSaleAgain() {
    Map<String, byte[]> backup = startAndBackUp("on");
    bookSeats(1, SEAT_COUNT);
    BookSeat request = new BookSeat(0, "late", 2, BookSeat.ANY_SEAT);
    assertThat(sendRequest(request)).isEqualTo(BookingResult.withoutBooking(Status.SOLD_OUT));

    restartStore(backup);

    assertThat(sendRequest(request)).isEqualTo(new BookingResult(Status.CREATED, 1, 2));
  }

  /** Returns a backup in which seat 0 is sold. */
  private Map<String, byte[]> startAndBackUp(String controlSet) {
    controls = ControlSet.parse(controlSet);
    IntStream.rangeClosed(0, STORE).forEach(this::startNode);
    world.runFor(SECONDS.toNanos(2));
    bookSeats(0, 1);
    return store.getDisk().copyFiles();
  }

  private void startNode(int nodeIndex) {
    Environment environment =
        nodeIndex == STORE ? store.startWithReplication() : world.getNode(nodeIndex).start();
    metrics[nodeIndex] =
        NodeAssembly.startNode(SmallChain.createSettings(controls), nodeIndex, environment)
            .getMetrics();
  }

  private void restartStore(Map<String, byte[]> files) {
    store.kill();
    store.getDisk().restoreFiles(files);
    startNode(STORE);
    world.runFor(SECONDS.toNanos(1));
  }

  private void bookSeats(int firstSeat, int endSeat) {
    for (int seat = firstSeat; seat < endSeat; seat++) {
      assertThat(sendRequest(new BookSeat(0, "id-" + seat, 1, seat)))
          .isEqualTo(new BookingResult(Status.CREATED, seat, 1));
    }
  }

  private int[] readSoldSeats() {
    Availability availability = (Availability) sendRequest(new ReadAvailability(0));
    return IntStream.range(0, SEAT_COUNT).filter(availability.sold()::isSold).toArray();
  }

  private Object sendRequest(RiderRequest request) {
    List<Object> outcomes = new ArrayList<>();
    rider.call(
        request,
        RequestContext.DEFAULT,
        SECONDS.toNanos(1),
        ReplyHandler.of(outcomes::add, outcomes::add));
    world.runUntil(() -> !outcomes.isEmpty(), SECONDS.toNanos(2));
    return outcomes.get(0);
  }
}
