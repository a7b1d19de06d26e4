package dev.marisol.checker;

import static dev.marisol.checker.history.Nanos.MILLISECOND;
import static dev.marisol.checker.history.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.EventLogWriter;
import dev.marisol.checker.events.FaultType;
import dev.marisol.checker.events.Interval;
import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.history.Outcome;
import dev.marisol.checker.history.RiderHistoryWriter;
import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.result.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A 30 s run against one URL, with a command in effect from 10 s to 12 s. */
class ExternalServiceTest {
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

  private void writeRun(Interval outage) throws IOException {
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
            List.of());
    try (EventLogWriter log = new EventLogWriter(directory, 0, run);
        RiderHistoryWriter history = new RiderHistoryWriter(directory, 0)) {
      log.writeEvent(
          new Event.FaultStarted(
              10 * SECOND, 0, FaultType.COMMAND, "psql", List.of(), List.of(), 1, 0, false));
      log.writeEvent(new Event.FaultEnded(12 * SECOND, 0));
      log.writeEvent(new Event.RunEnded(30 * SECOND));
      for (int id = 0; id < 3000; id++) {
        long time = id * 10L * MILLISECOND;
        boolean critical = id % 10 == 0;
        Outcome answer = critical ? Outcome.BOOKED : Outcome.AVAILABILITY;
        Attempt attempt =
            new Attempt(
                id,
                0,
                true,
                time,
                time,
                time + SECOND,
                0,
                0,
                0,
                Attempt.UNKNOWN_NODE,
                Attempt.UNKNOWN_NODE,
                0,
                outage.contains(time) ? Outcome.TIMED_OUT : answer);
        if (critical) {
          history.writeBooking(attempt, 0, Attempt.NO_SEAT, Attempt.NO_SEAT);
        } else if (attempt.outcome().isAnswer()) {
          history.writeRead(attempt, 0, new byte[0]);
        } else {
          history.writeFailedRead(attempt);
        }
      }
      history.writeEnd(3000);
    }
  }
}
