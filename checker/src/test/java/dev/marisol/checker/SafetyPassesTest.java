package dev.marisol.checker;

import static dev.marisol.checker.history.Attempt.NO_SEAT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.history.Outcome;
import dev.marisol.checker.history.ReadBack;
import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.PromiseResult;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.RunResult;
import dev.marisol.testing.SlowSimulation;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@SlowSimulation
class SafetyPassesTest extends RunTest {
  @ParameterizedTest
  @ValueSource(longs = {7, 100, 401})
  void findsTheViolationsOfOnePass(long maxBookingCount) throws IOException {
    run.bookingsPerSecond = 10;
    run.addSale(12_000, 0);
    run.addSale(13_000, 0);
    run.addBooking(14_000, Outcome.BOOKED, 1).addReadBack(NO_SEAT);
    run.addAcceptedRead(20_000, 0);
    RunResult expected = run.checkRun();

    RunResult actual = RunChecker.checkRun(List.of(directory), description -> maxBookingCount);

    assertThat(List.of(Promise.DURABILITY, Promise.NO_DOUBLE_SALE, Promise.STALENESS))
        .allMatch(promise -> actual.getPromise(promise).status() == PromiseStatus.FAIL);
    assertThat(actual.promises()).isEqualTo(expected.promises());
    assertThat(actual.safety()).isEqualTo(expected.safety());
    assertThat(actual.verdict()).isEqualTo(expected.verdict());
  }

  /** Each seed has its own mix of correct, wrong and missing results, all on one key. */
  @RepeatedTest(40)
  void dividesTheBookingsOfOneKeyWithoutChangingAResult(RepetitionInfo repetition)
      throws IOException {
    Random random = new Random(repetition.getCurrentRepetition() * 7919L);
    double wrongShare = List.of(0.0, 0.02, 0.2).get(random.nextInt(3));
    double missingShare = List.of(0.0, 0.02).get(random.nextInt(2));
    run.addSale(11_000, 0);
    int nextSeat = 1;
    for (long time = 12_000; time < 13_000; time += 10) {
      boolean isSoldOut = nextSeat == RunBuilder.SEAT_COUNT;
      boolean isSaved = !isSoldOut && random.nextInt(25) == 0;
      boolean isWrong = random.nextDouble() < wrongShare;
      Outcome conflict = isSoldOut || isWrong ? Outcome.SOLD_OUT : Outcome.SEAT_TAKEN;
      List<Outcome> outcomes =
          isSaved
              ? List.of(Outcome.BOOKED, Outcome.TIMED_OUT)
              : List.of(Outcome.SEAT_TAKEN, conflict, Outcome.SHED, Outcome.TIMED_OUT);
      Outcome outcome = outcomes.get(random.nextInt(outcomes.size()));
      int seat = isSaved ? nextSeat++ : NO_SEAT;
      int takenSeat = random.nextInt(isWrong ? RunBuilder.SEAT_COUNT : nextSeat);
      RunBuilder.Request request =
          run.addRequest(time)
              .setRequestedSeat(outcome == Outcome.SEAT_TAKEN ? takenSeat : NO_SEAT)
              .addBooking(time, time + 10, outcome, outcome == Outcome.BOOKED ? seat : NO_SEAT);
      if (random.nextDouble() >= missingShare) {
        request.addReadBack(
            random.nextDouble() < wrongShare / 4 ? random.nextInt(-1, nextSeat) : seat);
      }
    }
    run.addAcceptedRead(12_500, 0);
    RunResult expected = run.checkRun();

    RunResult actual = RunChecker.checkRun(List.of(directory), description -> 7);

    expected
        .promises()
        .forEach(
            (promise, result) ->
                assertThat(actual.getPromise(promise))
                    .as(promise.name())
                    .returns(result.status(), PromiseResult::status)
                    .returns(result.violationCount(), PromiseResult::violationCount));
    assertThat(actual.safety()).isEqualTo(expected.safety());
    assertThat(actual.invalidReasons()).isEqualTo(expected.invalidReasons());
  }

  @Test
  void rejectsReadBackWithoutBooking() throws IOException {
    run.bookingsPerSecond = 10;
    run.addWrite(writer -> writer.writeReadBack(ReadBack.createAbsent(1_000_000)));
    run.writeFiles();

    assertThat(RunChecker.checkRun(List.of(directory), description -> 100).invalidReasons())
        .anyMatch(reason -> reason.contains("sent no booking"));
  }
}
