package dev.marisol.controls.retry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.marisol.controls.ManualClock;
import dev.marisol.controls.Mode;
import dev.marisol.controls.Threads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RetryBudgetTest {
  private static final Duration LIFETIME = Duration.ofSeconds(2);

  private final ManualClock clock = new ManualClock();
  private final RetryBudget budget = new RetryBudget(0.125, LIFETIME, clock);

  @Test
  void creditStartsAtZeroAndExpires() {
    assertThat(budget.tryAcquireRetry()).isFalse();
    for (int count = 0; count < 16; count++) {
      budget.recordRequest();
    }
    assertThat(budget.getCredit()).isEqualTo(2);
    clock.advance(LIFETIME);
    assertThat(budget.getCredit()).isEqualTo(1);
    clock.advance(LIFETIME.multipliedBy(4));

    assertThat(budget.tryAcquireRetry()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(doubles = {750, 1_500, 5_000, 45_000})
  void grantsTheRatioWithinOnePercentAtAnyRate(double rate) {
    int requestCount = (int) (10 * rate);
    for (int count = 0; count < requestCount; count++) {
      clock.advance(Duration.ofNanos((long) (1e9 / rate)));
      budget.recordRequest();
      budget.tryAcquireRetry();
    }

    assertThat((double) budget.getGrantedCount())
        .isBetween(0.99 * 0.125 * requestCount, 0.125 * requestCount);
  }

  @Property(tries = 50, seed = "1")
  void manyProcessesTogetherStayWithinTheRatio(
      @ForAll @IntRange(min = 1, max = 50) int processCount,
      @ForAll @IntRange(min = 1, max = 200) int intervalMillis) {
    Random random = new Random(processCount);
    List<RetryBudget> budgets =
        Stream.generate(() -> new RetryBudget(0.1, LIFETIME, clock)).limit(processCount).toList();
    int retryCount = 0;
    for (int requestCount = 1; requestCount <= 1000; requestCount++) {
      clock.advance(Duration.ofMillis(intervalMillis));
      RetryBudget process = budgets.get(random.nextInt(processCount));
      process.recordRequest();
      while (process.tryAcquireRetry()) {
        retryCount++;
      }

      assertThat(10 * retryCount).isLessThanOrEqualTo(requestCount);
    }
  }

  @Test
  void grantsSparseTrafficItsRatioInEveryWindow() {
    RetryBudget sparse = new RetryBudget(0.05, LIFETIME, clock);
    List<Integer> grantIndexes = new ArrayList<>();
    for (int index = 0; index < 500; index++) {
      clock.advance(Duration.ofMillis(200));
      sparse.recordRequest();
      if (sparse.tryAcquireRetry()) {
        grantIndexes.add(index);
      }
    }

    assertThat(grantIndexes).hasSizeBetween(19, 25);
    for (int index = 2; index < grantIndexes.size(); index++) {
      assertThat(grantIndexes.get(index) - grantIndexes.get(index - 2)).isGreaterThanOrEqualTo(50);
    }
  }

  @Test
  void refundsNoMoreThanRequestsEarned() {
    for (int count = 0; count < 16; count++) {
      budget.recordRequest();
    }
    budget.tryAcquireRetry();
    budget.refundRetries(5);
    assertThat(budget.getCredit()).isEqualTo(2);
  }

  @Test
  void threadsSpendEachCreditOnce() throws Exception {
    Threads.runConcurrently(
        8,
        random -> {
          for (int count = 0; count < 10_000; count++) {
            budget.recordRequest();
            budget.tryAcquireRetry();
          }
        });

    assertThat(budget.getGrantedCount()).isEqualTo(10_000);
    assertThat(budget.getDeniedCount()).isEqualTo(70_000);
  }

  @Test
  void observeOnlyCountsDenialsAndOffDoesNot() {
    budget.setMode(Mode.OBSERVE_ONLY);
    assertThat(budget.tryAcquireRetry()).isTrue();
    budget.setMode(Mode.OFF);
    assertThat(budget.tryAcquireRetry()).isTrue();

    assertThat(budget.getDeniedCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(doubles = {-0.1, 1.5, Double.NaN})
  void refusesABadRatioByName(double retryRatio) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new RetryBudget(retryRatio))
        .withMessageContaining("retryRatio");
  }
}
