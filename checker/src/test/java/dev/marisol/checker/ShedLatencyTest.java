package dev.marisol.checker;

import static dev.marisol.checker.history.Nanos.MILLISECOND;
import static dev.marisol.checker.history.Nanos.SECOND;
import static dev.marisol.checker.result.Promise.SHED_LATENCY;
import static dev.marisol.checker.result.PromiseStatus.FAIL;
import static dev.marisol.checker.result.PromiseStatus.PASS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.FaultType;
import dev.marisol.checker.history.Outcome;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.RunResult;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class ShedLatencyTest extends RunTest {

  @Test
  void passesAtTheBoundAndIgnoresSlowAnswers() {
    run.addFailedRead(15_000, 2, Outcome.SHED);
    run.addFailedRead(15_000, 2, Outcome.STALE);
    run.addFailedRead(15_000, 50, Outcome.SHED);
    run.addFailedRead(15_000, 900, Outcome.AVAILABILITY);
    RunResult.Refusals refusals = assertStatus(SHED_LATENCY, PASS).refusals();
    assertThat(refusals.maxMs()).isEqualTo(50);
    assertThat(refusals.medianMs()).isCloseTo(2, within(0.01));
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "SHED",
        "STALE",
        "UNAVAILABLE",
        "OUTCOME_UNKNOWN",
        "SERVER_ERROR",
        "CONNECTION_ERROR",
        "REFUSED_BY_CLIENT",
        "TIMED_OUT"
      })
  void failsOnOneLateFailureOfAnyKind(Outcome outcome) {
    run.addFailedRead(15_000, 51, outcome);
    assertThat(assertViolation(SHED_LATENCY, "after 51.0 ms").refusals().lateFailures()).isOne();
  }

  @Test
  void failsOnQuickConnectionErrorOfRunningGateway() {
    run.addFailedRead(15_000, 1, Outcome.CONNECTION_ERROR);
    assertViolation(SHED_LATENCY, "ended as connection_error");
  }

  @Test
  void acceptsQuickConnectionErrorOfRestartingGateway() {
    run.addFault(FaultType.RESTART, 11_000, 16_000, 0);
    run.addFailedRead(15_000, 1, Outcome.CONNECTION_ERROR);
    assertThat(assertStatus(SHED_LATENCY, PASS).refusals().maxMs()).isEqualTo(1);
  }

  @Test
  void failsOnTimeoutAlthoughResendIsAnswered() {
    run.addRequest(15_000)
        .addRead(15_000, 15_030, Outcome.TIMED_OUT, 0)
        .addRead(15_030, 15_040, Outcome.AVAILABILITY, 0);
    assertStatus(SHED_LATENCY, FAIL);
  }

  @ParameterizedTest
  @CsvSource({"ABANDONED, 15210", "TIMED_OUT, 16000", "SHED, 15500"})
  void acceptsAnyEndOfAttemptWhoseHedgeWasAnsweredInTime(Outcome outcome, long endMillis) {
    run.addRequest(15_000)
        .addRead(15_000, endMillis, outcome, 0)
        .addRead(15_200, 15_205, Outcome.AVAILABILITY, 0);
    RunResult result = assertStatus(SHED_LATENCY, PASS);
    assertThat(result.refusals().supersededAttempts()).isOne();
    assertThat(result.loss().lostRequests()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"SHED, 15010, 15015", "AVAILABILITY, 15990, 16001"})
  void countsAbandonedAttemptAsTimeoutWithoutAnswerInTime(
      Outcome hedgeOutcome, long sendMillis, long endMillis) {
    run.addRequest(15_000)
        .addRead(15_000, endMillis + 1, Outcome.ABANDONED, 0)
        .addRead(sendMillis, endMillis, hedgeOutcome, 0);
    assertThat(assertViolation(SHED_LATENCY, "ended as abandoned").loss().lostRequests()).isOne();
  }

  @ParameterizedTest
  @CsvSource({
    "off, 12000, 20500, PASS",
    "off, 12000, 21000, FAIL",
    "off, 20000, 13000, FAIL",
    "on, 12000, 20500, FAIL"
  })
  void appliesFromRecoveryOnlyIfActionFoundChainFailingWithoutItsControls(
      String controls, long outageStartMillis, long lateMillis, PromiseStatus expected) {
    run.controls = controls;
    run.addAction(19_000, 19_000);
    run.readOutcomes =
        time ->
            time >= outageStartMillis && time < 20_000 ? Outcome.TIMED_OUT : Outcome.AVAILABILITY;
    run.addFailedRead(lateMillis, 51, Outcome.SHED);
    assertStatus(SHED_LATENCY, expected);
  }

  @ParameterizedTest
  @CsvSource({"15050, UNKNOWN", "15101, FAIL"})
  void isUnknownOnlyWhenEveryLateFailureOverlapsHostStall(long sendMillis, PromiseStatus expected) {
    run.addEvent(new Event.HostStall(15 * SECOND, 100 * MILLISECOND));
    run.addFailedRead(14_990, 120, Outcome.SHED);
    run.addFailedRead(sendMillis, 60, Outcome.SHED);
    assertThat(assertStatus(SHED_LATENCY, expected).refusals().lateFailures()).isEqualTo(2);
  }
}
