package dev.marisol.controls.retry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.marisol.controls.ManualClock;
import dev.marisol.testing.SlowSimulation;
import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@SlowSimulation
class AmplificationLimiterTest {
  private static final double RETRY_RATIO = 0.08;
  private static final Duration STEP = Duration.ofMillis(10);
  private static final int WINDOW_STEP_COUNT = 1000;

  /**
   * Drives a limiter in steps, and counts requests by their start and attempts by their sending.
   */
  private static final class Load {
    private static final int MAX_STEP_COUNT = 8 * WINDOW_STEP_COUNT;

    final ManualClock clock = new ManualClock();
    final AmplificationLimiter limiter =
        new AmplificationLimiter(RETRY_RATIO, STEP.multipliedBy(WINDOW_STEP_COUNT), clock);
    final long[] requestCounts = new long[MAX_STEP_COUNT];
    final long[] attemptCounts = new long[MAX_STEP_COUNT];
    int step;
    int refusalCount;

    void advanceSteps(int stepCount) {
      step += stepCount;
      clock.advance(STEP.multipliedBy(stepCount));
    }

    /** Sends requests that need an attempt, and began {@code ageStepCount} steps ago. */
    void sendRequests(int requestCount, int ageStepCount) {
      for (int count = 0; count < requestCount; count++) {
        recordRequest(ageStepCount, /* isCacheable= */ false);
        if (limiter.tryAcquireFirstAttempt(STEP.toNanos() * ageStepCount)) {
          attemptCounts[step]++;
        } else {
          refusalCount++;
        }
      }
    }

    void recordHits(int requestCount, int ageStepCount) {
      for (int count = 0; count < requestCount; count++) {
        recordRequest(ageStepCount, /* isCacheable= */ true);
      }
    }

    private void recordRequest(int ageStepCount, boolean isCacheable) {
      requestCounts[Math.max(0, step - ageStepCount)]++;
      limiter.recordRequest(STEP.toNanos() * ageStepCount, isCacheable);
    }

    /** Sends every retry that the limiter grants, and returns their number. */
    int sendAllRetries() {
      int retryCount = 0;
      while (limiter.tryAcquireRetry()) {
        retryCount++;
      }
      attemptCounts[step] += retryCount;
      return retryCount;
    }

    /** Sends {@code requestCount} prompt requests in each step, and returns the retries. */
    int runSteadily(int stepCount, int requestCount, boolean isFailing) {
      int retryCount = 0;
      for (int count = 0; count < stepCount; count++) {
        sendRequests(requestCount, 0);
        retryCount += isFailing ? sendAllRetries() : 0;
        advanceSteps(1);
      }
      return retryCount;
    }

    /** Delays {@code delayedCount} requests of each step until the last, beside the prompt ones. */
    void runPause(int stepCount, int delayedCount, int promptCount, boolean isFailing) {
      runSteadily(stepCount, promptCount, isFailing);
      for (int age = stepCount; age > 0; age--) {
        sendRequests(delayedCount, age);
      }
    }

    double computeMaxRatio() {
      long[] requestTotals = requestCounts.clone();
      long[] attemptTotals = attemptCounts.clone();
      Arrays.parallelPrefix(requestTotals, Long::sum);
      Arrays.parallelPrefix(attemptTotals, Long::sum);
      double maxRatio = 0;
      for (int end = WINDOW_STEP_COUNT; end < step; end++) {
        int start = end - WINDOW_STEP_COUNT;
        maxRatio =
            Math.max(
                maxRatio,
                (double) (attemptTotals[end] - attemptTotals[start])
                    / (double) (requestTotals[end] - requestTotals[start]));
      }
      return maxRatio;
    }
  }

  /** The request rate and the hit ratio jump at random, and every retry that is granted is sent. */
  @Property(tries = 30, seed = "1")
  void noWindowExceedsTheBoundWhileCreditVariesTwentyfold(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Load load = new Load();
    int requestCount = 1;
    boolean isHit = false;
    boolean isFailing = false;
    while (load.step < 4 * WINDOW_STEP_COUNT) {
      if (random.nextInt(400) == 0) {
        isHit = random.nextInt(4) == 0;
        requestCount = isHit || random.nextBoolean() ? 1 : random.nextInt(2, 21);
        isFailing = random.nextBoolean();
      }
      load.recordHits(isHit ? requestCount : 0, 0);
      load.runSteadily(1, isHit ? 0 : requestCount, isFailing);
    }

    assertThat(load.computeMaxRatio()).isLessThanOrEqualTo(1 + RETRY_RATIO);
  }

  /** Some or all requests wait for up to 14 s, at any time after the start of the load. */
  @Property(tries = 30, seed = "1")
  void noWindowExceedsTheBoundWhenPausesDelayFirstAttempts(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Load load = new Load();
    int requestCount = random.nextInt(2, 10);
    int delayedCount = random.nextInt(1, requestCount + 1);
    boolean isFailing = random.nextBoolean();
    load.runSteadily(random.nextInt(1200), requestCount, isFailing);
    load.runPause(random.nextInt(20, 1400), delayedCount, requestCount - delayedCount, isFailing);
    load.runSteadily(2 * WINDOW_STEP_COUNT, requestCount, isFailing);

    assertThat(load.computeMaxRatio()).isLessThanOrEqualTo(1 + RETRY_RATIO);
  }

  /** A load falls up to eightfold as a pause of under 0.8 s ends. */
  @Property(tries = 50, seed = "1")
  void refusalsRepayTheBacklogOfAPauseAfterTheRateFalls(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Load load = new Load();
    int laterCount = random.nextInt(1, 4);
    int earlierCount = laterCount * random.nextInt(1, 9);
    load.runSteadily(random.nextInt(1, 500), earlierCount, /* isFailing= */ false);
    load.runPause(random.nextInt(10, 80), earlierCount, 0, /* isFailing= */ false);
    load.runSteadily(2 * WINDOW_STEP_COUNT, laterCount, random.nextBoolean());

    assertThat(load.computeMaxRatio()).isLessThanOrEqualTo(1 + RETRY_RATIO);
  }

  @Test
  void refusalsRepayTheBacklogOfAShortPauseAsALoadBegins() {
    Load load = new Load();
    load.runSteadily(30, 8, /* isFailing= */ false);
    load.runPause(30, 8, 0, /* isFailing= */ false);
    load.runSteadily(2 * WINDOW_STEP_COUNT, 1, /* isFailing= */ false);

    assertThat(load.computeMaxRatio()).isLessThanOrEqualTo(1 + RETRY_RATIO);
  }

  /**
   * A surge that lasts under a second, or overloads the host, arrives unevenly and a little late.
   */
  @ParameterizedTest
  @ValueSource(ints = {6, 9, 25, 39})
  void refusalsRepayTheDelayedAttemptsOfAShortSurge(int ageStepCount) {
    Load load = new Load();
    load.runSteadily(500, 1, /* isFailing= */ false);
    load.advanceSteps(ageStepCount);
    load.sendRequests(250, ageStepCount);
    load.runSteadily(2 * WINDOW_STEP_COUNT, 1, /* isFailing= */ false);

    assertThat(load.computeMaxRatio()).isLessThanOrEqualTo(1 + RETRY_RATIO);
    // The bound needs 250 - 0.08 * 1,000 refusals.
    assertThat(load.refusalCount).isBetween(170, 190);
  }

  /** The backlog of a sixtyfold surge exceeds all requests of the window after it. */
  @Property(tries = 50, seed = "1")
  void surgeLeavesNoMoreDebtThanTheEarlierRateRepays(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Load load = new Load();
    load.runSteadily(random.nextInt(500, 1500), 1, /* isFailing= */ false);
    load.runSteadily(random.nextInt(200), 60, /* isFailing= */ false);
    load.runPause(random.nextInt(6, 200), 60, 0, /* isFailing= */ false);
    load.runSteadily(2 * WINDOW_STEP_COUNT, 1, random.nextBoolean());

    assertThat(load.computeMaxRatio()).isLessThanOrEqualTo(1 + RETRY_RATIO);
  }

  /** The balancer then sends every request to another process, whose window earns 80 attempts. */
  @Test
  void shortSurgeLeavesNoDebtThatNeedsRefusals() {
    Load load = new Load();
    load.runSteadily(500, 1, /* isFailing= */ false);
    load.runSteadily(150, 60, /* isFailing= */ false);
    load.runPause(50, 60, 0, /* isFailing= */ false);

    assertThat(load.attemptCounts[load.step]).isBetween(70L, 85L);
  }

  @Test
  void steepRiseBehindASlightlySlowLinkLosesNothing() {
    Load load = new Load();
    load.runSteadily(2 * WINDOW_STEP_COUNT, 1, /* isFailing= */ false);
    while (load.step < 4 * WINDOW_STEP_COUNT) {
      load.sendRequests(30, 12);
      load.advanceSteps(1);
    }

    assertThat(load.refusalCount).isZero();
  }

  @Test
  void lastingRiseBehindASlowLinkLosesNothingAfterOneWindow() {
    Load load = new Load();
    load.runSteadily(2 * WINDOW_STEP_COUNT, 1, /* isFailing= */ false);
    while (load.step < 4 * WINDOW_STEP_COUNT) {
      load.refusalCount = load.step < 3 * WINDOW_STEP_COUNT + 100 ? 0 : load.refusalCount;
      load.sendRequests(3, 40);
      load.advanceSteps(1);
    }

    assertThat(load.refusalCount).isZero();
  }

  @Test
  void longPauseLosesLittleMoreThanTheBoundRequires() {
    Load load = new Load();
    load.runSteadily(WINDOW_STEP_COUNT, 10, /* isFailing= */ false);
    load.runPause(300, 10, 0, /* isFailing= */ false);
    load.runSteadily(2 * WINDOW_STEP_COUNT, 10, /* isFailing= */ false);

    // The bound needs 3,000 - 0.08 * 10,000 refusals.
    assertThat(load.refusalCount).isBetween(2150, 2400);
  }

  @Test
  void pauseLosesNoMissIfMostRequestsAreHits() {
    Load load = new Load();
    load.advanceSteps(400);
    for (int age = 400; age > 0; age--) {
      load.recordHits(9, age);
      load.sendRequests(1, age);
    }

    assertThat(load.refusalCount).isZero();
  }

  /** The reads that the caller sheds are requests too, so the bound needs no refusal. */
  @Test
  void writesLoseNothingWhileAnOverloadedCallerShedsAllReads() {
    Load load = new Load();
    while (load.step < 2 * WINDOW_STEP_COUNT) {
      boolean isShedding = load.step >= WINDOW_STEP_COUNT && load.step < WINDOW_STEP_COUNT + 800;
      load.recordHits(isShedding ? 0 : 90, 70);
      load.sendRequests(isShedding ? 1 : 10, 70);
      load.advanceSteps(1);
    }

    assertThat(load.refusalCount).isZero();
  }

  @Test
  void grantsNearlyTheWholeRatioAtSteadyRate() {
    Load load = new Load();

    assertThat(load.runSteadily(3 * WINDOW_STEP_COUNT, 10, /* isFailing= */ true))
        .isBetween(2150, 2500);
    assertThat(load.computeMaxRatio()).isBetween(1.072, 1 + RETRY_RATIO);
  }

  @Test
  void requestWithoutAttemptPaysForOneRetry() {
    Load load = new Load();
    assertThat(load.sendAllRetries()).isZero();
    for (int count = 0; count < 10; count++) {
      load.recordHits(1, 0);
      assertThat(load.sendAllRetries()).isEqualTo(1);
      load.advanceSteps(10);
    }
  }

  @Test
  void refundedAttemptsAndRemovedRequestsDoNotCount() {
    Load load = new Load();
    load.sendRequests(1, 0);
    load.limiter.refundFirstAttempt(0);
    assertThat(load.sendAllRetries()).isEqualTo(1);

    load.limiter.refundRetry();
    assertThat(load.sendAllRetries()).isEqualTo(1);

    load.limiter.refundRetry();
    load.limiter.removeRequest(0);
    assertThat(load.sendAllRetries()).isZero();
  }

  /** Random arrivals on a link of 0 to 500 ms, with or without as many retries as are granted. */
  @Property(tries = 30, seed = "1")
  void steadyLoadLosesNoFirstAttempt(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Load load = new Load();
    int meanCount = random.nextInt(1, 6);
    int ageStepCount = random.nextInt(50);
    boolean isFailing = random.nextBoolean();
    while (load.step < 3 * WINDOW_STEP_COUNT) {
      load.sendRequests(random.nextInt(2 * meanCount + 1), ageStepCount);
      load.runSteadily(1, 0, isFailing);
    }

    // From 400 ms on, chance can put more attempts in transit than a window of 1,000 requests
    // earns.
    assertThat(load.refusalCount).isLessThanOrEqualTo(ageStepCount < 40 ? 0 : 15);
  }

  /** Batches take up to 50 ms to handle, and another client sends single requests between them. */
  @Property(tries = 50, seed = "1")
  void promptBatchesLoseNoFirstAttempt(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Load load = new Load();
    int periodStepCount = random.nextInt(100, 1500);
    while (load.step < 3 * WINDOW_STEP_COUNT) {
      load.advanceSteps(1);
      if (load.step % periodStepCount == 0) {
        load.sendRequests(random.nextInt(20, 200), random.nextInt(6));
      } else if (load.step % 10 == 0) {
        load.sendRequests(1, 0);
      }
    }

    assertThat(load.refusalCount).isZero();
  }

  /** A window that begins during the wait of one batch has 180 requests, and earns 14 attempts. */
  @Test
  void delayedBatchesKeepTheBoundAndLoseFewRequests() {
    Load load = new Load();
    for (int second = 0; second < 60; second++) {
      load.advanceSteps(100);
      load.sendRequests(20, 20);
    }

    assertThat(load.refusalCount).isLessThan(90);
    assertThat(load.computeMaxRatio()).isLessThanOrEqualTo(1 + RETRY_RATIO);
  }

  /** A window that begins while a batch is in transit holds its attempts, but not its requests. */
  @ParameterizedTest
  @ValueSource(ints = {13, 30, 70})
  void retriesBetweenBatchesKeepTheBound(int periodStepCount) {
    Load load = new Load();

    int retryCount = countRetriesBetweenBatches(load, periodStepCount, 2);

    assertThat(retryCount).isPositive();
    assertThat(load.computeMaxRatio()).isLessThanOrEqualTo(1 + RETRY_RATIO);
  }

  private static int countRetriesBetweenBatches(Load load, int periodStepCount, int ageStepCount) {
    int retryCount = 0;
    load.advanceSteps(28);
    while (load.step < 6 * WINDOW_STEP_COUNT) {
      retryCount += load.sendAllRetries();
      load.sendRequests(20, ageStepCount);
      load.advanceSteps(4);
      for (int count = 0; count < 20; count++) {
        load.limiter.recordReply(4 * STEP.toNanos());
      }
      load.advanceSteps(periodStepCount - 4);
    }
    return retryCount;
  }

  /** A pause of the service holds 300 attempts that were sent in time. */
  @Test
  void attemptsWithSlowRepliesReplaceRetries() {
    Load load = new Load();
    load.runSteadily(WINDOW_STEP_COUNT + 30, 10, /* isFailing= */ false);
    for (int count = 0; count < 300; count++) {
      load.limiter.recordReply(STEP.toNanos() * (30 - count / 10));
    }

    assertThat(300 + load.runSteadily(WINDOW_STEP_COUNT, 10, /* isFailing= */ true))
        .isBetween(680, 800);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 30})
  void singleUserLosesNoFirstAttemptAfterARetry(int ageStepCount) {
    Load load = new Load();
    load.recordHits(1, 0);
    load.sendRequests(1, 0);
    assertThat(load.sendAllRetries()).isPositive();

    for (int count = 0; count < 20; count++) {
      load.advanceSteps(70);
      load.sendRequests(1, ageStepCount);
    }

    assertThat(load.refusalCount).isZero();
  }

  @Test
  void delayedBurstPassesIfAWindowEarnsIt() {
    Load load = new Load();
    load.runSteadily(WINDOW_STEP_COUNT, 10, /* isFailing= */ false);

    load.sendRequests(600, 70);

    assertThat(load.refusalCount).isZero();
  }

  @Test
  void refusesInvalidArgumentsByName() {
    ManualClock clock = new ManualClock();
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new AmplificationLimiter(Double.NaN, STEP, clock))
        .withMessageContaining("retryRatio");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new AmplificationLimiter(0, Duration.ZERO, clock))
        .withMessageContaining("window");
  }
}
