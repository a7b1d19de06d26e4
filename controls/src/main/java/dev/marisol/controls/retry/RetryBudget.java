package dev.marisol.controls.retry;

import dev.marisol.controls.Mode;
import dev.marisol.controls.NanoClock;
import java.time.Duration;

/**
 * Bounds retries to a ratio of recent first attempts. Credit starts at zero, has no floor and
 * expires, so any number of processes together stay within the ratio. Thread-safe.
 *
 * <p>Record only requests that no upstream layer has marked as a retry. The ratios of several
 * layers then add up instead of compounding.
 */
public final class RetryBudget {
  private static final int BUCKET_COUNT = 10;

  private final double retryRatio;
  private final long bucketNanos;
  private final NanoClock clock;
  private final double[] credits = new double[BUCKET_COUNT];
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
    this.bucketNanos = creditLifetime.toNanos() / BUCKET_COUNT;
    this.clock = clock;
    this.newestStartNanos = clock.nanoTime();
  }

  /** Adds the credit of one first attempt. */
  public synchronized void recordRequest() {
    expireCredit();
    credits[newestIndex] += retryRatio;
  }

  /** Spends one retry, oldest credit first, and returns whether the retry may be sent. */
  public synchronized boolean tryAcquireRetry() {
    if (mode == Mode.OFF) {
      return true;
    }
    if (getCredit() < 1) {
      deniedCount++;
      return mode != Mode.ENFORCE;
    }
    double owed = 1;
    for (int offset = 1; offset <= BUCKET_COUNT; offset++) {
      int index = (newestIndex + offset) % BUCKET_COUNT;
      double spent = Math.min(owed, credits[index]);
      credits[index] -= spent;
      owed -= spent;
    }
    grantedCount++;
    return true;
  }

  /** Returns the number of retries that the unexpired credit covers. */
  public synchronized double getCredit() {
    expireCredit();
    double total = 0;
    for (double credit : credits) {
      total += credit;
    }
    return total;
  }

  /** Returns the number of retries paid for so far. */
  public synchronized long getGrantedCount() {
    return grantedCount;
  }

  /** Returns the number of retries that found no credit, observed ones included. */
  public synchronized long getDeniedCount() {
    return deniedCount;
  }

  /** Changes the mode for retries requested from now on. */
  public void setMode(Mode mode) {
    this.mode = mode;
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
    }
  }
}
