package dev.marisol.testbed.report;

import static dev.marisol.checker.history.Nanos.MILLISECOND;
import static dev.marisol.checker.history.Nanos.SECOND;

import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.EventLogWriter;
import dev.marisol.checker.events.FaultType;
import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.events.RunDescription.Node;
import dev.marisol.checker.events.RunDescription.Tier;
import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.history.Outcome;
import dev.marisol.checker.history.ReadBack;
import dev.marisol.checker.history.RiderHistoryWriter;
import dev.marisol.checker.result.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** Writes 20 s runs of 100 requests/s, with a fault from 10 s to 12 s and a chosen behavior. */
final class RecordedRuns {
  /** The scenario name and fault target: markup, quotes, a format specifier and an escape code. */
  static final String NAME = "</script><img src=x onerror=alert(1)><!-- \"&%s\u001b[2J";

  static final int SECOND_COUNT = 20;

  enum Behavior {
    HEALTHY,
    COLLAPSE,
    LOST_BOOKING,
    NO_READ_BACK,
    UNPLANNED_DEATH,
    LOST_BOOKING_AND_UNPLANNED_DEATH
  }

  private RecordedRuns() {}

  static RunDescription describeRun(String controls, Verdict expected) {
    return new RunDescription(
        NAME,
        controls,
        List.of(),
        7,
        0.5,
        true,
        expected,
        RunDescription.Limits.NONE,
        null,
        1,
        1,
        1,
        0,
        600,
        SECOND,
        true,
        2 * SECOND,
        5 * SECOND,
        1,
        List.of(new Node("gateway-0", Tier.GATEWAY, 0), new Node("store-0-0", Tier.STORE, 0)),
        List.of(),
        List.of("REQUESTS", "STORE_ARRIVALS", "SERVED", "BUSY_NANOS"),
        List.of(),
        List.of());
  }

  static Path writeRun(Path outputDirectory, String controls, Behavior behavior, Verdict expected)
      throws IOException {
    Path directory = Files.createDirectories(outputDirectory.resolve(controls));
    try (RiderHistoryWriter history = new RiderHistoryWriter(directory, 0)) {
      history.writeBooking(createAttempt(0, 0, Outcome.BOOKED), 1, 5, 5);
      for (int id = 1; id < 100 * SECOND_COUNT; id++) {
        if (behavior != Behavior.COLLAPSE && id > 1900 && id <= 1905) {
          // The verdict needs five bookings after the trigger.
          history.writeBooking(createAttempt(id, 0, Outcome.SEAT_TAKEN), 1, 5, Attempt.NO_SEAT);
        } else if (behavior == Behavior.COLLAPSE && id >= 1000) {
          history.writeFailedRead(createAttempt(id, 1, Outcome.TIMED_OUT));
        } else {
          history.writeRead(createAttempt(id, 1, Outcome.AVAILABILITY), 100, new byte[75]);
        }
      }
      if (behavior != Behavior.NO_READ_BACK) {
        history.writeReadBack(
            behavior.name().startsWith("LOST_BOOKING")
                ? ReadBack.createAbsent(0)
                : new ReadBack(0, 5, 1));
      }
      history.writeEnd(100 * SECOND_COUNT);
    }
    try (EventLogWriter log = new EventLogWriter(directory, 0, describeRun(controls, expected))) {
      emitSamples(SECOND_COUNT, log::writeEvent);
      log.writeEvent(createFault());
      log.writeEvent(new Event.FaultEnded(12 * SECOND, 0));
      if (behavior.name().endsWith("UNPLANNED_DEATH")) {
        log.writeEvent(new Event.ProcessDied(SECOND, "store-0-0", NAME));
      }
      log.writeEvent(new Event.RunEnded(SECOND_COUNT * SECOND));
    }
    return directory;
  }

  static Event.FaultStarted createFault() {
    return new Event.FaultStarted(
        10 * SECOND, 0, FaultType.SLOWDOWN, NAME, List.of(1), List.of(), 5, 0, false);
  }

  /** Emits samples of a gateway with 100 requests/s and a fully busy store with 10 queries/s. */
  static void emitSamples(long secondCount, Consumer<Event> consumer) {
    for (long second = 0; second <= secondCount; second++) {
      long time = second * SECOND;
      consumer.accept(new Event.NodeSample(time, 0, 0, new long[] {100 * second, 0, 0, 0}));
      consumer.accept(
          new Event.NodeSample(time, 1, 0, new long[] {0, 10 * second, 10 * second, time}));
    }
  }

  private static Attempt createAttempt(int id, int train, Outcome outcome) {
    long sendNanos = id * 10L * MILLISECOND;
    long endNanos = sendNanos + (outcome == Outcome.TIMED_OUT ? SECOND : MILLISECOND);
    return new Attempt(
        id,
        0,
        true,
        sendNanos,
        sendNanos,
        endNanos,
        train,
        0,
        0,
        Attempt.UNKNOWN_NODE,
        Attempt.UNKNOWN_NODE,
        0,
        outcome);
  }
}
