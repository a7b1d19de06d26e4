package dev.marisol.controls.retry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.marisol.controls.ManualClock;
import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class AmplificationLimiterTest {
  private static final double RETRY_RATIO = 0.08;
  private static final Duration STEP = Duration.ofMillis(10);
  private static final int WINDOW_STEP_COUNT = 1000;

  private final ManualClock clock = new ManualClock();

  /** The request rate and the hit ratio jump at random, and every retry that is granted is sent. */
  @Property(tries = 100, seed = "1")
  void noWindowExceedsTheBoundWhileCreditVariesTwentyfold(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    AmplificationLimiter limiter = createLimiter();
    int stepCount = 4 * WINDOW_STEP_COUNT;
    long[] requestTotals = new long[stepCount];
    long[] attemptTotals = new long[stepCount];
    int requestCount = 1;
    boolean isHit = false;
    boolean isFailing = false;
    for (int step = 1; step < stepCount; step++) {
      if (random.nextInt(400) == 0) {
        isHit = random.nextInt(4) == 0;
        requestCount = isHit || random.nextBoolean() ? 1 : random.nextInt(2, 21);
        isFailing = random.nextBoolean();
      }
      clock.advance(STEP);
      recordRequests(limiter, requestCount, !isHit, Duration.ZERO);
      requestTotals[step] = requestTotals[step - 1] + requestCount;
      attemptTotals[step] =
          attemptTotals[step - 1]
              + (isHit ? 0 : requestCount)
              + (isFailing ? acquireAllRetries(limiter) : 0);
    }

    for (int end = WINDOW_STEP_COUNT; end < stepCount; end++) {
      int start = end - WINDOW_STEP_COUNT;
      assertThat((double) (attemptTotals[end] - attemptTotals[start]))
          .isLessThanOrEqualTo(
              (1 + RETRY_RATIO) * (double) (requestTotals[end] - requestTotals[start]));
    }
  }

  @Test
  void grantsNearlyTheWholeRatioAtSteadyRate() {
    assertThat(countSteadyRetries(createLimiter(), 1)).isBetween(790, 800);
  }

  @Test
  void requestWithoutAttemptPaysForOneRetry() {
    AmplificationLimiter limiter = createLimiter();
    assertThat(limiter.tryAcquireRetry()).isFalse();
    for (int count = 0; count < 10; count++) {
      limiter.recordRequest(/* wasAttempted= */ false, 0);
      assertThat(acquireAllRetries(limiter)).isEqualTo(1);
    }

    limiter.refundRetry();

    assertThat(acquireAllRetries(limiter)).isEqualTo(1);
  }

  @Test
  void attemptsThatPauseMovedIntoWindowReplaceItsRetries() {
    AmplificationLimiter limiter = createLimiter();
    clock.advance(Duration.ofMillis(500));
    recordRequests(limiter, 500, true, Duration.ofMillis(500));

    assertThat(500 + countSteadyRetries(limiter, 0.95)).isLessThanOrEqualTo(800);
  }

  /** Some requests wait out a pause, and every first attempt and retry that is granted is sent. */
  @Property(tries = 50, seed = "1")
  void noWindowExceedsTheBoundWhenPausesDelayFirstAttempts(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    AmplificationLimiter limiter = createLimiter();
    int requestCount = random.nextInt(2, 10);
    int delayedCount = random.nextInt(1, requestCount + 1);
    int pauseStart = WINDOW_STEP_COUNT + random.nextInt(100);
    int pauseEnd = pauseStart + random.nextInt(20, 600);
    long[] attemptTotals = new long[4 * WINDOW_STEP_COUNT];
    int grantedCount = 0;
    for (int step = 1; step < attemptTotals.length; step++) {
      clock.advance(STEP);
      int attemptCount = requestCount - (step >= pauseStart && step < pauseEnd ? delayedCount : 0);
      recordRequests(limiter, attemptCount, true, Duration.ZERO);
      for (int index = 0;
          step == pauseEnd && index < delayedCount * (pauseEnd - pauseStart);
          index++) {
        long ageNanos = STEP.toNanos() * (pauseEnd - pauseStart - index / delayedCount);
        boolean isGranted = limiter.tryAcquireFirstAttempt(ageNanos);
        limiter.recordRequest(isGranted, ageNanos);
        grantedCount += isGranted ? 1 : 0;
      }
      attemptTotals[step] =
          attemptTotals[step - 1]
              + attemptCount
              + (step == pauseEnd ? grantedCount : 0)
              + acquireAllRetries(limiter);
    }

    int windowRequestCount = requestCount * WINDOW_STEP_COUNT;
    assertThat(grantedCount).isPositive();
    for (int end = WINDOW_STEP_COUNT; end < attemptTotals.length; end++) {
      // Attempts that are delayed by under a hundredth of the window always pass.
      assertThat((double) (attemptTotals[end] - attemptTotals[end - WINDOW_STEP_COUNT]))
          .isLessThanOrEqualTo((1.01 + RETRY_RATIO) * windowRequestCount);
    }
  }

  /** A load falls up to eightfold as a pause of under 0.8 s ends. */
  @Property(tries = 50, seed = "1")
  void refusalsRepayTheBacklogOfAPauseAfterTheRateFalls(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int laterCount = random.nextInt(1, 4);
    int earlierCount = laterCount * random.nextInt(1, 9);
    int pauseStart = random.nextInt(1, 500);
    int pauseEnd = pauseStart + random.nextInt(10, 80);
    assertBacklogIsRepaid(earlierCount, laterCount, pauseStart, pauseEnd, random.nextBoolean());
  }

  @Test
  @ExpectedToFail(
      value = "Without 0.6 s of steady load before it, a short backlog looks like a batch",
      withExceptions = AssertionError.class)
  void refusalsRepayTheBacklogOfAShortPauseAsALoadBegins() {
    assertBacklogIsRepaid(8, 1, 30, 60, /* isFailing= */ false);
  }

  /** The counts are requests per step, and the pause's start and end are steps. */
  private void assertBacklogIsRepaid(
      int earlierCount, int laterCount, int pauseStart, int pauseEnd, boolean isFailing) {
    AmplificationLimiter limiter = createLimiter();
    long[] requestTotals = new long[3 * WINDOW_STEP_COUNT];
    long[] attemptTotals = new long[requestTotals.length];
    for (int step = 1; step < requestTotals.length; step++) {
      clock.advance(STEP);
      int requestCount = step < pauseEnd ? earlierCount : laterCount;
      int attemptCount = 0;
      for (int start = pauseStart; step == pauseEnd && start < pauseEnd; start++) {
        attemptCount += sendRequests(limiter, earlierCount, STEP.multipliedBy(pauseEnd - start));
      }
      if (step < pauseStart || step >= pauseEnd) {
        attemptCount += sendRequests(limiter, requestCount, Duration.ZERO);
        attemptCount += isFailing ? acquireAllRetries(limiter) : 0;
      }
      requestTotals[step] = requestTotals[step - 1] + requestCount;
      attemptTotals[step] = attemptTotals[step - 1] + attemptCount;
    }

    for (int end = WINDOW_STEP_COUNT; end < requestTotals.length; end++) {
      int start = end - WINDOW_STEP_COUNT;
      assertThat((double) (attemptTotals[end] - attemptTotals[start]))
          .isLessThanOrEqualTo(
              (1.01 + RETRY_RATIO) * (double) (requestTotals[end] - requestTotals[start]));
    }
  }

  /** Random arrivals on a link of 0 to 500 ms, with or without as many retries as are granted. */
  @Property(tries = 30, seed = "1")
  void steadyLoadLosesNoFirstAttempt(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    AmplificationLimiter limiter = createLimiter();
    int meanCount = random.nextInt(1, 6);
    Duration age = Duration.ofMillis(random.nextInt(500));
    boolean isFailing = random.nextBoolean();
    for (int step = 0; step < 3 * WINDOW_STEP_COUNT; step++) {
      clock.advance(STEP);
      int requestCount = random.nextInt(2 * meanCount + 1);
      assertThat(sendRequests(limiter, requestCount, age)).isEqualTo(requestCount);
      if (isFailing) {
        acquireAllRetries(limiter);
      }
    }
  }

  /**
   * Batches that take up to 0.4 s to handle, between which another client sends single requests.
   */
  @Property(tries = 50, seed = "1")
  void promptBatchesLoseNoFirstAttempt(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    AmplificationLimiter limiter = createLimiter();
    int periodStepCount = random.nextInt(100, 1500);
    for (int step = 0; step < 3 * WINDOW_STEP_COUNT; step++) {
      clock.advance(STEP);
      if (step % periodStepCount == 0) {
        int batchSize = random.nextInt(20, 200);
        assertThat(sendRequests(limiter, batchSize, Duration.ofMillis(random.nextInt(400))))
            .isEqualTo(batchSize);
      } else if (step % 10 == 0) {
        assertThat(sendRequests(limiter, 1, Duration.ZERO)).isEqualTo(1);
      }
    }
  }

  /** Each batch of 20 earns 1.8 retries, and is answered 40 ms after its attempts. */
  @Test
  void batchesEarnRetries() {
    AmplificationLimiter limiter = createLimiter();
    Duration latency = Duration.ofMillis(40);
    int retryCount = 0;
    clock.advance(Duration.ofMillis(80));
    for (int second = 0; second < 60; second++) {
      retryCount += acquireAllRetries(limiter);
      for (int count = 0; count < 20; count++) {
        limiter.tryAcquireFirstAttempt(0);
      }
      clock.advance(latency);
      recordRequests(limiter, 20, true, latency);
      clock.advance(Duration.ofSeconds(1).minus(latency));
    }

    assertThat(retryCount).isGreaterThan(40);
  }

  @ParameterizedTest
  @ValueSource(ints = {130, 300})
  void retriesBetweenFrequentBatchesKeepTheBound(int periodMillis) {
    assertBoundWithBatches(periodMillis);
  }

  /** A window that begins while a batch is in transit holds its attempts, but not its requests. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void retriesBetweenInfrequentBatchesKeepTheBound() {
    assertBoundWithBatches(700);
  }

  private void assertBoundWithBatches(int periodMillis) {

    AmplificationLimiter limiter = createLimiter();
    Duration transit = Duration.ofMillis(20);
    int[] requestCounts = new int[60_000];
    int[] attemptCounts = new int[60_000];
    for (int millis = 0; millis < 59_000; millis += periodMillis) {
      requestCounts[millis] = 20;
      attemptCounts[millis + 20] = acquireAllRetries(limiter);
      for (int count = 0; count < 20; count++) {
        attemptCounts[millis + 20] += limiter.tryAcquireFirstAttempt(0) ? 1 : 0;
      }
      clock.advance(transit.multipliedBy(2));
      recordRequests(limiter, 20, true, transit.multipliedBy(2));
      clock.advance(Duration.ofMillis(periodMillis).minus(transit.multipliedBy(2)));
    }

    double maxRatio = 0;
    for (int start = 0; start < 48_000; start += 10) {
      maxRatio =
          Math.max(
              maxRatio,
              (double) Arrays.stream(attemptCounts, start, start + 10_000).sum()
                  / Arrays.stream(requestCounts, start, start + 10_000).sum());
    }
    assertThat(maxRatio).isLessThanOrEqualTo(1.1);
  }

  /** The wait before the attempts spans the start of a bucket, and so does the one after them. */
  @ParameterizedTest
  @ValueSource(ints = {10, 300})
  void batchesThatWaitBrieflyEarnRetries(int replyMillis) {
    AmplificationLimiter limiter = createLimiter();
    Duration wait = Duration.ofMillis(15);
    int retryCount = 0;
    clock.advance(Duration.ofMillis(110));
    for (int second = 0; second < 60; second++) {
      retryCount += acquireAllRetries(limiter);
      for (int count = 0; count < 20; count++) {
        limiter.tryAcquireFirstAttempt(wait.toNanos());
      }
      clock.advance(Duration.ofMillis(replyMillis));
      recordRequests(limiter, 20, true, wait.plusMillis(replyMillis));
      clock.advance(Duration.ofMillis(1000 - replyMillis));
    }

    assertThat(retryCount).isBetween(40, 96);
  }

  /** The windows that begin in such a wait hold eleven batches' attempts for ten's requests. */
  @Test
  @ExpectedToFail(
      value = "A batch that waits 100 ms for its attempts uses a whole window's credit",
      withExceptions = AssertionError.class)
  void batchesThatWaitLongEarnRetries() {
    AmplificationLimiter limiter = createLimiter();
    int retryCount = 0;
    for (int second = 0; second < 60; second++) {
      clock.advance(Duration.ofSeconds(1));
      retryCount += acquireAllRetries(limiter);
      sendRequests(limiter, 20, Duration.ofMillis(200));
    }

    assertThat(retryCount).isGreaterThan(40);
  }

  /** A pause of the service holds attempts that were sent in time. */
  @Test
  void attemptsOfASteadyLoadWithLateRepliesReplaceRetries() {
    AmplificationLimiter limiter = createLimiter();
    for (int step = 0; step < WINDOW_STEP_COUNT; step++) {
      sendRequests(limiter, 10, Duration.ZERO);
      clock.advance(STEP);
    }
    for (int step = 0; step < 30; step++) {
      for (int count = 0; count < 10; count++) {
        limiter.tryAcquireFirstAttempt(0);
      }
      clock.advance(STEP);
    }
    for (int step = 30; step > 0; step--) {
      recordRequests(limiter, 10, true, STEP.multipliedBy(step));
    }

    assertThat(300 + countSteadyRetries(limiter, 1)).isLessThanOrEqualTo(820);
  }

  @Test
  void retriesOfASingleUserCostNoLaterFirstAttempt() {
    AmplificationLimiter limiter = createLimiter();
    recordRequests(limiter, 1, false, Duration.ZERO);
    sendRequests(limiter, 1, Duration.ZERO);
    assertThat(acquireAllRetries(limiter)).isPositive();

    for (int count = 0; count < 20; count++) {
      clock.advance(Duration.ofMillis(700));
      assertThat(sendRequests(limiter, 1, Duration.ofMillis(20))).isEqualTo(1);
    }
  }

  @Test
  void delayedFirstAttemptsMayUseTheCreditOfTheRestOfAWindow() {
    AmplificationLimiter limiter = createLimiter();
    countSteadyRetries(limiter, 1);
    clock.advance(Duration.ofSeconds(1));

    long grantedCount =
        IntStream.range(0, 1000)
            .filter(index -> limiter.tryAcquireFirstAttempt(Duration.ofSeconds(1).toNanos()))
            .count();

    assertThat(grantedCount).isBetween(650L, 720L);
  }

  @Test
  void burstWithAShortDelayPasses() {
    AmplificationLimiter limiter = createLimiter();
    countSteadyRetries(limiter, 1);

    for (int count = 0; count < 10_000; count++) {
      assertThat(limiter.tryAcquireFirstAttempt(Duration.ofMillis(700).toNanos())).isTrue();
    }
  }

  @Test
  void refusesInvalidArgumentsByName() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new AmplificationLimiter(Double.NaN, STEP, clock))
        .withMessageContaining("retryRatio");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new AmplificationLimiter(0, Duration.ZERO, clock))
        .withMessageContaining("window");
  }

  private AmplificationLimiter createLimiter() {
    return new AmplificationLimiter(RETRY_RATIO, STEP.multipliedBy(WINDOW_STEP_COUNT), clock);
  }

  private int countSteadyRetries(AmplificationLimiter limiter, double windowShare) {
    int retryCount = 0;
    for (int step = 0; step < windowShare * WINDOW_STEP_COUNT; step++) {
      recordRequests(limiter, 10, true, Duration.ZERO);
      retryCount += acquireAllRetries(limiter);
      clock.advance(STEP);
    }
    return retryCount;
  }

  private static void recordRequests(
      AmplificationLimiter limiter, int requestCount, boolean wasAttempted, Duration age) {
    for (int count = 0; count < requestCount; count++) {
      limiter.recordRequest(wasAttempted, age.toNanos());
    }
  }

  /** Returns how many of the requests were granted their first attempt. */
  private static int sendRequests(AmplificationLimiter limiter, int requestCount, Duration age) {
    int grantedCount = 0;
    for (int count = 0; count < requestCount; count++) {
      boolean isGranted = limiter.tryAcquireFirstAttempt(age.toNanos());
      limiter.recordRequest(isGranted, age.toNanos());
      grantedCount += isGranted ? 1 : 0;
    }
    return grantedCount;
  }

  private static int acquireAllRetries(AmplificationLimiter limiter) {
    int retryCount = 0;
    while (limiter.tryAcquireRetry()) {
      retryCount++;
    }
    return retryCount;
  }
}
