package dev.marisol.controls.retry;

import dev.marisol.controls.NanoClock;
import java.time.Duration;
import java.util.Arrays;

/**
 * Keeps the attempts on a service within {@code 1 + retryRatio} times the requests, in every window
 * of a given length. Not thread-safe.
 *
 * <p>A request counts in the windows in which it began, and an attempt in those in which it was
 * sent. So retries, and first attempts that waited in a queue, can put a window into <em>debt</em>:
 *
 * <pre>
 * debt = attempts - (1 + retryRatio) * requests
 * </pre>
 *
 * <p>An attempt is sent only if it leaves the debt of every open window within a limit, which falls
 * to zero at the end of that window. Each refusal of a first attempt repays a whole attempt. So a
 * window keeps the bound whatever caused its debt, provided that enough requests arrive to repay
 * it. No limiter can do without that condition, since requests may stop directly after an attempt.
 *
 * <table>
 *   <caption>The debt limits</caption>
 *   <tr><td>First attempt<td>1.5 times what the rest of the window earns at the recent rate
 *   <tr><td>Delayed first attempt<td>Also what refusals repay at the {@link BaselineRate}
 *   <tr><td>One delayed by over 2% of a window<td>Also what a window earns without refusals
 *   <tr><td>Retry<td>Also what the last 3% of a window has earned
 * </table>
 *
 * <p>For example, with a {@code retryRatio} of 0.09 and windows of 10 s, a pause at 100 requests/s
 * releases 80 delayed attempts. The window that begins then earns 90, so nothing is refused. If the
 * rate falls to 20 requests/s, it earns 18, and about 60 of its 200 requests are refused.
 *
 * <p>A call takes constant time. The buckets are scanned only when the headroom from the previous
 * scan is used up, or a new bucket begins. See journal/amplification-debt-limit.md.
 */
public final class AmplificationLimiter {
  /** The windows that begin within one bucket share an account, which covers the worst of them. */
  private static final int BUCKET_COUNT = 500;

  /**
   * A request rate is measured over at least this many buckets. A younger window refuses only
   * delayed first attempts.
   */
  private static final int MIN_RATE_BUCKET_COUNT = BUCKET_COUNT / 5;

  /** Exceeds 1, so that a random dip in the rate refuses no first attempt. */
  private static final double RATE_TOLERANCE = 1.5;

  /**
   * For first attempts, a window earns the retry credit of at least this many requests. Otherwise
   * one slow attempt would get the next request of a single user refused. That credit pays for no
   * retry.
   */
  private static final int MIN_REQUEST_COUNT = 50;

  /**
   * The last requests that a window expects may not come, and then neither earn credit nor can be
   * refused. So retries must be repaid before them. This matters only under five requests/s.
   */
  private static final int UNCERTAIN_REQUEST_COUNT = 8;

  /**
   * The share of a window's requests that can be refused to repay its debt. The first fifth arrive
   * before a fall of the rate is known, and the rest of the margin is for chance.
   */
  private static final double REFUSABLE_SHARE = 0.65;

  /**
   * A load balancer avoids a process whose requests wait longer than this, which leaves it no
   * requests to refuse. Their credit still counts, wherever they go. So the debt of such a wait
   * must fit what a window earns without refusals.
   */
  private static final int LONG_DELAY_BUCKET_COUNT = BUCKET_COUNT / 50;

  /** Retries may borrow the credit of this many buckets, which pays for the burst of a failover. */
  private static final int BORROWED_BUCKET_COUNT = BUCKET_COUNT * 3 / 100;

  /** At a low rate, retries may borrow this many attempts instead. */
  private static final double MIN_BORROWED_CREDIT = 3;

  /** Retries leave the rest of the retry credit, so that they cause no refusal at a steady rate. */
  private static final double RETRY_CREDIT_SHARE = 0.95;

  private static final class Bucket {
    /** The requests that began in this bucket. */
    int requestCount;

    /** The first attempts of those requests that were not delayed. */
    int promptAttemptCount;

    /** The delayed first attempts that were sent in this bucket. */
    int delayedAttemptCount;

    int retryCount;

    /** The requests that were recorded in this bucket, whenever they began. */
    int arrivalCount;

    /** Those of them that a cache can answer. */
    int cacheableCount;

    /** The same, with each that has waited longer than the borrowed buckets weighted down. */
    double weightedArrivalCount;

    /** The attempts that were answered in this bucket, or were sent in it and are still open. */
    int endedAttemptCount;
  }

  private final double retryRatio;
  private final long bucketNanos;

  /** 50 ms in a window of 10 s. */
  private final long maxPromptNanos;

  private final NanoClock clock;
  private final BaselineRate baselineRate;
  private final Bucket[] buckets = new Bucket[BUCKET_COUNT + 1];
  private int newestIndex;
  private long newestStartNanos;
  private long nowNanos;

  // Over all buckets: the arrivals less the first attempts, and the cacheable arrivals.
  private long unattemptedTotal;
  private long cacheableTotal;

  /** Until this time, every first attempt counts as delayed. */
  private long backlogEndNanos;

  /** Until this time, every first attempt counts as having had a long delay. */
  private long longBacklogEndNanos;

  // How many attempts of each kind fitted every window at the latest scan, less the attempts since.
  private double promptHeadroom;
  private double delayedHeadroom;
  private double longDelayHeadroom;
  private double retryHeadroom;

  /**
   * Creates a limiter without credit.
   *
   * @param retryRatio the attempts allowed per request beyond the first, in [0, 1]
   * @param window at least 1 ms
   */
  public AmplificationLimiter(double retryRatio, Duration window, NanoClock clock) {
    if (!(retryRatio >= 0 && retryRatio <= 1)) {
      throw new IllegalArgumentException("retryRatio must be in [0, 1], got " + retryRatio);
    }
    if (window.toMillis() < 1) {
      throw new IllegalArgumentException("window must be at least 1 ms, got " + window);
    }
    this.retryRatio = retryRatio;
    this.bucketNanos = window.toNanos() / BUCKET_COUNT;
    this.maxPromptNanos = window.toNanos() / 200;
    this.clock = clock;
    this.baselineRate = new BaselineRate(clock);
    this.newestStartNanos = clock.nanoTime();
    this.backlogEndNanos = newestStartNanos;
    this.longBacklogEndNanos = newestStartNanos;
    Arrays.setAll(buckets, index -> new Bucket());
  }

  /**
   * Counts an arriving request that is not marked as a retry, whether or not it needs an attempt.
   *
   * @param ageNanos the time since its first sender began it
   * @param isCacheable false if no cache can answer it, as for a write
   */
  public void recordRequest(long ageNanos, boolean isCacheable) {
    rotateBuckets();
    getBucket(0).cacheableCount += isCacheable ? 1 : 0;
    cacheableTotal += isCacheable ? 1 : 0;
    unattemptedTotal++;
    // The backlog of a pause arrives at once, which says nothing about the requests to come.
    long borrowedNanos = BORROWED_BUCKET_COUNT * bucketNanos;
    getBucket(0).weightedArrivalCount +=
        (double) borrowedNanos / (double) Math.max(borrowedNanos, ageNanos);
    getBucket(0).arrivalCount++;
    findBucket(ageNanos).requestCount++;
  }

  /**
   * Takes back a request that began {@code ageNanos} ago, because another limiter will count it.
   */
  public void removeRequest(long ageNanos) {
    rotateBuckets();
    findBucket(ageNanos).requestCount--;
    reduceHeadroom(1 + retryRatio);
  }

  /**
   * Counts a first attempt and returns true, unless it would exceed the debt limit of a window.
   *
   * @param ageNanos the time since its first sender began the request
   */
  public boolean tryAcquireFirstAttempt(long ageNanos) {
    rotateBuckets();
    if (ageNanos > maxPromptNanos) {
      backlogEndNanos = nowNanos + maxPromptNanos;
    }
    if (ageNanos > LONG_DELAY_BUCKET_COUNT * bucketNanos) {
      longBacklogEndNanos = backlogEndNanos;
    }
    if (getFirstAttemptHeadroom() < 1) {
      scanForFirstAttempts();
    }
    if (getFirstAttemptHeadroom() < 1) {
      return false;
    }
    addFirstAttempts(ageNanos, 1);
    return true;
  }

  /** Takes back a first attempt that was just granted for {@code ageNanos}, and was not sent. */
  public void refundFirstAttempt(long ageNanos) {
    rotateBuckets();
    addFirstAttempts(ageNanos, -1);
  }

  /** Counts a retry and returns true, unless it would exceed the debt limit of a window. */
  public boolean tryAcquireRetry() {
    rotateBuckets();
    if (retryHeadroom < 1) {
      scanForRetries();
    }
    if (retryHeadroom < 1) {
      return false;
    }
    if (longDelayHeadroom < 1) {
      scanForFirstAttempts();
    }
    if (longDelayHeadroom < 1) {
      return false;
    }
    addAttempts(1);
    getBucket(0).retryCount++;
    return true;
  }

  /** Takes back a retry that was just granted, and was not sent. */
  public void refundRetry() {
    rotateBuckets();
    addAttempts(-1);
    getBucket(0).retryCount--;
  }

  /**
   * Records the reply to an attempt. The attempt may have reached the service only just before it,
   * so it counts against the retries of each window that began within {@code roundTripNanos}. It
   * does not count against first attempts, since the time may have been spent inside the service.
   */
  public void recordReply(long roundTripNanos) {
    rotateBuckets();
    findBucket(roundTripNanos).endedAttemptCount--;
    getBucket(0).endedAttemptCount++;
    retryHeadroom--;
  }

  /**
   * Returns whether a first attempt counts as delayed. A wait of up to {@link #maxPromptNanos} does
   * not, because every batch of requests has one, and repaying it would refuse requests at an idle
   * service. Directly after a longer wait it does, since it is then the end of a backlog.
   */
  private boolean isInBacklog() {
    return nowNanos - backlogEndNanos < 0;
  }

  private double getFirstAttemptHeadroom() {
    if (nowNanos - longBacklogEndNanos < 0) {
      return longDelayHeadroom;
    }
    return isInBacklog() ? delayedHeadroom : promptHeadroom;
  }

  private void addFirstAttempts(long ageNanos, int count) {
    if (isInBacklog()) {
      getBucket(0).delayedAttemptCount += count;
    } else {
      findBucket(ageNanos).promptAttemptCount += count;
    }
    unattemptedTotal -= count;
    addAttempts(count);
  }

  private void addAttempts(int count) {
    getBucket(0).endedAttemptCount += count;
    reduceHeadroom(count);
  }

  private void reduceHeadroom(double attemptCount) {
    promptHeadroom -= attemptCount;
    delayedHeadroom -= attemptCount;
    longDelayHeadroom -= attemptCount;
    retryHeadroom -= attemptCount;
  }

  /**
   * The worst window that begins in a bucket holds all of that bucket's delayed attempts and
   * retries, and none of its requests. Its rate is the lowest mean rate from any of its buckets
   * until now. So a fall shows quickly, and the arrival of a backlog raises the rate only briefly.
   */
  private void scanForFirstAttempts() {
    long requestCount = 0;
    // One prompt attempt may be in transit as a window begins, which matters in a small window.
    long attemptCount = 1;
    long retryCount = 0;
    long arrivalCount = 0;
    double requestsPerBucket = Double.POSITIVE_INFINITY;
    double hitsPerBucket = computeHitsPerBucket();
    double maxDebt = Double.NEGATIVE_INFINITY;
    promptHeadroom = Double.POSITIVE_INFINITY;
    for (int age = 0; age <= BUCKET_COUNT; age++) {
      Bucket bucket = getBucket(age);
      attemptCount += bucket.delayedAttemptCount + bucket.retryCount;
      retryCount += bucket.retryCount;
      arrivalCount += bucket.arrivalCount;
      double debt =
          (double) (attemptCount - requestCount)
              - retryRatio * (double) Math.max(MIN_REQUEST_COUNT, requestCount);
      maxDebt = Math.max(maxDebt, debt);
      if (age >= MIN_RATE_BUCKET_COUNT) {
        requestsPerBucket = Math.min(requestsPerBucket, (double) arrivalCount / (age + 1));
        int remainingCount = Math.max(0, BUCKET_COUNT - 1 - age);
        double debtLimit =
            RATE_TOLERANCE * (retryRatio * requestsPerBucket + hitsPerBucket) * remainingCount;
        promptHeadroom = Math.min(promptHeadroom, debtLimit - debt);
        if (retryCount > 0) {
          // The request that is being decided has no attempt yet, so at least one is unattempted.
          long unattemptedCount = Math.max(1, requestCount - (attemptCount - 1 - retryCount));
          double retryDebt =
              (double) (retryCount - unattemptedCount) - retryRatio * (double) requestCount;
          double uncertainCount =
              Math.min(UNCERTAIN_REQUEST_COUNT, requestsPerBucket * remainingCount);
          double retryDebtLimit = debtLimit - RATE_TOLERANCE * retryRatio * uncertainCount;
          promptHeadroom = Math.min(promptHeadroom, retryDebtLimit - retryDebt);
        }
      }
      requestCount += bucket.requestCount;
      attemptCount += bucket.promptAttemptCount;
    }
    double windowSeconds = BUCKET_COUNT * (double) bucketNanos / 1e9;
    double unpaidDebt = maxDebt - BUCKET_COUNT * hitsPerBucket;
    double refusableCount = REFUSABLE_SHARE * baselineRate.getRate() * windowSeconds;
    double earnedCredit = retryRatio * baselineRate.getRecentRate() * windowSeconds;
    delayedHeadroom = Math.min(promptHeadroom, refusableCount - unpaidDebt);
    longDelayHeadroom = Math.min(delayedHeadroom, earnedCredit - unpaidDebt);
  }

  /**
   * A retry is optional, so it must fit the worst case, in which every attempt reached the service
   * only at its reply. That case always has a debt for what was in transit as the window began.
   * This debt is spread over the window, by moving from the balance of what arrived and was sent
   * here to the worst-case balance as the window ages.
   */
  private void scanForRetries() {
    double recentCount = 0;
    for (int age = 0; age <= BORROWED_BUCKET_COUNT; age++) {
      recentCount += getBucket(age).weightedArrivalCount;
    }
    double borrowedCredit =
        Math.max(
            MIN_BORROWED_CREDIT,
            retryRatio * recentCount + BORROWED_BUCKET_COUNT * computeHitsPerBucket());
    double localBalance = 0;
    double worstBalance = 0;
    retryHeadroom = Double.POSITIVE_INFINITY;
    for (int age = 0; age <= BUCKET_COUNT; age++) {
      Bucket bucket = getBucket(age);
      double bucketBalance =
          (1 + retryRatio) * bucket.arrivalCount
              - bucket.promptAttemptCount
              - bucket.delayedAttemptCount;
      localBalance -= bucket.retryCount;
      worstBalance -= bucket.endedAttemptCount;
      double elapsedShare = Math.min(1, (age + 1.0) / BUCKET_COUNT);
      double earlyHeadroom = localBalance + Math.min(0, bucketBalance) + borrowedCredit;
      retryHeadroom =
          Math.min(retryHeadroom, (1 - elapsedShare) * earlyHeadroom + elapsedShare * worstBalance);
      localBalance += bucketBalance;
      worstBalance += (1 + RETRY_CREDIT_SHARE * retryRatio) * bucket.requestCount;
    }
  }

  /**
   * Returns the mean rate of cache hits over a whole window. They are expected to go on even if
   * none has arrived lately, because an overloaded caller sheds reads first, and those still count
   * as requests. The writes that a surge had shed are no hits.
   */
  private double computeHitsPerBucket() {
    return (double) Math.max(0, Math.min(unattemptedTotal, cacheableTotal)) / buckets.length;
  }

  /** Returns the bucket of {@code ageNanos} ago, or the oldest, whose requests no window counts. */
  private Bucket findBucket(long ageNanos) {
    long beforeNewestNanos = ageNanos - (nowNanos - newestStartNanos);
    return getBucket(
        beforeNewestNanos <= 0
            ? 0
            : (int) Math.min(BUCKET_COUNT, 1 + (beforeNewestNanos - 1) / bucketNanos));
  }

  private Bucket getBucket(int age) {
    return buckets[age <= newestIndex ? newestIndex - age : newestIndex - age + buckets.length];
  }

  private void rotateBuckets() {
    nowNanos = clock.nanoTime();
    if (nowNanos - newestStartNanos < bucketNanos) {
      return;
    }
    if (getBucket(0).arrivalCount > 0) {
      baselineRate.recordRequest(getBucket(0).arrivalCount);
    }
    long elapsedCount = (nowNanos - newestStartNanos) / bucketNanos;
    newestStartNanos += elapsedCount * bucketNanos;
    for (long step = Math.min(elapsedCount, buckets.length); step > 0; step--) {
      newestIndex = (newestIndex + 1) % buckets.length;
      Bucket oldest = buckets[newestIndex];
      unattemptedTotal -=
          oldest.arrivalCount - oldest.promptAttemptCount - oldest.delayedAttemptCount;
      cacheableTotal -= oldest.cacheableCount;
      buckets[newestIndex] = new Bucket();
    }
    promptHeadroom = 0;
    delayedHeadroom = 0;
    longDelayHeadroom = 0;
    retryHeadroom = 0;
  }
}
