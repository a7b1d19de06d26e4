package dev.marisol.controls.retry;

import dev.marisol.controls.NanoClock;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.ObjDoubleConsumer;
import java.util.stream.IntStream;

/**
 * Keeps the attempts on a service within {@code 1 + retryRatio} times the requests, in every window
 * of a given length. A request that needed no attempt, such as a cache hit, leaves room for a whole
 * retry. Not thread-safe.
 *
 * <p>A retry lies in all windows that began less than one length ago, and must fit each. The part
 * of a window that is still to come is taken to have 3% of the recent request rate. So failover can
 * borrow a burst, which later requests repay.
 *
 * <p>A delayed first attempt lies in windows that lack its request. It must fit those, with the
 * rest of each at the {@link BaselineRate}, or at the recent rate if that is lower.
 *
 * <p>An attempt reaches the service at an unknown time before its reply, so it is charged to every
 * window that began until then. A batch with prompt replies is taken to have arrived when it was
 * sent. See journal/batches-earned-no-retry.md.
 *
 * <p>These rules predict the rate. If it turns out lower, the first attempts of later requests are
 * refused until every window can repay its debt. See journal/amplification-bound.md.
 */
public final class AmplificationLimiter {
  private static final int BUCKET_COUNT = 100;
  private static final int BORROWED_BUCKET_COUNT = 3;

  /**
   * A process with few requests may borrow what it saved in the last tenth of a window, within this
   * range.
   */
  private static final double MIN_SPARSE_CREDIT = 2;

  private static final double MAX_SPARSE_CREDIT = 8;

  /** A request that finishes within this many buckets may be one of a client's batch. */
  private static final int MAX_BATCH_BUCKET_COUNT = 4;

  /** The steady load is the median of this many buckets, most of which a batch leaves out. */
  private static final int STEADY_BUCKET_COUNT = 10;

  /** So few requests at once are no batch, even at a rate whose median is 0. */
  private static final int MIN_STEADY_COUNT = 2;

  /** The windows that began in one hundredth of their length. */
  private static final class Bucket {
    /** The highest balance at the start of any of them. */
    double maxBalance;

    double startBalance;

    /**
     * The credit that the first of them, or else their mean, got from requests that began before.
     */
    double delayedCredit;

    /** The part of that from requests without an attempt. */
    double delayedHitCredit;

    /** The credit that its requests would have earned if each had needed an attempt. */
    double earnedCredit;

    /** The first attempts since its start whose requests began before. */
    int delayedAttemptCount;

    boolean hasLongDelay;

    /** The attempted requests in {@link #delayedCredit} that may be of a batch. */
    double shortRequestCount;

    /** The first attempts after a short wait that were sent in it, for requests from before. */
    double shortWaitCount;

    int finishedCount;

    /** Twice the requests of the steady load before it, in the longest time of a batch. */
    int maxSteadyCount;

    /** Returns {@link #delayedCredit} less the attempts that a batch sent before these windows. */
    double getChargedCredit() {
      return delayedCredit
          - Math.max(0, shortRequestCount - Math.max(shortWaitCount, maxSteadyCount));
    }
  }

  private final double retryRatio;
  private final long bucketNanos;
  private final NanoClock clock;
  private final Bucket[] buckets = new Bucket[BUCKET_COUNT + 1];
  private final BaselineRate creditRate;
  private final AttemptLedger ledger;
  private int newestIndex;
  private long newestStartNanos;
  private long openAttemptCount;

  /** All credit that was earned, less all retries. */
  private double balance;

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
    this.clock = clock;
    this.creditRate = new BaselineRate(clock);
    this.ledger = new AttemptLedger(retryRatio, window, clock);
    this.newestStartNanos = clock.nanoTime();
    Arrays.setAll(buckets, index -> new Bucket());
  }

  /**
   * Counts a finished request that was not marked as a retry.
   *
   * @param wasAttempted whether it caused a first attempt
   * @param ageNanos the time since its first sender began it. Later windows may hold its attempt,
   *     and not the request
   */
  public void recordRequest(boolean wasAttempted, long ageNanos) {
    recordUncacheableRequest(wasAttempted, ageNanos);
    ledger.recordCacheableRequest();
  }

  /**
   * The same for a request that no cache can answer, such as a write. If it was shed before its
   * attempt, it earns credit like a cache hit, but no further ones are expected.
   */
  public void recordUncacheableRequest(boolean wasAttempted, long ageNanos) {
    long newestElapsedNanos = rotateBuckets();
    boolean isShort = wasAttempted && openAttemptCount > 0 && isWithinBatchTime(ageNanos);
    getBucket(0).finishedCount++;
    double credit = wasAttempted ? retryRatio : 1 + retryRatio;
    addCredit(credit);
    creditRate.recordRequest(credit);
    if (!wasAttempted) {
      ledger.recordUnattemptedRequest(ageNanos);
    } else if (openAttemptCount > 0) {
      openAttemptCount--;
    } else {
      // The caller does not use tryAcquireFirstAttempt.
      ledger.recordFirstAttempt(ageNanos, getMaxSteadyCount(ageNanos));
    }
    // The backlog of a pause says nothing about the rate of requests to come.
    long borrowedNanos = BORROWED_BUCKET_COUNT * bucketNanos;
    getBucket(0).earnedCredit +=
        retryRatio * (double) borrowedNanos / (double) Math.max(borrowedNanos, ageNanos);
    visitLaterBuckets(
        ageNanos,
        newestElapsedNanos,
        (bucket, share) -> {
          bucket.delayedCredit += (1 + retryRatio) * share;
          bucket.delayedHitCredit += wasAttempted ? 0 : credit * share;
          bucket.shortRequestCount += isShort ? share : 0;
        });
  }

  /** Passes each bucket with windows from the last {@code ageNanos}, and the share to charge it. */
  private void visitLaterBuckets(
      long ageNanos, long newestElapsedNanos, ObjDoubleConsumer<Bucket> visitor) {
    long remainingNanos = ageNanos;
    for (int age = 0; age <= BUCKET_COUNT && remainingNanos > 0; age++) {
      long spanNanos = age == 0 ? newestElapsedNanos : bucketNanos;
      double share =
          remainingNanos >= spanNanos ? 1 : (double) remainingNanos / (double) bucketNanos;
      visitor.accept(getBucket(age), share);
      remainingNanos -= spanNanos;
    }
  }

  private boolean isWithinBatchTime(long ageNanos) {
    return ageNanos <= MAX_BATCH_BUCKET_COUNT * bucketNanos;
  }

  /**
   * Returns {@link Bucket#maxSteadyCount} from about when a short wait of {@code ageNanos} began.
   */
  private int getMaxSteadyCount(long ageNanos) {
    return getBucket((int) Math.max(0, Math.min(MAX_BATCH_BUCKET_COUNT, ageNanos / bucketNanos)))
        .maxSteadyCount;
  }

  /**
   * Counts a first attempt and returns true, unless a window that holds its request needs the
   * refusal to repay a debt, or one that began after its request could then exceed the bound.
   *
   * @param ageNanos the time since its first sender began the request
   */
  public boolean tryAcquireFirstAttempt(long ageNanos) {
    if (ledger.isRepaymentDue(ageNanos) || !tryChargeLaterWindows(ageNanos)) {
      // Its request will count as one without an attempt, which says nothing about those to come.
      creditRate.recordRequest(-1);
      ledger.recordRefusal(ageNanos);
      return false;
    }
    long newestElapsedNanos = rotateBuckets();
    if (isWithinBatchTime(ageNanos)) {
      // A wait of under a bucket counts as its share of one, even if it spans the start of one.
      visitLaterBuckets(
          ageNanos,
          ageNanos < bucketNanos ? bucketNanos : newestElapsedNanos,
          (bucket, share) -> bucket.shortWaitCount += share);
    }
    ledger.recordFirstAttempt(ageNanos, getMaxSteadyCount(ageNanos));
    openAttemptCount++;
    return true;
  }

  /**
   * At a constant rate only a delay of over {@code retryRatio} windows can exceed the bound, so a
   * window without one refuses none.
   */
  private boolean tryChargeLaterWindows(long ageNanos) {
    if (ageNanos < bucketNanos) {
      return true;
    }
    // At any constant rate, refusals can repay the backlog of half a window.
    if (creditRate.getRecentRate() == Double.POSITIVE_INFINITY
        && ageNanos > BUCKET_COUNT / 2 * bucketNanos) {
      return false;
    }
    long oldestAge = Math.min(BUCKET_COUNT, (ageNanos - rotateBuckets()) / bucketNanos);
    boolean isLongDelay = (double) ageNanos > retryRatio * BUCKET_COUNT * (double) bucketNanos;
    for (int age = 0; age <= oldestAge; age++) {
      getBucket(age).hasLongDelay |= isLongDelay;
      if (getBucket(age).hasLongDelay && !hasRoom(age)) {
        return false;
      }
    }
    for (int age = 0; age <= oldestAge; age++) {
      getBucket(age).delayedAttemptCount++;
    }
    return true;
  }

  /** Returns whether the windows of bucket {@code age} fit one more attempt. */
  private boolean hasRoom(int age) {
    double creditPerSecond = Math.min(creditRate.getRate(), creditRate.getRecentRate());
    Bucket bucket = getBucket(age);
    double futureCredit =
        Math.max(MAX_SPARSE_CREDIT, creditPerSecond * BUCKET_COUNT * bucketNanos / 1e9);
    double delayedCredit = bucket.delayedHitCredit + (1 + retryRatio) * bucket.delayedAttemptCount;
    double elapsedShare = Math.min(1, (age + 1.0) / BUCKET_COUNT);
    return futureCredit == Double.POSITIVE_INFINITY
        || balance - bucket.startBalance - delayedCredit + (1 - elapsedShare) * futureCredit >= 1;
  }

  /** Counts a retry and returns true, unless a window could then exceed the bound. */
  public boolean tryAcquireRetry() {
    rotateBuckets();
    double recentCredit =
        Math.max(getBucket(0).earnedCredit, getBucket(BORROWED_BUCKET_COUNT).earnedCredit);
    for (int age = 1; age < BORROWED_BUCKET_COUNT; age++) {
      recentCredit += getBucket(age).earnedCredit;
    }
    // A loan against what refusals have saved would need further refusals to repay it.
    double savedCredit =
        ledger.hasRecentRefusal() ? 0 : balance - getBucket(BUCKET_COUNT / 10).maxBalance;
    double sparseCredit = Math.max(MIN_SPARSE_CREDIT, Math.min(MAX_SPARSE_CREDIT, savedCredit));

    double borrowedCredit = Math.max(sparseCredit, recentCredit);
    for (int age = 0; age <= BUCKET_COUNT; age++) {
      Bucket bucket = getBucket(age);
      double elapsedShare = (double) age / BUCKET_COUNT;
      double windowCredit = balance - bucket.maxBalance - elapsedShare * bucket.getChargedCredit();
      if (windowCredit + (1 - elapsedShare) * borrowedCredit < 1
          || (bucket.delayedAttemptCount > 0 && !hasRoom(age))) {
        return false;
      }
    }
    if (!ledger.canAffordRetry()) {
      return false;
    }
    balance--;
    ledger.recordRetries(1);
    return true;
  }

  /** Takes back a retry that was granted and not sent. */
  public void refundRetry() {
    rotateBuckets();
    addCredit(1);
    ledger.recordRetries(-1);
  }

  private void addCredit(double credit) {
    balance += credit;
    Bucket newest = getBucket(0);
    newest.maxBalance = Math.max(newest.maxBalance, balance);
  }

  private Bucket getBucket(int age) {
    return buckets[age <= newestIndex ? newestIndex - age : newestIndex - age + buckets.length];
  }

  /** Returns the age of the newest bucket. */
  private long rotateBuckets() {
    long nowNanos = clock.nanoTime();
    long elapsedBuckets = (nowNanos - newestStartNanos) / bucketNanos;
    newestStartNanos += elapsedBuckets * bucketNanos;
    for (long step = Math.min(elapsedBuckets, buckets.length); step > 0; step--) {
      newestIndex = (newestIndex + 1) % buckets.length;
      buckets[newestIndex] = new Bucket();
      buckets[newestIndex].maxBalance = balance;
      buckets[newestIndex].startBalance = balance;
      buckets[newestIndex].maxSteadyCount =
          Math.max(MIN_STEADY_COUNT, 2 * MAX_BATCH_BUCKET_COUNT * computeMedianCount());
    }
    return nowNanos - newestStartNanos;
  }

  private int computeMedianCount() {
    int[] counts =
        IntStream.rangeClosed(1, STEADY_BUCKET_COUNT)
            .map(age -> getBucket(age).finishedCount)
            .sorted()
            .toArray();
    return counts[(STEADY_BUCKET_COUNT - 1) / 2];
  }
}
