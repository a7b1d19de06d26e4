package dev.marisol.controls.retry;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.NanoClock;
import java.time.Duration;
import java.util.Arrays;

/**
 * Counts requests by the time at which they began, and attempts by the time at which they were
 * sent. A window's <em>debt</em> is its attempts less the credit of its requests.
 *
 * <p>Whatever caused a debt, a request whose first attempt is refused repays one whole attempt. So
 * a window keeps the bound if enough requests follow, even if their rate is far below the one at
 * which the debt was granted. See journal/repaying-the-bound-with-refusals.md.
 */
final class AttemptLedger {
  /** A window begins with each bucket. */
  private static final int BUCKET_COUNT = 1000;

  /** A younger window has no reliable rate, and a queue that caused its debt may still drain. */
  private static final int MIN_ELAPSED_BUCKET_COUNT = BUCKET_COUNT / 5;

  /** What a window still owes this close to its end is under 2% of its credit. */
  private static final int MAX_ELAPSED_BUCKET_COUNT = BUCKET_COUNT - BUCKET_COUNT / 100;

  /** With fewer requests, one attempt in transit exceeds a bound of 1.1 whatever is refused. */
  private static final int MIN_REQUEST_COUNT = 10;

  /** Fewer retries and delayed attempts are chance, which averages out over a service's callers. */
  private static final int MIN_EXTRA_ATTEMPT_COUNT = 4;

  /** The refusal of an older request is late, and is only worth a debt above the next constant. */
  private static final long MAX_PROMPT_AGE_NANOS = MILLISECONDS.toNanos(40);

  private static final int MIN_DEBT_FOR_LATE_REFUSAL = 8;

  /** Above 1, so that a random dip in the rate refuses nothing. Later refusals make up for it. */
  private static final double CREDIT_TOLERANCE = 1.5;

  /** This many of the expected requests may not arrive. */
  private static final int UNCERTAIN_REQUEST_COUNT = 3;

  /**
   * A shorter wait, of up to 0.4 s in a window of 10 s, is the normal handling of a batch. That
   * causes no debt, or an idle service would refuse the requests after each batch.
   */
  private static final int MIN_BACKLOG_BUCKET_COUNT = BUCKET_COUNT / 25;

  /** From this wait on, the requests of a steady load are a backlog too. */
  private static final int MIN_STEADY_BACKLOG_BUCKET_COUNT = BUCKET_COUNT / 100;

  private static final class Bucket {
    int requestCount;

    /** The requests without an attempt, which includes those that were refused one. */
    int unattemptedCount;

    int refusalCount;

    /** The finished requests of a kind that a cache can answer. */
    int cacheableCount;

    int attemptCount;
  }

  private final double retryRatio;
  private final long bucketNanos;
  private final NanoClock clock;
  private final long originNanos;
  private final Bucket[] buckets = new Bucket[BUCKET_COUNT];
  private long newestNumber;
  private long refusalEndNumber;
  private long backlogEndNumber;
  private long steadyBacklogEndNumber;

  AttemptLedger(double retryRatio, Duration window, NanoClock clock) {
    this.retryRatio = retryRatio;
    this.bucketNanos = window.toNanos() / BUCKET_COUNT;
    this.clock = clock;
    this.originNanos = clock.nanoTime();
    Arrays.setAll(buckets, index -> new Bucket());
  }

  /**
   * Counts a first attempt, and its request that began {@code ageNanos} ago. A short wait counts
   * only as part of a backlog.
   *
   * @param maxSteadyCount the attempts within the wait of a batch that the steady load explains
   */
  void recordFirstAttempt(long ageNanos, int maxSteadyCount) {
    rotateAndGetAge(0);
    if (ageNanos > MIN_BACKLOG_BUCKET_COUNT * bucketNanos) {
      backlogEndNumber = newestNumber + MIN_BACKLOG_BUCKET_COUNT;
    }
    if (ageNanos >= MIN_STEADY_BACKLOG_BUCKET_COUNT * bucketNanos) {
      steadyBacklogEndNumber = newestNumber + MIN_BACKLOG_BUCKET_COUNT;
    }
    boolean isBacklog =
        newestNumber < backlogEndNumber
            || (newestNumber < steadyBacklogEndNumber && countRecentAttempts() < maxSteadyCount);
    getStartBucket(isBacklog ? ageNanos : 0).requestCount++;
    recordRetries(1);
  }

  private long countRecentAttempts() {
    long attemptCount = 0;
    for (int age = 0; age < MIN_BACKLOG_BUCKET_COUNT; age++) {
      attemptCount += buckets[getIndex(age)].attemptCount;
    }
    return attemptCount;
  }

  /** Counts a request that has finished without an attempt. */
  void recordUnattemptedRequest(long ageNanos) {
    Bucket bucket = getStartBucket(ageNanos);
    bucket.requestCount++;
    bucket.unattemptedCount++;
  }

  /** Notes that a request which has just finished was of a kind that a cache can answer. */
  void recordCacheableRequest() {
    getStartBucket(0).cacheableCount++;
  }

  /** Notes that a request will finish without an attempt although it needed one. */
  void recordRefusal(long ageNanos) {
    getStartBucket(ageNanos).refusalCount++;
    refusalEndNumber = newestNumber + BUCKET_COUNT;
  }

  /** Counts retries, or takes them back if {@code count} is negative. */
  void recordRetries(int count) {
    getStartBucket(0).attemptCount += count;
  }

  /** Returns whether a request that began {@code ageNanos} ago must be refused its attempt. */
  boolean isRepaymentDue(long ageNanos) {
    return hasExcessDebt(
        ageNanos,
        ageNanos > MAX_PROMPT_AGE_NANOS ? -MIN_DEBT_FOR_LATE_REFUSAL : 0,
        CREDIT_TOLERANCE);
  }

  /**
   * Returns false well before repayment is due, so that retries do not spend what refusals repay.
   */
  boolean canAffordRetry() {
    return !hasExcessDebt(0, 1, 1);
  }

  /**
   * Returns whether a window that holds a request of {@code ageNanos} owes over {@code tolerance}
   * times the credit that it can still expect, at the rate at which it has earned credit so far.
   */
  private boolean hasExcessDebt(long ageNanos, int addedAttemptCount, double tolerance) {
    long requestAge = rotateAndGetAge(ageNanos);
    long requestCount = 0;
    long unattemptedCount = 0;
    long refusalCount = 0;
    long attemptCount = addedAttemptCount;
    long windowHitCount = countHits();
    int index = getIndex(0);
    for (int age = 0; age < MAX_ELAPSED_BUCKET_COUNT; age++) {
      Bucket bucket = buckets[index];
      index = (index == 0 ? BUCKET_COUNT : index) - 1;
      requestCount += bucket.requestCount;
      unattemptedCount += bucket.unattemptedCount;
      refusalCount += bucket.refusalCount;
      attemptCount += bucket.attemptCount;
      double debt = (double) attemptCount - (1 + retryRatio) * (double) requestCount;
      long elapsedCount = age - requestAge;
      if (debt > 0
          && elapsedCount >= MIN_ELAPSED_BUCKET_COUNT
          && requestCount >= MIN_REQUEST_COUNT
          && attemptCount - (requestCount - unattemptedCount) >= MIN_EXTRA_ATTEMPT_COUNT
          && debt
              > tolerance
                  * estimateCredit(requestCount, unattemptedCount - refusalCount, elapsedCount)
          && debt > tolerance * windowHitCount * (BUCKET_COUNT - elapsedCount) / BUCKET_COUNT) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether any request of the last window was refused. */
  boolean hasRecentRefusal() {
    rotateAndGetAge(0);
    return newestNumber < refusalEndNumber;
  }

  /** Returns the credit that the rest of a window earns without refusals. */
  private double estimateCredit(long requestCount, long hitCount, long elapsedCount) {
    double expectedCount = (double) (requestCount * (BUCKET_COUNT - elapsedCount)) / elapsedCount;
    double hitShare = (double) Math.max(0, hitCount) / requestCount;
    return (retryRatio + hitShare) * (expectedCount - UNCERTAIN_REQUEST_COUNT);
  }

  /**
   * Returns the requests of the last window that needed no attempt. Such requests are expected to
   * return, since an overloaded caller sheds or delays them first. The writes that a surge had shed
   * are not.
   */
  private long countHits() {
    long hitCount = 0;
    long cacheableCount = 0;
    for (Bucket bucket : buckets) {
      hitCount += bucket.unattemptedCount - bucket.refusalCount;
      cacheableCount += bucket.cacheableCount;
    }
    return Math.min(hitCount, cacheableCount);
  }

  /** Returns a bucket that is not kept if the request began before every open window. */
  private Bucket getStartBucket(long ageNanos) {
    long age = rotateAndGetAge(ageNanos);
    return age < BUCKET_COUNT ? buckets[getIndex(age)] : new Bucket();
  }

  private int getIndex(long age) {
    return Math.floorMod(newestNumber - age, BUCKET_COUNT);
  }

  /**
   * Returns how many buckets ago a request began. One that is older than a bucket counts one bucket
   * earlier, which covers the windows that begin within a bucket.
   */
  private long rotateAndGetAge(long ageNanos) {
    long elapsedNanos = clock.nanoTime() - originNanos;
    long number = elapsedNanos / bucketNanos;
    long newCount = Math.min(number - newestNumber, BUCKET_COUNT);
    newestNumber = number;
    for (int age = 0; age < newCount; age++) {
      buckets[getIndex(age)] = new Bucket();
    }
    long startNumber = Math.floorDiv(elapsedNanos - Math.max(0, ageNanos), bucketNanos);
    return number - startNumber + (ageNanos >= bucketNanos ? 1 : 0);
  }
}
