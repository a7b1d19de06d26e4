package dev.marisol.controls.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.ManualClock;
import dev.marisol.controls.Mode;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.retry.Backoff;
import dev.marisol.controls.retry.RetryBudget;
import dev.marisol.controls.retry.RetryExecutor;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetryFilterTest {
  private static final String READ = "read";
  private static final String WRITE = "write";
  private static final Protocol<Outcome> PROTOCOL =
      new Protocol<>() {
        @Override
        public Outcome classifyReply(Outcome reply) {
          return reply;
        }

        @Override
        public Outcome createRefusal(Outcome outcome) {
          return outcome;
        }
      };

  private final ManualClock clock = new ManualClock();
  private final ArrayDeque<ReplyListener<Outcome>> attempts = new ArrayDeque<>();
  private final List<RequestContext> contexts = new ArrayList<>();
  private final List<Outcome> replies = new ArrayList<>();
  private final RetryBudget budget = new RetryBudget(1, Duration.ofSeconds(1), clock);
  private long refusalBoundNanos = Deadline.NEVER;

  @Test
  void reportsUnknownOutcomeOnceAnyAttemptMayHaveExecuted() {
    startCall(WRITE, Mode.OFF);
    attempts.remove().onReply(Outcome.UNKNOWN);
    attempts.remove().onReply(Outcome.SHED);
    assertThat(replies).containsExactly(Outcome.UNKNOWN);
  }

  @Test
  void reportsDefiniteRefusalWhenNoAttemptExecuted() {
    startCall(WRITE, Mode.OFF);
    attempts.remove().onReply(Outcome.NOT_FORWARDED);
    attempts.remove().onReply(Outcome.FAILED);
    assertThat(replies).containsExactly(Outcome.FAILED);
  }

  @Test
  void waitsForSilentWriteAfterItsHedgeIsShed() {
    startCall(WRITE, Mode.OFF);
    attempts.element().onSilence();
    attempts.removeLast().onReply(Outcome.SHED);
    assertThat(replies).isEmpty();
    attempts.remove().onReply(Outcome.ANSWERED);
    assertThat(replies).containsExactly(Outcome.ANSWERED);
  }

  @Test
  void abandonsSilentAttemptOnlyWhileItsRefusalIsInTime() {
    refusalBoundNanos = Duration.ofMillis(50).toNanos();
    startCall(WRITE, Mode.ENFORCE);
    clock.advance(Duration.ofMillis(49));
    attempts.remove().onSilence();
    assertThat(replies).containsExactly(Outcome.UNKNOWN);

    startCall(WRITE, Mode.ENFORCE);
    clock.advance(Duration.ofMillis(51));
    attempts.element().onSilence();
    attempts.remove().onReply(Outcome.ANSWERED);
    assertThat(replies).containsExactly(Outcome.UNKNOWN, Outcome.ANSWERED);
  }

  @Test
  void doesNotRetryShed() {
    budget.recordRequest();
    startCall(WRITE, Mode.ENFORCE);
    attempts.remove().onReply(Outcome.SHED);
    assertThat(attempts).isEmpty();
    assertThat(replies).containsExactly(Outcome.SHED);
  }

  @Test
  void doesNotRetryWithoutCredit() {
    startCall(READ, Mode.ENFORCE);
    attempts.remove().onReply(Outcome.FAILED);
    assertThat(replies).containsExactly(Outcome.FAILED);
  }

  @Test
  void doesNotRetryPastTheDeadline() {
    startCall(READ, Mode.OFF);
    clock.advance(Duration.ofSeconds(1));
    attempts.remove().onReply(Outcome.FAILED);
    assertThat(replies).containsExactly(Outcome.FAILED);
  }

  @Test
  void doesNotMarkRetryOfWhatWasNeverForwarded() {
    startCall(WRITE, Mode.OFF);
    attempts.remove().onReply(Outcome.NOT_FORWARDED);
    attempts.remove().onReply(Outcome.NOT_FORWARDED);
    assertThat(contexts).extracting(RequestContext::isRetry).containsExactly(false, false);
    assertThat(replies).containsExactly(Outcome.NOT_FORWARDED);
  }

  @Test
  void doesNotReportNotForwardedOnceAnAttemptWasForwarded() {
    startCall(WRITE, Mode.OFF);
    attempts.remove().onReply(Outcome.FAILED);
    attempts.remove().onReply(Outcome.NOT_FORWARDED);
    assertThat(contexts).extracting(RequestContext::isRetry).containsExactly(false, true);
    assertThat(replies).containsExactly(Outcome.FAILED);
  }

  @Test
  void defaultPolicyRepeatsNoAttemptThatMayStillExecute() {
    budget.setMode(Mode.OFF);
    RetryExecutor executor = RetryExecutor.builder(budget, clock).backoff(Backoff.NONE).build();
    new RetryFilter<String, Outcome>(executor, PROTOCOL)
        .filterCall(
            new Call<>(WRITE, RequestContext.DEFAULT),
            replies::add,
            (call, listener) -> attempts.add(listener));

    attempts.remove().onReply(Outcome.FAILED);
    attempts.element().onSilence();
    attempts.remove().onReply(Outcome.UNKNOWN);

    assertThat(attempts).isEmpty();
    assertThat(replies).containsExactly(Outcome.UNKNOWN);
  }

  private void startCall(String request, Mode budgetMode) {
    budget.setMode(budgetMode);
    RetryExecutor executor =
        RetryExecutor.builder(budget, clock).maxRetries(1).backoff(Backoff.NONE).build();
    new ClientStack<String, Outcome>()
        .add(
            new RetryFilter<>(
                executor,
                PROTOCOL,
                new RetryPolicy<String>() {
                  @Override
                  public boolean isRepeatable(String unusedRequest) {
                    return true;
                  }

                  @Override
                  public long getRefusalBoundNanos() {
                    return refusalBoundNanos;
                  }
                }))
        .build(
            (call, listener) -> {
              contexts.add(call.context());
              attempts.add(listener);
            })
        .sendCall(
            new Call<>(
                request,
                RequestContext.DEFAULT.withDeadline(clock.createDeadline(Duration.ofSeconds(1)))),
            replies::add);
  }
}
