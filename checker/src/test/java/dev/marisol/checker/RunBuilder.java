package dev.marisol.checker;

import static dev.marisol.checker.history.Attempt.NO_SEAT;
import static dev.marisol.checker.history.Nanos.MILLISECOND;
import static dev.marisol.checker.history.Nanos.SECOND;

import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.EventLogWriter;
import dev.marisol.checker.events.FaultType;
import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.events.RunDescription.Node;
import dev.marisol.checker.events.RunDescription.Tier;
import dev.marisol.checker.events.RunDescription.TierSettings;
import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.history.Outcome;
import dev.marisol.checker.history.ReadBack;
import dev.marisol.checker.history.RiderHistoryWriter;
import dev.marisol.checker.history.Sender;
import dev.marisol.checker.result.RunResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.LongToDoubleFunction;

/**
 * Writes the files of a 40 s run with a 10 s recovery window. It starts out valid and healthy, with
 * background reads of a train that nobody books. Tests add attempts on train 0 and events. All
 * parameters are in milliseconds.
 */
final class RunBuilder {
  static final int SEAT_COUNT = 3;
  static final long RIDER = 42;
  static final long END_MILLIS = 40_000;
  static final List<Node> NODES =
      List.of(
          new Node("gateway-0", Tier.GATEWAY, 0),
          new Node("gateway-1", Tier.GATEWAY, 1),
          new Node("booking-0", Tier.BOOKING, 0),
          new Node("cache-0", Tier.CACHE, 0),
          new Node("store-0-0", Tier.STORE, 0),
          new Node("store-0-1", Tier.STORE, 0),
          new Node("store-0-2", Tier.STORE, 0),
          new Node("store-1-0", Tier.STORE, 1),
          new Node("booking-1", Tier.BOOKING, 1),
          new Node("cache-1", Tier.CACHE, 1));

  List<String> metricNames = List.of("STORE_ARRIVALS", "BUSY_NANOS", "STORE_LEADER");
  String controls = "on";
  int readsPerSecond = 200;
  int bookingsPerSecond = 0;
  LongFunction<Outcome> readOutcomes = arrivalMillis -> Outcome.AVAILABILITY;
  LongFunction<Outcome> bookingOutcomes = arrivalMillis -> Outcome.BOOKED;
  LongFunction<Long> backgroundLatencies = arrivalMillis -> 2L;
  LongToDoubleFunction storeQueriesPerSecond = timeMillis -> 20;
  double firstAttemptShare = 1;
  double storeUtilization = 0.8;
  boolean secondShardIdle;
  long lastSampleMillis = END_MILLIS;
  LongPredicate isStoreSilent = timeMillis -> false;
  long recoveryWindowMillis = 10_000;
  boolean cooperativeRiders = true;
  double gatewayCapacity = 0;
  int homeBookingNode = 0;
  List<Integer> route;
  boolean hasStoreSamples = true;
  int hostCount = 1;
  int generatorCount = 1;
  int faultCount = 0;
  int actionCount = 0;
  long riderTimeoutMillis = 1000;
  RunDescription.ScheduledTrigger scheduledTrigger;

  /** The first population sends the background traffic. */
  List<RunDescription.Population> populations = List.of();

  private record Write(long endNanos, Consumer<RiderHistoryWriter> action) {}

  private final Path directory;
  private final List<Write> writes = new ArrayList<>();
  final List<Event> events = new ArrayList<>();
  private long requestCount;

  RunBuilder(Path directory) {
    this.directory = directory;
  }

  /** One request on day 0 of a train, to which attempts are added. */
  final class Request {
    private final long id = requestCount++;
    private final long arrivalMillis;
    private final int train;
    private int attemptCount;
    private int endedCount;
    private int gateway;
    private int requestedSeat = NO_SEAT;
    private Sender sender = populations.isEmpty() ? null : new Sender(0);

    private Request(long arrivalMillis, int train) {
      this.arrivalMillis = arrivalMillis;
      this.train = train;
    }

    Request setSender(Sender next) {
      sender = next;
      return this;
    }

    Request setGateway(int index) {
      gateway = index;
      return this;
    }

    Request setRequestedSeat(int seat) {
      requestedSeat = seat;
      return this;
    }

    Request addRead(long sendMillis, long endMillis, Outcome outcome, long ageMillis, int... sold) {
      BitSet bitmap = new BitSet();
      Arrays.stream(sold).forEach(bitmap::set);
      return addAttempt(
          sendMillis,
          endMillis,
          outcome,
          (writer, attempt) -> {
            if (outcome.hasBitmap()) {
              writer.writeRead(attempt, ageMillis, bitmap.toByteArray());
            } else {
              writer.writeFailedRead(attempt);
            }
          });
    }

    Request addBooking(long sendMillis, long endMillis, Outcome outcome, int bookedSeat) {
      return addAttempt(
          sendMillis,
          endMillis,
          outcome,
          (writer, attempt) -> writer.writeBooking(attempt, RIDER, requestedSeat, bookedSeat));
    }

    void addReadBack(int seat) {
      addReadBack(seat, RIDER);
    }

    void addReadBack(int seat, long rider) {
      addWrite(writer -> writer.writeReadBack(new ReadBack(id, seat, rider)));
    }

    private Request addAttempt(
        long sendMillis,
        long endMillis,
        Outcome outcome,
        BiConsumer<RiderHistoryWriter, Attempt> action) {
      int index = attemptCount++;
      int attemptGateway = gateway;
      Sender attemptSender = sender;
      if (attemptSender != null) {
        addWrite(endMillis, writer -> writer.writeSender(attemptSender));
      }
      writes.add(
          new Write(
              endMillis * MILLISECOND,
              writer ->
                  action.accept(
                      writer,
                      new Attempt(
                          id,
                          index,
                          ++endedCount == attemptCount,
                          arrivalMillis * MILLISECOND,
                          sendMillis * MILLISECOND,
                          endMillis * MILLISECOND,
                          train,
                          0,
                          Math.min(train, 1),
                          0,
                          homeBookingNode,
                          attemptGateway,
                          outcome,
                          route))));
      return this;
    }
  }

  Request addRequest(long arrivalMillis) {
    return new Request(arrivalMillis, 0);
  }

  Request addRequest(long arrivalMillis, int train) {
    return new Request(arrivalMillis, train);
  }

  /** Adds a read that takes 10 ms and is accepted. */
  void addAcceptedRead(long sendMillis, long ageMillis, int... soldSeats) {
    addRequest(sendMillis)
        .addRead(sendMillis, sendMillis + 10, Outcome.AVAILABILITY, ageMillis, soldSeats);
  }

  void addFailedRead(long sendMillis, long roundTripMillis, Outcome outcome) {
    addRequest(sendMillis).addRead(sendMillis, sendMillis + roundTripMillis, outcome, 0);
  }

  /** Adds a booking of any seat with one attempt, which takes 10 ms. */
  Request addBooking(long sendMillis, Outcome outcome, int bookedSeat) {
    return addRequest(sendMillis).addBooking(sendMillis, sendMillis + 10, outcome, bookedSeat);
  }

  /**
   * Adds a booking that is acknowledged 10 ms after {@code sendMillis} and reads back unchanged.
   */
  void addSale(long sendMillis, int seat) {
    addBooking(sendMillis, Outcome.BOOKED, seat).addReadBack(seat);
  }

  /**
   * Adds as many bookings after the recovery window as the verdict needs. They meet a sold seat.
   */
  void addFinalBookings(int soldSeat) {
    for (long time = 35_000; time < 35_005; time++) {
      addRequest(time)
          .setRequestedSeat(soldSeat)
          .addBooking(time, time + 10, Outcome.SEAT_TAKEN, NO_SEAT);
    }
  }

  /** Adds records that follow all attempts. */
  void addWrite(Consumer<RiderHistoryWriter> action) {
    writes.add(new Write(Long.MAX_VALUE, action));
  }

  /** Adds records that follow the attempts which have been added and end by {@code timeMillis}. */
  void addWrite(long timeMillis, Consumer<RiderHistoryWriter> action) {
    writes.add(new Write(timeMillis * MILLISECOND, action));
  }

  void addEvent(Event event) {
    events.add(event);
  }

  void addFault(FaultType type, long startMillis, long endMillis, Integer... nodes) {
    addFault(
        new Event.FaultStarted(
            startMillis * MILLISECOND,
            faultCount,
            type,
            "x",
            List.of(nodes),
            List.of(),
            1,
            0,
            false),
        endMillis);
  }

  void addFault(Event.FaultStarted start, long endMillis) {
    events.add(start);
    events.add(new Event.FaultEnded(endMillis * MILLISECOND, faultCount++));
  }

  void addAction(long startMillis, long endMillis, Integer... restartedNodes) {
    events.add(
        new Event.ActionStarted(
            startMillis * MILLISECOND, actionCount, "x", null, List.of(restartedNodes)));
    events.add(new Event.ActionEnded(endMillis * MILLISECOND, actionCount++));
  }

  RunDescription createDescription() {
    return new RunDescription(
        "test",
        controls,
        List.of(),
        1,
        1,
        true,
        null,
        RunDescription.Limits.NONE,
        scheduledTrigger,
        hostCount,
        generatorCount,
        faultCount,
        actionCount,
        SEAT_COUNT,
        riderTimeoutMillis * MILLISECOND,
        cooperativeRiders,
        2 * SECOND,
        recoveryWindowMillis * MILLISECOND,
        1,
        NODES,
        List.of(
            new TierSettings(Tier.GATEWAY, gatewayCapacity, 0, SECOND),
            new TierSettings(Tier.CACHE, 0, 0, 250 * MILLISECOND),
            new TierSettings(Tier.STORE, 1000, 5 * MILLISECOND, 250 * MILLISECOND)),
        metricNames,
        List.of(),
        populations);
  }

  RunResult checkRun() {
    try {
      writeFiles();
      return RunChecker.checkRun(List.of(directory));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void writeFiles() throws IOException {
    addBackgroundTraffic();
    writes.sort(Comparator.comparingLong(Write::endNanos));
    try (RiderHistoryWriter writer = new RiderHistoryWriter(directory, 0)) {
      writes.forEach(write -> write.action().accept(writer));
      writer.writeEnd(requestCount);
    }
    writeEventLog();
  }

  void writeEventLog() throws IOException {
    try (EventLogWriter log = new EventLogWriter(directory, 0, createDescription())) {
      events.forEach(log::writeEvent);
      if (hasStoreSamples) {
        writeStoreSamples(log);
      }
      log.writeEvent(new Event.RunEnded(END_MILLIS * MILLISECOND));
    }
  }

  private void addBackgroundTraffic() {
    for (long index = 0; index < readsPerSecond * END_MILLIS / 1000; index++) {
      long time = index * 1000 / readsPerSecond;
      new Request(time, 1)
          .addRead(time, time + backgroundLatencies.apply(time), readOutcomes.apply(time), 0);
    }
    for (int index = 0; index < bookingsPerSecond * END_MILLIS / 1000; index++) {
      long time = index * 1000L / bookingsPerSecond;
      Outcome outcome = bookingOutcomes.apply(time);
      int seat = outcome == Outcome.BOOKED ? 0 : NO_SEAT;
      new Request(time, 2 + index).addBooking(time, time + 2, outcome, seat).addReadBack(seat);
    }
  }

  /** The first replica of each shard does half of the work. */
  private void writeStoreSamples(EventLogWriter log) {
    double queryCount = 0;
    for (long time = 0; time <= lastSampleMillis; time += 100) {
      long[] leaderValues = {
        Math.round(queryCount / 2), (long) (storeUtilization * time * MILLISECOND), 1
      };
      int firstIndex = metricNames.indexOf("STORE_FIRST_ARRIVALS");
      if (firstIndex >= 0) {
        leaderValues = Arrays.copyOf(leaderValues, metricNames.size());
        leaderValues[firstIndex] = Math.round(firstAttemptShare * queryCount / 2);
      }
      for (int node = 4; node <= 7 && !isStoreSilent.test(time); node++) {
        boolean working = node == 4 || (node == 7 && !secondShardIdle);
        long[] values = working ? leaderValues : new long[3];
        log.writeEvent(
            new Event.NodeSample(
                time * MILLISECOND, node, 0, Arrays.copyOf(values, metricNames.size())));
      }
      queryCount += storeQueriesPerSecond.applyAsDouble(time) / 10;
    }
  }
}
