package dev.marisol.controls.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class FailureRatesTest {
  private static final int ENDPOINT_COUNT = 4;

  private final FailureRates rates = new FailureRates(ENDPOINT_COUNT, 0.2);

  @Test
  void reportsEndpointOnlyOnceItsRateExceedsTheMinimum() {
    // After n failures the rate is 1 - (31/32)^n, which passes 0.2 at n = 8.
    assertThat(recordRounds(7, Set.of(2))).isEmpty();
    assertThat(recordRounds(1, Set.of(2))).containsExactly(2);
  }

  @Test
  void reportsNoEndpointWhenMostFail() {
    assertThat(recordRounds(100, Set.of(0, 1, 2))).isEmpty();
  }

  @Test
  void reportsNoEndpointUntilItsSiblingsHaveSucceededSinceTheFirstFailure() {
    recordRounds(10, Set.of());
    for (int callIndex = 0; callIndex < 100; callIndex++) {
      assertThat(rates.recordFailure(3)).isFalse();
    }
    assertThat(recordRounds(1, Set.of(3))).containsExactly(3);
  }

  @Test
  void successesLowerTheRate() {
    assertThat(recordRounds(100, Set.of(1))).containsExactly(1);
    recordRounds(100, Set.of());
    assertThat(recordRounds(1, Set.of(1))).isEmpty();
  }

  /** Calls each endpoint once a round, and returns the indexes that were reported as outliers. */
  private Set<Integer> recordRounds(int roundCount, Set<Integer> failingIndexes) {
    Set<Integer> outliers = new TreeSet<>();
    for (int callIndex = 0; callIndex < roundCount * ENDPOINT_COUNT; callIndex++) {
      int index = callIndex % ENDPOINT_COUNT;
      if (!failingIndexes.contains(index)) {
        rates.recordSuccess(index);
      } else if (rates.recordFailure(index)) {
        outliers.add(index);
      }
    }
    return outliers;
  }
}
