package dev.marisol.checker;

import static dev.marisol.checker.history.Nanos.SECOND;
import static dev.marisol.checker.result.Promise.RECOVERY;
import static dev.marisol.checker.result.PromiseStatus.FAIL;
import static dev.marisol.checker.result.PromiseStatus.PASS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.FaultType;
import dev.marisol.checker.events.Interval;
import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.history.Outcome;
import dev.marisol.checker.result.Figure;
import dev.marisol.checker.result.Figures;
import dev.marisol.checker.result.LossCause;
import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.result.Verdict;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The trigger lasts from 12 s to 15 s, so the recovery window ends at 25 s. */
class VerdictTest extends RunTest {
  @BeforeEach
  void addTrigger() {
    run.addFault(FaultType.SURGE, 12_000, 15_000);
  }

  @ParameterizedTest
  @CsvSource({"15000, 0", "15100, 0.1", "18000, 3", "25000, 10"})
  void measuresRecoveryFromEndOfTrigger(long outageEndMillis, double expectedSeconds) {
    shedReads(12_000, outageEndMillis);
    RunResult result = assertStatus(RECOVERY, PASS);
    assertThat(result.verdict()).isEqualTo(Verdict.RECOVERED);
    assertThat(result.recoverySeconds()).isEqualTo(expectedSeconds);
  }

  @ParameterizedTest
  @CsvSource({"12000, 25100", "30000, 30200", "39800, 40000"})
  void isDegradedWhenGoodputFallsAfterRecoveryWindow(long startMillis, long endMillis) {
    shedReads(startMillis, endMillis);
    RunResult result = assertStatus(RECOVERY, FAIL);
    assertThat(result.verdict()).isEqualTo(Verdict.DEGRADED);
    assertThat(result.recoverySeconds()).isNaN();
  }

  @ParameterizedTest
  @CsvSource({"5, COLLAPSED", "7, DEGRADED"})
  void isCollapsedWithIdleTiersUnlessKillRemovedNeededCapacity(int killedNode, Verdict expected) {
    shedReads(12_000, RunBuilder.END_MILLIS);
    run.storeUtilization = 0.1;
    run.addFault(FaultType.KILL, 13_000, 13_000, killedNode);
    assertThat(run.checkRun().verdict()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"20000, RECOVERED, 5", "40000, DEGRADED, NaN"})
  void doesNotRecoverWhileOneShardIsCollapsed(
      long outageEndMillis, Verdict expected, Double expectedSeconds) {
    for (long time = 0; time < RunBuilder.END_MILLIS; time += 100) {
      run.addFailedRead(
          time, 1, time >= 12_000 && time < outageEndMillis ? Outcome.SHED : Outcome.AVAILABILITY);
    }
    RunResult result = run.checkRun();
    assertThat(result.verdict()).isEqualTo(expected);
    assertThat(result.recoverySeconds()).isEqualTo(expectedSeconds);
    assertThat(result.collapsedShards())
        .isEqualTo(expected == Verdict.DEGRADED ? List.of(0) : List.of());
  }

  @ParameterizedTest
  @CsvSource({"false, 12", "true, 20"})
  void joinsRateChangesWithFaultsUnlessTriggerIsExplicit(
      boolean explicit, long expectedStartSeconds) {
    run.scheduledTrigger = new RunDescription.ScheduledTrigger(20 * SECOND, 26 * SECOND, explicit);
    shedReads(20_000, 28_000);
    RunResult result = run.checkRun();
    assertThat(result.trigger())
        .isEqualTo(new Interval(expectedStartSeconds * SECOND, 26 * SECOND));
    assertThat(result.recoverySeconds()).isEqualTo(2);
    assertThat(result.outageSeconds()).isCloseTo(28.0 - expectedStartSeconds, within(1e-9));
  }

  @Test
  void countsRecoveryFromFirstActionAndWindowFromLast() {
    run.controls = "off";
    run.addAction(18_000, 18_000);
    run.addAction(20_000, 24_000);
    run.storeQueriesPerSecond = time -> time > 12_000 && time < 29_000 ? 1000 : 20;
    shedReads(12_000, 30_000);
    RunResult result = assertStatus(RECOVERY, PASS);
    assertThat(List.of(result.recoverySeconds(), result.actionRecoverySeconds()))
        .containsExactly(15.0, 12.0);
    assertThat(result.getPromise(Promise.AMPLIFICATION).status()).isEqualTo(PASS);
    assertThat(result.amplification().perRequest()).isEqualTo(5);
  }

  @ParameterizedTest
  @CsvSource({"100, 26000, 28000, NaN", "500, 26000, 29000, NaN", "100, 18000, 21000, 6"})
  void findsShardCollapseThatTheMeanWouldHide(
      long intervalMillis, long startMillis, long endMillis, Double expectedSeconds) {
    for (long time = 0; time < RunBuilder.END_MILLIS; time += intervalMillis) {
      run.addFailedRead(
          time, 1, time >= startMillis && time < endMillis ? Outcome.SHED : Outcome.AVAILABILITY);
    }

    RunResult result = run.checkRun();

    assertThat(result.recoverySeconds()).isEqualTo(expectedSeconds);
    assertThat(result.collapsedShards())
        .isEqualTo(expectedSeconds.isNaN() ? List.of(0) : List.of());
  }

  @Test
  void isInvalidWhenTwoOfThreeRareBookingsStillFail() {
    run.addBooking(28_000, Outcome.SHED, Attempt.NO_SEAT).addReadBack(Attempt.NO_SEAT);
    run.addSale(32_000, 0);
    run.addBooking(36_000, Outcome.SHED, Attempt.NO_SEAT).addReadBack(Attempt.NO_SEAT);

    assertThat(run.checkRun().invalidReasons())
        .singleElement()
        .asString()
        .startsWith("bookings are too rare to judge (2 of the last 3");
  }

  @ParameterizedTest
  @CsvSource({"0, INVALID", "4, INVALID", "5, RECOVERED"})
  void needsFiveBookingsAfterTheTrigger(int bookingCount, Verdict expected) {
    run.addSale(5_000, 0);
    for (int index = 0; index < bookingCount; index++) {
      run.addRequest(25_000 + index)
          .setRequestedSeat(0)
          .addBooking(25_000 + index, 25_010 + index, Outcome.SEAT_TAKEN, Attempt.NO_SEAT);
    }

    assertThat(run.checkRun().verdict()).isEqualTo(expected);
  }

  @Test
  void needsNoBookingsIfOnlyAReleaseHasAny() {
    run.addFault(FaultType.RELEASE, 12_000, 15_000);
    run.addSale(14_990, 0);

    assertThat(run.checkRun().verdict()).isEqualTo(Verdict.RECOVERED);
  }

  @Test
  void statesNoSlowdownFactorForAShardThatServedNothing() {
    run.hasStoreSamples = false;
    run.metricNames = List.of("SERVED", "BUSY_NANOS");
    for (long second = 0; second <= 40; second++) {
      long stalledSeconds = Math.max(0, Math.min(5, second - 11));
      long[] values = {100 * (second - stalledSeconds), (second + stalledSeconds) * SECOND / 2};
      run.addEvent(new Event.NodeSample(second * SECOND, 7, 0, values));
    }
    shedReads(12_000, 15_000);

    assertThat(run.checkRun().explanation().formatLines())
        .anyMatch(line -> line.contains("store-1 was saturated."));
  }

  @Test
  void isInvalidWhenActionDidNotTakePlace() {
    run.actionCount = 1;
    assertThat(run.checkRun().invalidReasons())
        .containsExactly("only 0 of 1 actions were confirmed");
  }

  @Test
  void reportsMeanOfShardsAndBusiestShard() {
    shedReads(12_000, RunBuilder.END_MILLIS);
    run.storeUtilization = 1;
    run.secondShardIdle = true;
    RunResult result = run.checkRun();
    assertThat(result.periods().last().get(Figure.STORE_UTILIZATION)).isEqualTo(0.5);
    assertThat(result.periods().last().get(Figure.BUSIEST_SHARD_UTILIZATION)).isEqualTo(1);
  }

  @Test
  void isNotCollapsedWhenAnswersAreOnlyLate() {
    run.backgroundLatencies = time -> time < 12_000 ? 1000L : 1001L;
    RunResult result = run.checkRun();
    assertThat(result.verdict()).isEqualTo(Verdict.DEGRADED);
    assertThat(result.loss().requestsByCause()).containsEntry(LossCause.LATE, 28 * 200L);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 19, 5, 1})
  void judgesBookingsSeparatelyAtAnyRate(int bookingsPerSecond) {
    run.readsPerSecond = 500;
    run.bookingsPerSecond = bookingsPerSecond;
    run.bookingOutcomes =
        time -> time < 12_000 || time % 1000 > 300 ? Outcome.BOOKED : Outcome.SHED;
    assertThat(run.checkRun().verdict()).isEqualTo(Verdict.DEGRADED);
  }

  @Test
  void widensWindowsUntilTheyHoldTwoHundredRequests() {
    run.readsPerSecond = 40;
    shedReads(30_000, 30_500);
    assertThat(run.checkRun().recoverySeconds()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"0, NOT_APPLICABLE", "350, NOT_APPLICABLE", "375, PASS"})
  void promisesRecoveryAtHigherLoadOnlyWithinAdvertisedCapacity(
      long capacity, PromiseStatus expected) {
    run.addWrite(writer -> writer.writeAdvertisedCapacity(5 * SECOND, capacity));
    for (long time = 15_000; time < RunBuilder.END_MILLIS; time += 10) {
      run.addAcceptedRead(time, 0);
    }
    assertStatus(RECOVERY, expected);
  }

  @ParameterizedTest
  @CsvSource({
    "4, 4, 0, PASS",
    "4, 5, 0, NOT_APPLICABLE",
    "3, 9, 0, NOT_APPLICABLE",
    "1, 1, 400, PASS",
    "1, 1, 390, NOT_APPLICABLE"
  })
  void doesNotPromiseRecoveryWhenKillRemovesNeededCapacity(
      int firstNode, int secondNode, double gatewayCapacity, PromiseStatus expected) {
    run.gatewayCapacity = gatewayCapacity;
    run.addFault(FaultType.KILL, 13_000, 13_000, firstNode, secondNode);
    assertStatus(RECOVERY, expected);
  }

  @Test
  void attributesLossToCauseClassShardAndPopularity() {
    shedReads(13_000, 14_000);
    run.bookingsPerSecond = 25;
    run.bookingOutcomes =
        time -> time >= 20_000 && time < 21_000 ? Outcome.TIMED_OUT : Outcome.BOOKED;
    RunResult result = run.checkRun();
    RunResult.Loss loss = result.loss();
    assertThat(List.of(loss.requestCount(), loss.lostRequests(), loss.lostBookings()))
        .containsExactly(9000L, 225L, 25L);
    assertThat(loss.requestsByCause())
        .containsEntry(LossCause.SHED, 200L)
        .containsEntry(LossCause.TIMED_OUT, 25L);
    assertThat(loss.bookingsByCause())
        .containsEntry(LossCause.SHED, 0L)
        .containsEntry(LossCause.TIMED_OUT, 25L);
    assertThat(loss.shards())
        .containsExactly(new RunResult.LossShare(0, 0), new RunResult.LossShare(9000, 225));
    assertThat(loss.leastPopularKeys()).isEqualTo(new RunResult.LossShare(1000, 25));
    assertThat(result.chain().longestBookingGapMs().get(1)).isEqualTo(1040);
    assertThat(result.timeline().get(13).get(Figure.READ_GOODPUT)).isZero();
    Figures before = result.periods().preTrigger();
    assertThat(before.get(Figure.REQUEST_RATE)).isEqualTo(225);
    assertThat(before.get(Figure.STORE_UTILIZATION)).isCloseTo(0.8, within(1e-6));
    assertThat(before.get(Figure.P99_LATENCY_MS)).isCloseTo(2, within(0.02));
  }

  @Test
  void countsSlowLossFromArrivalToLastAttemptWithoutExemptions() {
    run.addFault(FaultType.PAUSE, 15_000, 17_000, 0);
    run.addFailedRead(12_000, 50, Outcome.SHED);
    run.addFailedRead(12_000, 51, Outcome.SHED);
    run.addRequest(13_000)
        .addRead(13_000, 13_001, Outcome.SHED, 0)
        .addRead(13_800, 13_801, Outcome.SHED, 0);
    run.addRequest(14_000)
        .addRead(14_000, 14_001, Outcome.SHED, 0)
        .addRead(14_800, 14_801, Outcome.AVAILABILITY, 0);
    run.addFailedRead(15_500, 1000, Outcome.TIMED_OUT);
    RunResult result = run.checkRun();
    assertThat(result.refusals().exemptLateFailures()).isOne();
    assertThat(result.loss().lostRequests()).isEqualTo(4);
    assertThat(result.loss().slowLostRequests()).isEqualTo(3);
  }

  @Test
  void reportsP99LatencyOfWorstSecond() {
    run.backgroundLatencies = time -> time >= 20_000 && time < 20_050 ? 700L : 2L;
    assertThat(run.checkRun().getMaxP99LatencyMs()).isCloseTo(700, within(7.0));
  }

  /** A second has 200 requests, so its p99 is the third slowest. */
  @ParameterizedTest
  @CsvSource({"2, 2, 2", "3, 2, Infinity", "100, 2, Infinity", "101, Infinity, Infinity"})
  void countsARequestWithoutAnAnswerAsSlowerThanEveryAnswer(
      int shedCount, double expectedP50, double expectedP99) {
    shedReads(20_000, 20_000 + 5L * shedCount);
    RunResult result = run.checkRun();
    Figures second = result.timeline().get(20);
    assertThat(second.get(Figure.P50_LATENCY_MS)).isCloseTo(expectedP50, within(0.02));
    assertThat(second.get(Figure.ANSWER_P99_LATENCY_MS)).isCloseTo(2, within(0.02));
    assertThat(result.getMaxP99LatencyMs()).isCloseTo(expectedP99, within(0.02));
  }

  private void shedReads(long startMillis, long endMillis) {
    run.readOutcomes =
        time -> time >= startMillis && time < endMillis ? Outcome.SHED : Outcome.AVAILABILITY;
  }
}
