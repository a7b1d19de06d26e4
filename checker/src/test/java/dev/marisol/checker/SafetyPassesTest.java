package dev.marisol.checker;

import static dev.marisol.checker.history.Attempt.NO_SEAT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.history.Outcome;
import dev.marisol.checker.history.ReadBack;
import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.RunResult;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @Test
  void rejectsReadBackWithoutBooking() throws IOException {
    run.bookingsPerSecond = 10;
    run.addWrite(writer -> writer.writeReadBack(ReadBack.createAbsent(1_000_000)));
    run.writeFiles();

    assertThat(RunChecker.checkRun(List.of(directory), description -> 100).invalidReasons())
        .anyMatch(reason -> reason.contains("sent no booking"));
  }
}
