package dev.marisol.controls.fairness;

import static dev.marisol.controls.fairness.OnSaleModel.SURGE_END_SECONDS;
import static dev.marisol.controls.fairness.OnSaleModel.SURGE_START_SECONDS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.ManualClock;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.fairness.OnSaleModel.Routing;
import dev.marisol.controls.fairness.OnSaleModel.Shape;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class WaitingRoomTest {
  private static final double NO_LIMIT = Double.POSITIVE_INFINITY;

  private final ManualClock clock = new ManualClock();

  @ParameterizedTest
  @CsvSource({"3, 0", "3, 1", "0, 0"})
  void admitsCrowdInOrderAtTheCapacity(int readCount, double readCost) {
    OnSaleModel model = new OnSaleModel(createShape(3, readCount, readCost, NO_LIMIT), 11);

    model.runUntil(SURGE_END_SECONDS + 10);

    assertThat(model.getUtilization(SURGE_START_SECONDS + 2, SURGE_END_SECONDS)).isGreaterThan(0.9);
    assertThat(model.getOrderErrorSeconds()).isLessThan(3);
    assertThat(model.clients)
        .filteredOn(client -> client.admissionSeconds < SURGE_END_SECONDS)
        .allMatch(client -> client.finishSeconds > 0);
    assertThat(model.clients)
        .filteredOn(client -> client.admissionSeconds - client.arrivalSeconds > 25)
        .isNotEmpty()
        .allSatisfy(
            client ->
                assertThat(
                        client.firstEstimateSeconds
                            / (client.admissionSeconds - client.arrivalSeconds))
                    .isBetween(0.4, 2.0));
  }

  @ParameterizedTest
  @CsvSource({"3, 21", "9, 22"})
  void admitsCrowdInOrderAtTheCapacityIfEachRequestReachesAnotherServer(int readCount, long seed) {
    OnSaleModel model =
        new OnSaleModel(new Shape(200, 3, readCount, 1, 0.5, Routing.RANDOM, NO_LIMIT), seed);

    model.runUntil(SURGE_END_SECONDS + 10);

    assertThat(model.getUtilization(SURGE_START_SECONDS + 2, SURGE_END_SECONDS)).isGreaterThan(0.9);
    assertThat(model.getOrderErrorSeconds()).isLessThan(3);
  }

  @Test
  void keepsAdmittingAfterLossAndRestartOfGateways() {
    assertUtilizationAfterChange(
        model -> {
          model.stopGateway(0);
          model.restartGateway(1);
        });
  }

  @ParameterizedTest
  @CsvSource({"0.5", "2"})
  void followsChangeOfCapacity(double factor) {
    assertUtilizationAfterChange(model -> model.scaleCapacity(factor));
  }

  @Test
  void keepsAdmittingWhileMostClientsGiveUpAndThenCloses() {
    OnSaleModel model = new OnSaleModel(createShape(3, 3, 0, 20), 12);

    model.runUntil(200);

    assertThat(model.getUtilization(50, SURGE_END_SECONDS)).isGreaterThan(0.8);
    assertThat(model.clients)
        .filteredOn(client -> client.arrivalSeconds > 190)
        .allMatch(client -> client.waitCount == 0);
  }

  @Test
  void makesNobodyWaitWithoutOverload() {
    OnSaleModel model = new OnSaleModel(createShape(0.75, 3, 1, NO_LIMIT), 13);

    model.runUntil(SURGE_END_SECONDS);

    assertThat(model.clients).allMatch(client -> client.waitCount == 0);
  }

  @Test
  void admitsTicketOfShedClientOnlyForItsOwnerAndUntilItExpires() {
    WaitingRoom room = createRoom();
    String ticket =
        requireNonNull(createRoom().recordShed(1, Priority.NORMAL, Deadline.NONE)).ticket();
    String unusedTicket =
        requireNonNull(createRoom().recordShed(3, Priority.NORMAL, Deadline.NONE)).ticket();
    overloadRoom(room);

    assertThat(room.findWait(2, ticket, Priority.NORMAL, false)).isNotNull();
    assertThat(room.findWait(1, ticket, Priority.NORMAL, false)).isNull();

    clock.advance(Duration.ofMinutes(11));
    overloadRoom(room);
    assertThat(room.findWait(3, unusedTicket, Priority.NORMAL, false)).isNotNull();
  }

  @Test
  void givesClientThatItAdmitsInOverloadTicketForOtherServers() {
    WaitingRoom room = createRoom();
    WaitingRoom otherRoom = createRoom();
    overloadRoom(room);
    String ticket = requireNonNull(room.findWait(1, null, Priority.NORMAL, false)).ticket();
    assertThat(room.findAdmissionTicket(1, room.isNewlyAdmitted(1))).isNull();
    for (int second = 0; second < 5; second++) {
      clock.advance(Duration.ofSeconds(1));
      assertThat(room.findWait(1, ticket, Priority.NORMAL, /* isRetry= */ true)).isNotNull();
    }
    for (int second = 0;
        second < 15 && room.findWait(1, ticket, Priority.NORMAL, false) != null;
        second++) {
      clock.advance(Duration.ofSeconds(1));
    }

    String admissionTicket = room.findAdmissionTicket(1, room.isNewlyAdmitted(1));
    overloadRoom(otherRoom);

    assertThat(otherRoom.findWait(1, ticket, Priority.NORMAL, false)).isNotNull();
    assertThat(otherRoom.findWait(1, admissionTicket, Priority.NORMAL, false)).isNull();
  }

  @Test
  @ExpectedToFail(
      value = "A room keeps the estimate of a ticket from before its start",
      withExceptions = AssertionError.class)
  void idleRoomAdmitsTicketFromBeforeItsStart() {
    long nowMillis = Instant.ofEpochSecond(1000).plusNanos(clock.nanoTime()).toEpochMilli();
    String ticket =
        new TicketSigner(new byte[WaitingRoom.MIN_KEY_BYTES])
            .formatTicket(new Ticket(nowMillis - 1000, nowMillis + 120_000, true), 1);
    WaitingRoom room = createRoom();

    clock.advance(Duration.ofSeconds(30));

    assertThat(room.findWait(1, ticket, Priority.NORMAL, false)).isNull();
  }

  @Test
  void passesClientThatWasAdmittedBeforeTheOverload() {
    WaitingRoom room = createRoom();
    assertThat(room.findWait(1, null, Priority.NORMAL, false)).isNull();

    overloadRoom(room);

    assertThat(room.findWait(1, null, Priority.CRITICAL, false)).isNull();
    assertThat(room.findWait(2, null, Priority.CRITICAL, false)).isNotNull();
  }

  @Test
  void ignoresShedsOfDemotedClientsAndOfShortTimeouts() {
    WaitingRoom room = createRoom();
    for (int clientId = 2; clientId < 1000; clientId++) {
      room.recordAnswer(Priority.NORMAL, clock.createDeadline(Duration.ofSeconds(1)));
      assertThat(room.recordShed(1, Priority.NORMAL, clock.createDeadline(Duration.ofMillis(5))))
          .isNull();
      assertThat(room.recordShed(1, Priority.ofDemotion(2), Deadline.NONE)).isNull();
      assertThat(room.findWait(clientId, null, Priority.NORMAL, false)).isNull();
      clock.advance(Duration.ofMillis(10));
    }
  }

  @Test
  void ignoresShedsOfAClientThatHasMadeItsShortTimeoutTheUsualOne() {
    WaitingRoom room = createRoom();
    for (int index = 0; index < 1000; index++) {
      room.recordAnswer(Priority.NORMAL, clock.createDeadline(Duration.ofMillis(1)));
    }

    assertThat(room.recordShed(1, Priority.NORMAL, clock.createDeadline(Duration.ofMillis(1))))
        .isNull();
  }

  @Test
  void clientWhoseFirstRequestsOverlapGetsAnAdmissionTicket() {
    WaitingRoom room = createRoom();
    ClientGate gate = new ClientGate(null, room);
    ClientGate.Decision first = gate.admitRequest(1, null, RequestContext.DEFAULT);
    ClientGate.Decision second = gate.admitRequest(1, null, RequestContext.DEFAULT);
    overloadRoom(room);

    assertThat(first.findAdmissionTicket()).isNotNull();
    assertThat(second.findAdmissionTicket()).isNull();
  }

  @Test
  void ticketFromBeforeTheClockWasSetBackIsAdmitted() {
    AtomicLong epochSeconds = new AtomicLong(1000);
    WaitingRoom room =
        new WaitingRoom(
            new byte[WaitingRoom.MIN_KEY_BYTES],
            clock,
            () -> Instant.ofEpochSecond(epochSeconds.get()).plusNanos(clock.nanoTime()));
    overloadRoom(room);
    WaitingRoom.Wait wait = room.findWait(1, null, Priority.NORMAL, false);
    assertThat(wait).isNotNull();

    epochSeconds.addAndGet(-300);
    for (int second = 0; second < 60 && wait != null; second++) {
      for (int index = 0; index < 10; index++) {
        room.recordAnswer(Priority.NORMAL, clock.createDeadline(Duration.ofSeconds(1)));
        clock.advance(Duration.ofMillis(100));
        room.findWait(99, null, Priority.NORMAL, false);
      }
      wait = room.findWait(1, wait.ticket(), Priority.NORMAL, false);
    }

    assertThat(wait).isNull();
  }

  private static void assertUtilizationAfterChange(Consumer<OnSaleModel> change) {
    OnSaleModel model = new OnSaleModel(createShape(3, 3, 1, NO_LIMIT), 14);
    model.runUntil(45);

    change.accept(model);
    model.runUntil(90);

    assertThat(model.getUtilization(70, 90)).isGreaterThan(0.9);
  }

  private static Shape createShape(
      double surgeFactor, int readCount, double readCost, double maxWaitSeconds) {
    return new Shape(
        200, surgeFactor, readCount, readCost, 0.5, Routing.RANDOM_UNTIL_ADMITTED, maxWaitSeconds);
  }

  private WaitingRoom createRoom() {
    return new WaitingRoom(
        new byte[WaitingRoom.MIN_KEY_BYTES],
        clock,
        () -> Instant.ofEpochSecond(1000).plusNanos(clock.nanoTime()));
  }

  /** Sheds every request for 1 s. */
  private void overloadRoom(WaitingRoom room) {
    for (int index = 0; index < 100; index++) {
      room.findWait(99, null, Priority.NORMAL, false);
      room.recordShed(99, Priority.NORMAL, Deadline.NONE);
      clock.advance(Duration.ofMillis(10));
    }
  }
}
