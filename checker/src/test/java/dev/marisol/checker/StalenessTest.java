package dev.marisol.checker;

import static dev.marisol.checker.history.Attempt.NO_SEAT;
import static dev.marisol.checker.history.Nanos.SECOND;
import static dev.marisol.checker.result.Promise.STALENESS;
import static dev.marisol.checker.result.PromiseStatus.PASS;
import static dev.marisol.checker.result.PromiseStatus.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.history.Outcome;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.RunResult;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StalenessTest extends RunTest {
  @Test
  void passesAndMeasuresReadThatOmitsRecentBooking() {
    run.addSale(15_000, 1);
    run.addAcceptedRead(16_000, 990);
    run.addAcceptedRead(20_000, 5, 1);
    assertThat(assertStatus(STALENESS, PASS).safety().maxStalenessMs()).isEqualTo(1000);
  }

  @Test
  void failsWhenAgeIsUnderstated() {
    run.addSale(15_000, 1);
    run.addAcceptedRead(16_000, 989);
    assertViolation(STALENESS, "has age_ms 989 but omits seat 1, acknowledged 1,000.0 ms before");
  }

  @Test
  void failsWhenSeatThatWasShownDisappears() {
    run.addSale(15_000, 1);
    run.addSale(18_900, 2);
    run.addAcceptedRead(16_000, 0, 1);
    run.addAcceptedRead(19_000, 1900);
    assertViolation(STALENESS, "omits seat 1");
  }

  @Test
  void failsWhenRefusedReplyUnderstatesItsAge() {
    run.addSale(15_000, 1);
    run.addRequest(19_000).addRead(19_000, 19_020, Outcome.REFUSED_BY_CLIENT, 1990);
    assertViolation(STALENESS, "omits seat 1");
  }

  @ParameterizedTest
  @CsvSource({
    "AVAILABILITY, 1990, PASS",
    "AVAILABILITY, 1991, FAIL",
    "REFUSED_BY_CLIENT, 2000, PASS",
    "REFUSED_BY_CLIENT, 2001, FAIL",
    "AVAILABILITY, -1, FAIL"
  })
  void boundsAgeAtGatewayAndAgePlusRoundTripAtRider(
      Outcome outcome, long age, PromiseStatus expected) {
    run.addRequest(15_000).addRead(15_000, 15_010, outcome, age);
    assertStatus(STALENESS, expected);
  }

  @ParameterizedTest
  @CsvSource({"15010, PASS", "15011, FAIL"})
  void allowsSeatToBeShownOnlyOnceItsBookingWasSent(long sendMillis, PromiseStatus expected) {
    run.addAcceptedRead(15_000, 0, 1);
    run.addBooking(sendMillis, Outcome.TIMED_OUT, NO_SEAT).addReadBack(1);
    assertStatus(STALENESS, expected);
  }

  @Test
  void failsWhenFinalReadShowsSeatThatNobodyBooked() {
    long time = 41 * SECOND;
    Attempt read =
        new Attempt(-1, 0, true, time, time, time, 0, 0, 0, 0, 0, 0, Outcome.AVAILABILITY);
    run.addWrite(writer -> writer.writeFinalRead(read, 0, new byte[] {0b100}));
    RunResult result = assertViolation(STALENESS, "showed seat 2 as sold, which nobody had booked");
    assertThat(result.loss().requestCount()).isEqualTo(8000);
  }

  @Test
  void isUnknownWhenShownSeatMayBelongToUnresolvedBooking() {
    run.addBooking(14_000, Outcome.TIMED_OUT, NO_SEAT);
    run.addAcceptedRead(15_000, 0, 1);
    assertStatus(STALENESS, UNKNOWN);
  }

  @Test
  void failsOnWrongReply() {
    run.addFailedRead(15_000, 1, Outcome.WRONG_REPLY);
    assertViolation(STALENESS, "does not match the request");
  }

  /** The oracle applies the definition to every pair of a read and a booking. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void countsTheSameViolationsAsQuadraticOracle(long seed) {
    Random random = new Random(seed);
    long[] acknowledgedMillis = random.longs(RunBuilder.SEAT_COUNT, 12_000, 18_000).toArray();
    for (int seat = 0; seat < acknowledgedMillis.length; seat++) {
      run.addRequest(11_000)
          .addBooking(11_000, acknowledgedMillis[seat], Outcome.BOOKED, seat)
          .addReadBack(seat);
    }
    long expectedCount = 0;
    for (int index = 0; index < 500; index++) {
      long sendMillis = random.nextLong(11_000, 22_000);
      long ageMillis = random.nextLong(1990);
      int shownBits = random.nextInt(1 << RunBuilder.SEAT_COUNT);
      int[] shown =
          IntStream.range(0, RunBuilder.SEAT_COUNT)
              .filter(seat -> (shownBits >> seat & 1) == 1)
              .toArray();
      run.addAcceptedRead(sendMillis, ageMillis, shown);
      long coveredUntilMillis = Math.max(sendMillis - ageMillis, sendMillis + 10 - 2000);
      boolean stale =
          IntStream.range(0, RunBuilder.SEAT_COUNT)
              .anyMatch(
                  seat ->
                      (shownBits >> seat & 1) == 0
                          && acknowledgedMillis[seat] < coveredUntilMillis);
      expectedCount += stale ? 1 : 0;
    }
    assertThat(run.checkRun().getPromise(STALENESS).violationCount())
        .isPositive()
        .isEqualTo(expectedCount);
  }
}
