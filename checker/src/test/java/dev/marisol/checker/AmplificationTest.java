package dev.marisol.checker;

import static dev.marisol.checker.result.Promise.AMPLIFICATION;
import static dev.marisol.checker.result.PromiseStatus.PASS;
import static dev.marisol.checker.result.PromiseStatus.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.marisol.checker.events.FaultType;
import dev.marisol.checker.history.Outcome;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.RunResult;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AmplificationTest extends RunTest {
  @ParameterizedTest
  @CsvSource({"220, PASS, 1.1", "222, FAIL, 1.11"})
  void boundsStoreAttemptsPerRequest(double rate, PromiseStatus expected, double expectedRatio) {
    run.storeQueriesPerSecond = time -> rate;
    assertThat(assertStatus(AMPLIFICATION, expected).amplification().checkedRatio())
        .isCloseTo(expectedRatio, within(1e-9));
  }

  @Test
  void findsTheOneWindowThatHoldsBothBursts() {
    run.storeQueriesPerSecond = time -> time == 15_300 || time == 25_200 ? 12_000 : 0;
    RunResult result =
        assertViolation(AMPLIFICATION, "from 15.300 s, 2,400 queries reached the store for 2,000");
    assertThat(result.getPromise(AMPLIFICATION).violationCount()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"true, FAIL", "false, PASS"})
  void countsResendsAsRequestsOnlyForUncooperativeRiders(
      boolean cooperative, PromiseStatus expected) {
    run.cooperativeRiders = cooperative;
    run.readsPerSecond = 0;
    run.storeQueriesPerSecond = time -> 20;
    for (long time = 0; time < RunBuilder.END_MILLIS; time += 100) {
      run.addRequest(time)
          .addRead(time, time + 1, Outcome.SHED, 0)
          .addRead(time + 1, time + 2, Outcome.AVAILABILITY, 0);
    }
    RunResult.Amplification ratios = assertStatus(AMPLIFICATION, expected).amplification();
    assertThat(List.of(ratios.perRequest(), ratios.perRiderAttempt())).containsExactly(2.0, 1.0);
  }

  @Test
  void isUnknownWhenRunningReplicasStopReporting() {
    run.lastSampleMillis = 30_000;
    assertStatus(AMPLIFICATION, UNKNOWN);
  }

  @ParameterizedTest
  @CsvSource({"20, PASS", "180, UNKNOWN"})
  void passesDespiteASilenceOnlyIfItsQueriesFitEveryWindow(double rate, PromiseStatus expected) {
    run.storeQueriesPerSecond = time -> rate;
    run.isStoreSilent = time -> time > 15_000 && time < 18_500;
    assertStatus(AMPLIFICATION, expected);
  }

  @Test
  void needsNoSamplesOfKilledReplicas() {
    run.lastSampleMillis = 20_000;
    run.addFault(FaultType.KILL, 20_000, 20_000, 4, 5, 6, 7);
    assertStatus(AMPLIFICATION, PASS);
  }

  @ParameterizedTest
  @CsvSource({
    "0.5, Retries",
    "1, Delayed first attempts",
    "0.8, Retries and delayed first attempts"
  })
  void namesCauseOfViolation(double firstAttemptShare, String expectedCause) {
    run.metricNames =
        List.of("STORE_ARRIVALS", "BUSY_NANOS", "STORE_LEADER", "STORE_FIRST_ARRIVALS");
    run.firstAttemptShare = firstAttemptShare;
    run.storeQueriesPerSecond = time -> time >= 15_000 && time < 25_000 ? 300 : 20;
    assertThat(assertStatus(AMPLIFICATION, PromiseStatus.FAIL).getPromise(AMPLIFICATION).summary())
        .contains(". " + expectedCause + " caused it: of its 3,000 queries");
  }
}
