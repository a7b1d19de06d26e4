package dev.marisol.services.call;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.Mode;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.retry.Backoff;
import dev.marisol.controls.retry.RetryBudget;
import dev.marisol.controls.retry.RetryExecutor;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.services.protocol.BookingResult;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.protocol.StoreMessage.NotLeader;
import dev.marisol.services.tier.ConcurrencyPool;
import dev.marisol.services.tier.DeadlinePolicy;
import dev.marisol.services.tier.ManualLoop;
import dev.marisol.services.tier.Metrics;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetryFilterTest {
  private static final Message BOOKING = new BookSeat(0, "a", 1, 2);
  private static final Message CREATED = new BookingResult(BookingResult.Status.CREATED, 2, 1);

  private final ManualLoop loop = new ManualLoop();
  private final RecordingDestination destination = new RecordingDestination();
  private final ArrayDeque<ReplyHandler> attempts = destination.attempts;
  private final List<RequestContext> contexts = destination.contexts;
  private final List<Message> replies = new ArrayList<>();
  private final RetryBudget budget = new RetryBudget(1, Duration.ofSeconds(1), loop);

  @Test
  void reportsUnknownOutcomeOnceAnyAttemptMayHaveExecuted() {
    startCall(BOOKING, Mode.OFF);
    attempts.remove().onFailure(CallFailure.TIMEOUT);
    attempts.remove().onReply(Refusal.SHED);

    assertThat(replies).containsExactly(Refusal.OUTCOME_UNKNOWN);
  }

  @Test
  void reportsDefiniteRefusalWhenNoAttemptExecuted() {
    startCall(BOOKING, Mode.OFF);
    attempts.remove().onFailure(CallFailure.NOT_SENT);
    attempts.remove().onReply(new NotLeader(1));

    assertThat(replies).containsExactly(Refusal.UNAVAILABLE);
  }

  @Test
  void waitsForSilentAttemptAfterItsHedgeIsShed() {
    startCall(BOOKING, Mode.OFF);
    attempts.element().onEndpointSilent();
    attempts.removeLast().onReply(Refusal.SHED);
    assertThat(replies).isEmpty();
    attempts.remove().onReply(CREATED);

    assertThat(replies).containsExactly(CREATED);
  }

  @Test
  void refusesReadPromptlyAfterTheHedgeOfItsSilentAttemptIsShed() {
    startCall(new ReadAvailability(0), Mode.OFF);
    attempts.element().onEndpointSilent();
    attempts.removeLast().onReply(Refusal.SHED);
    assertThat(replies).containsExactly(Refusal.SHED);

    attempts.remove().onFailure(CallFailure.TIMEOUT);
    assertThat(replies).hasSize(1);
  }

  @Test
  void doesNotRetryPromptShedUnderBudget() {
    budget.recordRequest();
    startCall(BOOKING, Mode.ENFORCE);
    attempts.remove().onReply(Refusal.SHED);

    assertThat(attempts).isEmpty();
    assertThat(replies).containsExactly(Refusal.SHED);
  }

  @Test
  void retriesShedThatWaitedThroughStall() {
    budget.recordRequest();
    startCall(BOOKING, Mode.ENFORCE);
    loop.setLagNanos(MILLISECONDS.toNanos(60));
    attempts.remove().onReply(Refusal.SHED);
    attempts.remove().onReply(CREATED);

    assertThat(replies).containsExactly(CREATED);
  }

  @Test
  void doesNotRetryWithoutCredit() {
    startCall(new ReadAvailability(0), Mode.ENFORCE);
    attempts.remove().onFailure(CallFailure.TIMEOUT);

    assertThat(replies).containsExactly(Refusal.UNAVAILABLE);
  }

  @Test
  void doesNotMarkResendOfWhatNeverReachedTheStore() {
    startCall(BOOKING, Mode.OFF);
    attempts.remove().onReply(Refusal.NOT_FORWARDED);
    attempts.remove().onFailure(CallFailure.NOT_SENT);
    assertThat(contexts).extracting(RequestContext::isRetry).containsExactly(false, false);
    assertThat(replies).containsExactly(Refusal.NOT_FORWARDED);
  }

  @Test
  void doesNotReportNotForwardedOnceAnAttemptReachedTheStore() {
    startCall(BOOKING, Mode.OFF);
    attempts.remove().onReply(new NotLeader(1));
    attempts.remove().onFailure(CallFailure.NOT_SENT);
    assertThat(contexts).extracting(RequestContext::isRetry).containsExactly(false, true);
    assertThat(replies).containsExactly(Refusal.UNAVAILABLE);
  }

  private void startCall(Message request, Mode budgetMode) {
    budget.setMode(budgetMode);

    RetryExecutor executor =
        RetryExecutor.builder(budget, loop).maxRetries(1).backoff(Backoff.NONE).build();
    new FilteredDestination(
            new RetryFilter(
                executor,
                budgetMode == Mode.OFF
                    ? RetryFilter.Scope.FAILURES_AND_SHEDS
                    : RetryFilter.Scope.FAILURES,
                DeadlinePolicy.PER_ATTEMPT,
                ConcurrencyPool.UNBOUNDED,
                budget,
                loop,
                new Metrics()),
            destination)
        .call(request, RequestContext.DEFAULT, replies::add);
  }
}
