package dev.marisol.checker;

import static dev.marisol.checker.history.Nanos.MILLISECOND;
import static dev.marisol.checker.history.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.EventLogWriter;
import dev.marisol.checker.events.FaultType;
import dev.marisol.checker.events.Interval;
import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.events.RunDescription.Population;
import dev.marisol.checker.events.RunDescription.RequestKind;
import dev.marisol.checker.events.RunDescription.Step;
import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.history.JourneyEnd;
import dev.marisol.checker.history.Outcome;
import dev.marisol.checker.history.RiderHistoryWriter;
import dev.marisol.checker.history.Sender;
import dev.marisol.checker.history.ServiceResponse;
import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.result.ServiceResult;
import dev.marisol.checker.result.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A 30 s run against one URL, with a command in effect from 10 s to 12 s. */
class ExternalServiceTest {
  private static final int REQUEST_COUNT = 3000;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"13, RECOVERED, PASS", "30, COLLAPSED, FAIL"})
  void givesVerdictAndSkipsPromisesOfTheChain(
      long outageEndSeconds, Verdict expected, PromiseStatus expectedRecovery) throws IOException {
    writeRun(new Interval(10 * SECOND, outageEndSeconds * SECOND - 1));
    RunResult result = RunChecker.checkRun(List.of(directory));
    assertThat(result.verdict()).isEqualTo(expected);
    assertThat(result.loss().lostBookings()).isEqualTo(10 * (outageEndSeconds - 10));
    assertThat(result.getPromise(Promise.RECOVERY).status()).isEqualTo(expectedRecovery);
    assertThat(result.getPromise(Promise.SHED_LATENCY).status()).isEqualTo(PromiseStatus.FAIL);
    assertThat(
            List.of(
                Promise.DURABILITY,
                Promise.NO_DOUBLE_SALE,
                Promise.STALENESS,
                Promise.AMPLIFICATION))
        .allMatch(promise -> result.getPromise(promise).status() == PromiseStatus.NOT_APPLICABLE);
    assertThat(result.safety().maxStalenessMs()).isNaN();
    assertThat(result.warnings()).isEmpty();
    assertThat(result.explanation().formatLines()).anyMatch(line -> line.contains("timed out"));
  }

  @ParameterizedTest
  @CsvSource({
    "100, 10, 30, DEGRADED, COLLAPSED",
    "20, 10, 30, DEGRADED, COLLAPSED",
    "1000, 10, 30, DEGRADED, COLLAPSED",
    "100, 25, 30, DEGRADED, DEGRADED",
    "100, 10, 17, RECOVERED, RECOVERED",
    "1000, 10, 17, INVALID, INVALID",
    "300, 10, 12, RECOVERED, RECOVERED",
    "300, 10, 22, DEGRADED, DEGRADED",
    "100, 20, 21, RECOVERED, RECOVERED",
    "100, 20, 22, INVALID, INVALID",
    "100, 5, 10, INVALID, INVALID",
    "3000, 0, 0, INVALID, INVALID"
  })
  void judgesARareKindOnItsOwn(
      int orderInterval, long startSeconds, long endSeconds, Verdict expected, Verdict expectedKind)
      throws IOException {
    Interval outage = new Interval(startSeconds * SECOND, endSeconds * SECOND - 1);
    List<RequestKind> kinds =
        List.of(new RequestKind("fare", false), new RequestKind("order", orderInterval != 20));
    try (EventLogWriter log = openLog(kinds);
        RiderHistoryWriter history = new RiderHistoryWriter(directory, 0)) {
      log.writeEvent(new Event.Verified(31 * SECOND, 4));
      for (int id = 0; id < REQUEST_COUNT; id++) {
        int kind = id % orderInterval == 0 ? 1 : 0;
        boolean fails = kind == 1 && outage.contains(getArrivalNanos(id));
        history.writeServiceAttempt(
            createAttempt(id, fails ? Outcome.SERVER_ERROR : Outcome.AVAILABILITY),
            kind,
            new ServiceResponse(fails ? 500 : 200, false));
      }
      history.writeEnd(REQUEST_COUNT);
    }

    RunResult result = RunChecker.checkRun(List.of(directory));

    ServiceResult.RequestKind order = result.service().requestKinds().get(1);
    assertThat(result.verdict()).isEqualTo(expected);
    assertThat(order.verdict()).isEqualTo(expectedKind);
    assertThat(order.lostRequests())
        .isEqualTo(result.loss().lostRequests())
        .isEqualTo(order.statuses().getOrDefault("500", 0L))
        .isEqualTo(order.lostByStatus().getOrDefault("500", 0L));
    assertThat(result.invalidReasons()).allMatch(reason -> reason.contains("'order'"));
    assertThat(result.service().verifyExitStatus()).isEqualTo(4);
  }

  /**
   * From 15 s on, {@code failedPercent} of the requests fail, some with 500 and the rest with
   * {@code status}.
   */
  @ParameterizedTest
  @CsvSource({
    "401, 100, 0, INVALID",
    "403, 100, 40, INVALID",
    "401, 100, 60, COLLAPSED",
    "404, 100, 0, COLLAPSED",
    "403, 2, 0, RECOVERED"
  })
  @SuppressWarnings("try") // Closing the log records the history's checksum.
  void rejectedCredentialsAreNoCollapse(
      int status, int failedPercent, int serverErrorPercent, Verdict expected) throws IOException {
    try (EventLogWriter unused = openLog(List.of(new RequestKind("fare", false)));
        RiderHistoryWriter history = new RiderHistoryWriter(directory, 0)) {
      for (int id = 0; id < REQUEST_COUNT; id++) {
        boolean fails = getArrivalNanos(id) >= 15 * SECOND && id % 100 < failedPercent;
        int failureStatus = id % 100 < serverErrorPercent ? 500 : status;
        history.writeServiceAttempt(
            createAttempt(id, fails ? Outcome.SERVER_ERROR : Outcome.AVAILABILITY),
            0,
            new ServiceResponse(fails ? failureStatus : 200, false));
      }
      history.writeEnd(REQUEST_COUNT);
    }

    RunResult result = RunChecker.checkRun(List.of(directory));

    assertThat(result.verdict()).isEqualTo(expected);
    assertThat(result.invalidReasons())
        .allMatch(
            reason ->
                reason.contains("credentials of 'fare'") && reason.contains("status " + status));
  }

  /** That release recorded each login and redirect as a request. These are its own figures. */
  @Test
  void opensServiceRunOfRelease050() throws IOException {
    RunResult result =
        RunChecker.checkRun(List.of(Path.of("src/test/resources/service-run-0.5.0")));

    assertThat(result.verdict()).isEqualTo(Verdict.RECOVERED);
    assertThat(result.loss().requestCount()).isEqualTo(456);
    assertThat(result.loss().lostRequests()).isEqualTo(11);
    assertThat(result.service().requestKinds())
        .map(kind -> kind.statuses())
        .containsExactly(
            Map.of("200", 152L), Map.of("200", 141L, "200_wrong_body", 44L, "303", 152L));
  }

  /**
   * People list and then pay, and the list fails from 10 s on. Bots scrape, and are always shed.
   */
  @ParameterizedTest
  @CsvSource({"13, RECOVERED, 100", "30, COLLAPSED, 666"})
  @SuppressWarnings("try") // Closing the log records the history's checksum.
  void judgesJourneysAndGivesAnUnreachedStepTheVerdictOfTheRun(
      long outageEndSeconds, Verdict expected, long expectedLostJourneys) throws IOException {
    List<RequestKind> kinds =
        List.of(
            new RequestKind("list", false),
            new RequestKind("pay", true),
            new RequestKind("scrape", false));
    List<Step> steps = List.of(new Step("list", 1), new Step("pay", 1));
    List<Population> populations =
        List.of(
            new Population("people", false, SECOND, false, 0, steps),
            new Population("bots", true, SECOND, false, 0, List.of()));
    long requestCount = 0;
    try (EventLogWriter log = openLog(kinds, populations);
        RiderHistoryWriter history = new RiderHistoryWriter(directory, 0)) {
      for (int id = 0; id < REQUEST_COUNT; id += 3) {
        long startNanos = getArrivalNanos(id);
        boolean fails = startNanos >= 10 * SECOND && startNanos < outageEndSeconds * SECOND;
        history.writeJourneyStart(id, 0, startNanos);
        for (int step = 0; step < (fails ? 1 : 2); step++, requestCount++) {
          history.writeSender(new Sender(0, id, step, false, false, false));
          history.writeServiceAttempt(
              createAttempt(id + step, fails ? Outcome.SERVER_ERROR : Outcome.AVAILABILITY),
              step,
              new ServiceResponse(fails ? 500 : 200, false));
        }
        history.writeJourneyEnd(id, startNanos, fails ? JourneyEnd.GAVE_UP : JourneyEnd.FINISHED);
        history.writeSender(new Sender(1));
        history.writeServiceAttempt(
            createAttempt(id + 2, Outcome.SHED), 2, new ServiceResponse(429, false));
        requestCount++;
      }
      history.writeEnd(requestCount);
    }

    RunResult result = RunChecker.checkRun(List.of(directory));

    assertThat(result.verdict()).as("%s", result.invalidReasons()).isEqualTo(expected);
    assertThat(result.countLostJourneys()).isEqualTo(expectedLostJourneys);
    assertThat(result.service().requestKinds().get(1).verdict()).isEqualTo(expected);
    assertThat(result.service().sumLostByStatus()).containsOnlyKeys("500");
    assertThat(result.countSeatsSold()).isNull();
  }

  private static long getArrivalNanos(int id) {
    return id * 10L * MILLISECOND;
  }

  private static Attempt createAttempt(int id, Outcome outcome) {
    long time = getArrivalNanos(id);
    int node = Attempt.UNKNOWN_NODE;
    return new Attempt(id, 0, true, time, time, time + SECOND, 0, 0, 0, node, node, 0, outcome);
  }

  private EventLogWriter openLog(List<RequestKind> kinds) throws IOException {
    return openLog(kinds, List.of());
  }

  private EventLogWriter openLog(List<RequestKind> kinds, List<Population> populations)
      throws IOException {
    RunDescription run =
        new RunDescription(
            "test",
            "service",
            List.of(),
            1,
            1,
            false,
            null,
            RunDescription.Limits.NONE,
            null,
            1,
            1,
            1,
            0,
            1,
            SECOND,
            false,
            0,
            5 * SECOND,
            1,
            List.of(new RunDescription.Node("service-0", RunDescription.Tier.GATEWAY, 0)),
            List.of(),
            List.of(),
            kinds,
            populations);
    EventLogWriter log = new EventLogWriter(directory, 0, run);
    log.writeEvent(
        new Event.FaultStarted(
            10 * SECOND, 0, FaultType.COMMAND, "psql", List.of(), List.of(), 1, 0, false));
    log.writeEvent(new Event.FaultEnded(12 * SECOND, 0));
    log.writeEvent(new Event.RunEnded(30 * SECOND));
    return log;
  }

  /** Writes reads and bookings, as 0.2.0 did for a service. */
  @SuppressWarnings("try") // Closing the log records the history's checksum.
  private void writeRun(Interval outage) throws IOException {
    try (EventLogWriter log = openLog(List.of());
        RiderHistoryWriter history = new RiderHistoryWriter(directory, 0)) {
      for (int id = 0; id < REQUEST_COUNT; id++) {
        boolean critical = id % 10 == 0;
        Outcome answer = critical ? Outcome.BOOKED : Outcome.AVAILABILITY;
        Attempt attempt =
            createAttempt(id, outage.contains(getArrivalNanos(id)) ? Outcome.TIMED_OUT : answer);
        if (critical) {
          history.writeBooking(attempt, 0, Attempt.NO_SEAT, Attempt.NO_SEAT);
        } else if (attempt.outcome().isAnswer()) {
          history.writeRead(attempt, 0, new byte[0]);
        } else {
          history.writeFailedRead(attempt);
        }
      }
      history.writeEnd(REQUEST_COUNT);
    }
  }
}
