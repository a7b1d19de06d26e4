package dev.marisol.controls.retry;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.RequestFuture;
import dev.marisol.controls.Scheduler;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Makes the attempts of calls to one service: retries with backoff after a failure, and hedges
 * beside an attempt that is overdue (Dean and Barroso, "The Tail at Scale"). Both count against
 * {@code maxRetries} and the budget. An attempt can execute after its call has ended, so use it
 * only for reads, and for writes that the server deduplicates. Thread-safe.
 */
public final class RetryExecutor {
  final Scheduler scheduler;
  final int maxRetries;
  private final Backoff backoff;
  private final RandomGenerator random;
  private final RetryBudget budget;
  private final boolean refundsOnSuccess;
  private final @Nullable HedgeTimer hedgeTimer;
  private final LongAdder retryCount = new LongAdder();
  private final LongAdder hedgeCount = new LongAdder();

  private RetryExecutor(Builder builder) {
    scheduler = builder.scheduler;
    maxRetries = builder.maxRetries;
    backoff = builder.backoff;
    random = builder.random;
    budget = builder.budget;
    refundsOnSuccess = builder.refundsOnSuccess;
    hedgeTimer =
        builder.minHedgeDelay == null
            ? null
            : new HedgeTimer(builder.minHedgeDelay.toNanos(), scheduler);
  }

  /** Returns a builder. The executor spends {@code budget}; the caller records requests in it. */
  public static Builder builder(RetryBudget budget, Scheduler scheduler) {
    return new Builder(budget, scheduler);
  }

  /**
   * Calls {@code sender} until an attempt succeeds, and never after the deadline of {@code
   * context}. Cancelling the result prevents further attempts. Open attempts are not cancelled.
   *
   * @param sender starts one attempt with the given context, which is also the current one, without
   *     blocking, and applies its timeout
   * @param isRetryable whether another attempt may help after the given failure; false for a shed
   * @return the first success, or else the failure of the last attempt to end
   */
  public <T> CompletableFuture<T> execute(
      RequestContext context,
      Function<RequestContext, ? extends CompletionStage<T>> sender,
      Predicate<Throwable> isRetryable) {
    FutureCall<T> call =
        new FutureCall<>(context.deadline(), sender, isRetryable, new RequestFuture<>());
    execute(context, call);
    return call.future();
  }

  /**
   * Starts {@code call}, which applies the deadline itself. The first attempt is sent on this
   * thread.
   */
  public <R> void execute(RequestContext context, RetryableCall<R> call) {
    new Execution<>(this, context, call).sendAttempt(context, 0, false);
  }

  /** Returns the most attempts that a call makes after its first. */
  public int getMaxRetries() {
    return maxRetries;
  }

  /** Returns the number of attempts so far that followed a failure. */
  public long getRetryCount() {
    return retryCount.sum();
  }

  /** Returns the number of attempts so far that began beside an open one. */
  public long getHedgeCount() {
    return hedgeCount.sum();
  }

  /** Returns the attempt's send time, which only hedging needs. */
  long startHedgeTimer(Execution<?> execution, boolean isDoubled) {
    return hedgeTimer == null ? 0 : hedgeTimer.startDelay(execution, isDoubled);
  }

  void recordAttemptEnd(Execution<?> execution, CallAttempt<?> attempt, AttemptStatus status) {
    if (status == AttemptStatus.SUCCEEDED && refundsOnSuccess && attempt.getIndex() > 0) {
      budget.refundRetries(attempt.getIndex() + (attempt.isHedge() ? 0 : 1));
    }
    if (hedgeTimer == null) {
      return;
    }
    if (status == AttemptStatus.SUCCEEDED) {
      hedgeTimer.recordSuccess(execution, attempt.sentNanos);
    } else {
      hedgeTimer.removeEntry(execution);
    }
  }

  synchronized long drawBackoffNanos(int retryIndex) {
    return backoff.drawDelayNanos(retryIndex, random);
  }

  boolean tryAcquireAttempt(boolean isHedge) {
    boolean isGranted = budget.tryAcquireRetry();
    if (isGranted) {
      (isHedge ? hedgeCount : retryCount).increment();
    }
    return isGranted;
  }

  /** Configures a {@link RetryExecutor}. */
  public static final class Builder {
    private static final int MAX_RETRIES = 100;

    private final RetryBudget budget;
    private final Scheduler scheduler;
    private int maxRetries = 3;
    private Backoff backoff = Backoff.exponential(Duration.ofMillis(10), Duration.ofSeconds(1));
    private RandomGenerator random = new SplittableRandom();
    private boolean refundsOnSuccess;
    private @Nullable Duration minHedgeDelay;

    private Builder(RetryBudget budget, Scheduler scheduler) {
      this.budget = budget;
      this.scheduler = scheduler;
    }

    /** Sets the number of attempts after the first, in [0, 100]. The default is 3. */
    public Builder maxRetries(int maxRetries) {
      if (maxRetries < 0 || maxRetries > MAX_RETRIES) {
        throw new IllegalArgumentException(
            "maxRetries must be in [0, " + MAX_RETRIES + "], got " + maxRetries);
      }
      this.maxRetries = maxRetries;
      return this;
    }

    /** Sets the delay before a retry. The default doubles from 10 ms to 1 s, with full jitter. */
    public Builder backoff(Backoff backoff) {
      this.backoff = backoff;
      return this;
    }

    /** Sets the source of jitter. The executor never calls it concurrently. */
    public Builder random(RandomGenerator random) {
      this.random = random;
      return this;
    }

    /**
     * Hedges an attempt that has been open for 1.5 times the 99.9th percentile of recent successful
     * attempts, and for at least {@code minDelay}. A further hedge waits twice as long. By default
     * nothing is hedged on a timer.
     */
    public Builder hedgeAfter(Duration minDelay) {
      if (minDelay.isNegative() || minDelay.isZero()) {
        throw new IllegalArgumentException("minDelay must be positive, got " + minDelay);
      }
      this.minHedgeDelay = minDelay;
      return this;
    }

    /**
     * Returns to the budget the attempts that led to a success, so that it bounds only futile ones
     * and failover is not limited to its ratio. A successful retry also pays for one futile
     * attempt, so retries go on while most of them help. Use it where attempts go to different
     * endpoints, and a strict budget further down protects what they share.
     */
    public Builder refundOnSuccess() {
      this.refundsOnSuccess = true;
      return this;
    }

    /** Returns the executor. */
    public RetryExecutor build() {
      return new RetryExecutor(this);
    }
  }
}
