package dev.marisol.testbed.load;

import static dev.marisol.checker.history.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The journeys have two requests, and the measured period ends at 60 s. */
class FinalJourneySampleTest {
  private final FinalJourneySample sample = new FinalJourneySample(2);

  @ParameterizedTest
  @CsvSource({
    "100, 100, 1, 0, true",
    "100, 99, 0, 0, false",
    "1000, 800, 0, 0, true",
    "1000, 750, 0, 0, false",
    "1000, 1000, 11, 0, false",
    "1000, 1000, 0, 1, false",
    "10, 0, 990, 0, true",
    "10, 0, 989, 0, false",
    "0, 0, 99, 0, false",
    "0, 0, 1000, 1, false"
  })
  void isConclusiveOnlyIfNearlyAllSucceedOrFail(
      int firstCount, int secondCount, int failureCount, int ticketCount, boolean expected) {
    addRequests(55, firstCount, secondCount, failureCount);
    for (int index = 0; index < ticketCount; index++) {
      sample.addTicket(55 * SECOND);
    }
    sample.endMeasurementAfter(60 * SECOND);

    assertThat(sample.isConclusive()).isEqualTo(expected);
  }

  @Test
  void coversTheFinalPeriodAndTheWholeTail() {
    addRequests(41, 1000, 1000, 0);
    addRequests(49, 0, 0, 50);
    addRequests(50, 100, 50, 0);
    sample.endMeasurementAfter(60 * SECOND);
    assertThat(sample.isConclusive()).isFalse();

    addRequests(72, 0, 50, 0);

    assertThat(sample.isConclusive()).isTrue();
  }

  private void addRequests(int second, int firstCount, int secondCount, int failureCount) {
    for (int index = 0; index < firstCount + secondCount; index++) {
      sample.addAnswer(second * SECOND, index < firstCount ? 0 : 1);
    }
    for (int index = 0; index < failureCount; index++) {
      sample.addFailure(second * SECOND);
    }
  }
}
