package dev.marisol.controls.retry;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.ManualClock;
import dev.marisol.controls.Mode;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.Scheduler;
import dev.marisol.controls.Threads;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RetryExecutorTest {
  private final ManualClock clock = new ManualClock();
  private final RetryBudget budget = new RetryBudget(1, Duration.ofMinutes(1), clock);
  private final RetryExecutor.Builder builder =
      RetryExecutor.builder(budget, clock).backoff(Backoff.NONE);
  private final List<CompletableFuture<String>> attempts = new ArrayList<>();
  private final List<Boolean> retryMarks = new ArrayList<>();

  @Test
  void retriesAfterGrowingBackoffUpToTheRetryCount() {
    addCredit(10);
    CompletableFuture<String> result =
        startCall(
            builder
                .maxRetries(2)
                .backoff(new Backoff(10_000_000, 2, 1_000_000_000, Backoff.Jitter.NONE))
                .build());

    failLastAttempt();
    assertNextAttemptAfter(10);
    failLastAttempt();
    assertNextAttemptAfter(20);
    failLastAttempt();

    assertThat(result).isCompletedExceptionally();
    assertThat(retryMarks).containsExactly(false, true, true);
  }

  @Test
  void doesNotRetryWithoutCreditTimeOrCause() {
    CompletableFuture<String> withoutCredit = startCall(builder.build());
    failLastAttempt();
    addCredit(10);
    CompletableFuture<String> rejected = startCall(builder.build());
    attempts.get(1).completeExceptionally(new IllegalStateException());
    startCall(builder.build()).cancel(false);
    failLastAttempt();
    CompletableFuture<String> withoutTime =
        startCall(builder.backoff(Backoff.fixed(Duration.ofSeconds(1))).build());
    failLastAttempt();

    assertThat(List.of(withoutCredit, rejected, withoutTime))
        .allMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(attempts).hasSize(4);
  }

  @Test
  void hedgesOverdueAttemptsAndTakesTheFirstSuccess() {
    addCredit(10);
    RetryExecutor executor = builder.hedgeAfter(Duration.ofMillis(50)).build();
    CompletableFuture<String> result = startCall(executor);

    assertNextAttemptAfter(50);
    assertNextAttemptAfter(100);
    failLastAttempt();
    assertThat(result).isNotDone();
    attempts.get(0).complete("first");
    attempts.get(1).complete("second");
    clock.advance(Duration.ofSeconds(1));

    assertThat(result).isCompletedWithValue("first");
    assertThat(executor.getHedgeCount()).isEqualTo(2);
  }

  @Test
  void stopsHedgingWhenAllCallsAreSlow() {
    addCredit(100);
    RetryExecutor executor = builder.hedgeAfter(Duration.ofMillis(50)).build();
    for (int count = 0; count < 20; count++) {
      int firstIndex = attempts.size();
      CompletableFuture<String> result = startCall(executor);
      clock.advance(Duration.ofMillis(100));
      attempts.get(firstIndex).complete("answer");
      assertThat(result).isDone();
    }

    assertThat(executor.getHedgeCount()).isEqualTo(1);
  }

  @Test
  void hedgesLaterIfCreditWasLacking() {
    assertThat(startCall(builder.hedgeAfter(Duration.ofMillis(50)).build())).isNotDone();
    clock.advance(Duration.ofMillis(50));
    addCredit(1);

    assertNextAttemptAfter(50);
  }

  @Test
  void refundsOnlyRetriesThatLedToSuccess() {
    addCredit(2);
    RetryExecutor executor = builder.hedgeAfter(Duration.ofMillis(50)).refundOnSuccess().build();
    CompletableFuture<String> retried = startCall(executor);
    failLastAttempt();
    attempts.get(1).complete("retry");
    assertThat(budget.getCredit()).isEqualTo(2);

    CompletableFuture<String> hedged = startCall(executor);
    assertNextAttemptAfter(50);
    attempts.get(2).complete("original");

    assertThat(budget.getCredit()).isEqualTo(1);
    assertThat(List.of(retried.join(), hedged.join())).containsExactly("retry", "original");
  }

  @Test
  void completesEveryCallWhileTimersAndRepliesRace() throws Exception {
    budget.setMode(Mode.OFF);
    RetryExecutor executor =
        RetryExecutor.builder(budget, Scheduler.SYSTEM)
            .backoff(Backoff.NONE)
            .hedgeAfter(Duration.ofNanos(1000))
            .build();

    Threads.runConcurrently(
        4,
        random -> {
          for (int count = 0; count < 500; count++) {
            CompletableFuture<Boolean> result =
                executor.execute(
                    RequestContext.DEFAULT,
                    context ->
                        CompletableFuture.supplyAsync(
                            () -> {
                              if (!context.isRetry()) {
                                throw new IllegalStateException();
                              }
                              return true;
                            }),
                    failure -> true);
            assertThat(result).succeedsWithin(Duration.ofSeconds(30));
          }
        });
  }

  private void addCredit(int requestCount) {
    for (int count = 0; count < requestCount; count++) {
      budget.recordRequest();
    }
  }

  private CompletableFuture<String> startCall(RetryExecutor executor) {
    return executor.execute(
        RequestContext.DEFAULT.withDeadline(clock.createDeadline(Duration.ofSeconds(1))),
        context -> {
          CompletableFuture<String> attempt = new CompletableFuture<>();
          attempts.add(attempt);
          retryMarks.add(context.isRetry());
          return attempt;
        },
        IOException.class::isInstance);
  }

  private void failLastAttempt() {
    attempts.get(attempts.size() - 1).completeExceptionally(new IOException());
  }

  private void assertNextAttemptAfter(int delayMillis) {
    int attemptCount = attempts.size();
    clock.advance(Duration.ofMillis(delayMillis - 1));
    assertThat(attempts).hasSize(attemptCount);
    clock.advance(Duration.ofMillis(1));
    assertThat(attempts).hasSize(attemptCount + 1);
  }

  @Test
  void continuationRunsInTheContextOfItsCaller() {
    RequestContext callerContext = RequestContext.DEFAULT.asRetry();
    CompletableFuture<String> reply = new CompletableFuture<>();
    CompletableFuture<RequestContext> seenContext;
    try (RequestContext.Scope unused = callerContext.attach()) {
      seenContext =
          RetryExecutor.builder(new RetryBudget(0), clock)
              .build()
              .execute(callerContext, attemptContext -> reply, failure -> false)
              .thenApply(value -> RequestContext.getCurrent());
    }

    reply.complete("1");

    assertThat(seenContext).isCompletedWithValue(callerContext);
  }

  @Test
  void eachAttemptStartsInItsOwnContext() {
    addCredit(10);
    RequestContext context = RequestContext.DEFAULT.withPriority(Priority.CRITICAL);
    List<RequestContext> currentContexts = new ArrayList<>();

    CompletableFuture<String> result =
        builder
            .maxRetries(1)
            .build()
            .execute(
                context,
                attemptContext -> {
                  currentContexts.add(RequestContext.getCurrent());
                  return CompletableFuture.failedFuture(new IOException());
                },
                failure -> true);
    clock.advance(Duration.ofSeconds(1));

    assertThat(result).isCompletedExceptionally();
    assertThat(currentContexts).containsExactly(context, context.asRetry());
  }

  @Test
  void cancellationDuringTheBackoffPreventsTheRetry() {
    RetryBudget fullBudget = new RetryBudget(1, Duration.ofSeconds(1), clock);
    fullBudget.recordRequest();
    AtomicInteger sentCount = new AtomicInteger();
    CompletableFuture<String> result =
        RetryExecutor.builder(fullBudget, clock)
            .build()
            .execute(
                RequestContext.DEFAULT,
                attemptContext -> {
                  sentCount.incrementAndGet();
                  return CompletableFuture.failedFuture(new IOException());
                },
                failure -> true);

    result.cancel(false);
    clock.advance(Duration.ofSeconds(1));

    assertThat(sentCount).hasValue(1);
  }
}
