package dev.marisol.services.call;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.retry.RetryBudget;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.services.protocol.BookingResult;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.protocol.StoreMessage.NotLeader;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.tier.ConcurrencyPool;
import dev.marisol.services.tier.DeadlinePolicy;
import dev.marisol.services.tier.ManualLoop;
import dev.marisol.services.tier.Metrics;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetryingCallerTest {
  private static final Message BOOKING = new BookSeat(0, "a", 1, 2);
  private static final Message CREATED = new BookingResult(BookingResult.Outcome.CREATED, 2, 1);

  private final ManualLoop loop = new ManualLoop();
  private final ArrayDeque<ReplyHandler> attempts = new ArrayDeque<>();
  private final List<Message> replies = new ArrayList<>();
  private final RetryBudget budget = new RetryBudget(1, Duration.ofSeconds(1), loop);
  private final RetryPolicy budgeted = new RetryPolicy.Budgeted(budget, new Metrics());

  @Test
  void reportsUnknownOutcomeOnceAnyAttemptMayHaveExecuted() {
    startCall(BOOKING, RetryPolicy.ALWAYS);
    attempts.remove().onFailure(CallFailure.TIMEOUT);
    attempts.remove().onReply(Refusal.SHED);

    assertThat(replies).containsExactly(Refusal.OUTCOME_UNKNOWN);
  }

  @Test
  void reportsDefiniteRefusalWhenNoAttemptExecuted() {
    startCall(BOOKING, RetryPolicy.ALWAYS);
    attempts.remove().onFailure(CallFailure.NOT_SENT);
    attempts.remove().onReply(new NotLeader(1));

    assertThat(replies).containsExactly(Refusal.UNAVAILABLE);
  }

  @Test
  void waitsForSilentAttemptAfterItsHedgeIsShed() {
    startCall(BOOKING, RetryPolicy.ALWAYS);
    attempts.element().onEndpointSilent();
    attempts.removeLast().onReply(Refusal.SHED);
    assertThat(replies).isEmpty();
    attempts.remove().onReply(CREATED);

    assertThat(replies).containsExactly(CREATED);
  }

  @Test
  void doesNotRetryPromptShedUnderBudget() {
    budget.recordRequest();
    startCall(BOOKING, budgeted);
    attempts.remove().onReply(Refusal.SHED);

    assertThat(attempts).isEmpty();
    assertThat(replies).containsExactly(Refusal.SHED);
  }

  @Test
  void retriesShedThatWaitedThroughStall() {
    budget.recordRequest();
    startCall(BOOKING, budgeted);
    loop.setLagNanos(MILLISECONDS.toNanos(60));
    attempts.remove().onReply(Refusal.SHED);
    attempts.remove().onReply(CREATED);

    assertThat(replies).containsExactly(CREATED);
  }

  @Test
  void earnsNoCreditFromUpstreamRetries() {
    budgeted.recordRequest(RequestContext.DEFAULT.asRetry());
    startCall(new ReadAvailability(0), budgeted);
    attempts.remove().onFailure(CallFailure.TIMEOUT);

    assertThat(replies).containsExactly(Refusal.UNAVAILABLE);
  }

  private void startCall(Message request, RetryPolicy retries) {
    Destination destination =
        new Destination() {
          @Override
          public boolean isReachable() {
            return true;
          }

          @Override
          public void call(
              Message sent, RequestContext context, long timeoutNanos, ReplyHandler handler) {
            attempts.add(handler);
          }
        };
    new RetryingCaller(
            loop,
            new ChainSettings.Calls(1000, 1, 0),
            DeadlinePolicy.PER_ATTEMPT,
            retries,
            ConcurrencyPool.UNBOUNDED,
            new Metrics())
        .call(destination, request, RequestContext.DEFAULT, replies::add);
  }
}
