package dev.marisol.controls.retry;

import dev.marisol.controls.Mode;
import dev.marisol.controls.NanoClock;
import java.time.Duration;

/**
 * Bounds retries to a ratio of recent first attempts. Credit starts at zero, has no floor and
 * expires, so any number of processes together stay within the ratio. Thread-safe.
 *
 * <p>Where one lifetime of requests earns less than one retry, credit lasts for five lifetimes. A
 * retry that needs such credit is granted only if all retries of those five lifetimes stay within
 * the ratio.
 *
 * <p>Record only requests that no upstream layer has marked as a retry. The ratios of several
 * layers then add up instead of compounding.
 */
public final class RetryBudget {
  private static final int LIFETIME_BUCKET_COUNT = 10;
  private static final int BUCKET_COUNT = 5 * LIFETIME_BUCKET_COUNT;

  /** One retry, less the rounding error of a sum of ratios. */
  private static final double RETRY_COST = 1 - 1e-9;

  private final double retryRatio;
  private final long bucketNanos;
  private final NanoClock clock;
  private final double[] credits = new double[BUCKET_COUNT];
  private final int[] requestCounts = new int[BUCKET_COUNT];
  private final int[] retryCounts = new int[BUCKET_COUNT];
  private int newestIndex;
  private long newestStartNanos;
  private long grantedCount;
  private long deniedCount;
  private volatile Mode mode = Mode.ENFORCE;

  /** Creates a budget whose credit lasts 2 s on the system clock. */
  public RetryBudget(double retryRatio) {
    this(retryRatio, Duration.ofSeconds(2), NanoClock.SYSTEM);
  }

  /**
   * Creates a budget.
   *
   * @param retryRatio retries allowed per first attempt, in [0, 1]
   * @param creditLifetime how long the credit of a first attempt can be spent; at least 1 ms
   * @param clock the time source
   */
  public RetryBudget(double retryRatio, Duration creditLifetime, NanoClock clock) {
    if (!(retryRatio >= 0 && retryRatio <= 1)) {
      throw new IllegalArgumentException("retryRatio must be in [0, 1], got " + retryRatio);
    }
    if (creditLifetime.toMillis() < 1) {
      throw new IllegalArgumentException(
          "creditLifetime must be at least 1 ms, got " + creditLifetime);
    }
    this.retryRatio = retryRatio;
    this.bucketNanos = creditLifetime.toNanos() / LIFETIME_BUCKET_COUNT;
    this.clock = clock;
    this.newestStartNanos = clock.nanoTime();
  }

  /** Adds the credit of one first attempt. */
  public synchronized void recordRequest() {
    expireCredit();
    credits[newestIndex] += retryRatio;
    requestCounts[newestIndex]++;
  }

  /** Returns the credit of {@code retryCount} retries that are not to count against the ratio. */
  public synchronized void refundRetries(int retryCount) {
    if (mode != Mode.OFF) {
      expireCredit();
      // No bucket gets more than its requests earned, so a refund does not prolong credit.
      double owed = retryCount;
      for (int age = 0; age < BUCKET_COUNT && owed > 0; age++) {
        int index = getBucketIndex(age);
        double refund =
            Math.min(owed, Math.max(0, retryRatio * requestCounts[index] - credits[index]));
        credits[index] += refund;
        owed -= refund;
      }
      retryCounts[newestIndex] -= retryCount;
    }
  }

  /** Spends one retry, oldest credit first, and returns whether the retry may be sent. */
  public synchronized boolean tryAcquireRetry() {
    if (mode == Mode.OFF) {
      return true;
    }
    if (getCredit() < RETRY_COST) {
      deniedCount++;
      return mode != Mode.ENFORCE;
    }
    spendCredit(1, isSparse() ? BUCKET_COUNT : LIFETIME_BUCKET_COUNT);
    retryCounts[newestIndex]++;
    grantedCount++;
    return true;
  }

  /** Returns the number of retries that the unexpired credit covers. */
  public synchronized double getCredit() {
    expireCredit();

    return isSparse()
        ? Math.max(
            0,
            Math.min(
                Math.min(1, sumCredit(BUCKET_COUNT)),
                retryRatio * sumCounts(requestCounts, BUCKET_COUNT)
                    - sumCounts(retryCounts, BUCKET_COUNT)))
        : sumCredit(LIFETIME_BUCKET_COUNT);
  }

  /**
   * Returns the credit that the requests of the last lifetime earned, whether or not it is spent.
   */
  public synchronized double getEarnedCredit() {
    expireCredit();
    return retryRatio * sumCounts(requestCounts, LIFETIME_BUCKET_COUNT);
  }

  /** Returns the number of retries paid for so far. */
  public synchronized long getGrantedCount() {
    return grantedCount;
  }

  /** Returns the number of retries that found no credit, observed ones included. */
  public synchronized long getDeniedCount() {
    return deniedCount;
  }

  /** Returns the current mode. */
  public Mode getMode() {
    return mode;
  }

  /** Changes the mode for retries requested from now on. */
  public void setMode(Mode mode) {
    this.mode = mode;
  }

  private boolean isSparse() {
    return getEarnedCredit() < RETRY_COST;
  }

  private double sumCredit(int bucketCount) {
    double total = 0;
    for (int age = 0; age < bucketCount; age++) {
      total += credits[getBucketIndex(age)];
    }
    return total;
  }

  private long sumCounts(int[] counts, int bucketCount) {
    long total = 0;
    for (int age = 0; age < bucketCount; age++) {
      total += counts[getBucketIndex(age)];
    }
    return total;
  }

  private void spendCredit(double amount, int bucketCount) {
    double owed = amount;
    for (int age = bucketCount - 1; age >= 0; age--) {
      int index = getBucketIndex(age);
      double spent = Math.min(owed, credits[index]);
      credits[index] -= spent;
      owed -= spent;
    }
  }

  private int getBucketIndex(int age) {
    return (newestIndex + BUCKET_COUNT - age) % BUCKET_COUNT;
  }

  private void expireCredit() {
    long elapsedNanos = clock.nanoTime() - newestStartNanos;
    if (elapsedNanos < bucketNanos) {
      return;
    }
    long elapsedBuckets = elapsedNanos / bucketNanos;
    newestStartNanos += elapsedBuckets * bucketNanos;
    for (long step = Math.min(elapsedBuckets, BUCKET_COUNT); step > 0; step--) {
      newestIndex = (newestIndex + 1) % BUCKET_COUNT;
      credits[newestIndex] = 0;
      requestCounts[newestIndex] = 0;
      retryCounts[newestIndex] = 0;
    }
  }
}
