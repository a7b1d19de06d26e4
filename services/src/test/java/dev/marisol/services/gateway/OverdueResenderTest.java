package dev.marisol.services.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.retry.RetryBudget;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.RequestHandler;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.protocol.RoutedRefusal;
import dev.marisol.services.protocol.StatusMessage.Ping;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OverdueResenderTest implements RequestHandler {
  private static final long MAX_STALENESS_MILLIS = 2000;

  private static final Message READ = new ReadAvailability(0);

  /** It stands for any request but a read of availability, and for any answer. */
  private static final Message OTHER_MESSAGE = new Ping();

  private final SimulatedWorld world = new SimulatedWorld(1, 1);
  private final EventLoop loop = world.getNode(0).start().loop();
  private final long startNanos = loop.nanoTime();
  private final RetryBudget budget = new RetryBudget(1, Duration.ofSeconds(60), loop);
  private long roundTripNanos;
  private final OverdueResender resender =
      new OverdueResender(
          this, () -> roundTripNanos, budget, loop, MILLISECONDS.toNanos(MAX_STALENESS_MILLIS));
  private final List<Long> sendMillis = new ArrayList<>();
  private final List<Boolean> retryMarks = new ArrayList<>();
  private final List<Message> replies = new ArrayList<>();
  private Message tierReply = Refusal.SHED;
  private long replyMillis;

  @Override
  public void handle(Message request, RequestContext context, Responder responder) {
    sendMillis.add(getElapsedMillis());
    retryMarks.add(context.isRetry());
    loop.execute(() -> responder.reply(tierReply));
  }

  @ParameterizedTest
  @CsvSource({
    "true, UNAVAILABLE, 1000, true",
    "true, STALE, 1000, true",
    "true, SHED, 5000, false",
    "false, UNAVAILABLE, 1000, false",
    "false, SHED, 5000, true"
  })
  void resendsFailedReadsAndRequestsWithSecondsLeft(
      boolean isRead, Refusal refusal, long timeoutMillis, boolean expectedIsResent) {
    earnCredit(100);
    tierReply = OTHER_MESSAGE;
    refuseAfter100Millis(isRead ? READ : OTHER_MESSAGE, timeoutMillis, refusal);
    world.runFor(MILLISECONDS.toNanos(100));

    assertThat(replies).containsExactly(expectedIsResent ? OTHER_MESSAGE : refusal);
  }

  @ParameterizedTest
  @CsvSource({"900, 2", "2000, 1"})
  void passesRefusalsOnForASecondAfterAWaitInVain(long gapMillis, int expectedReplyCount) {
    refuseAfter100Millis(READ, 300, Refusal.UNAVAILABLE);
    world.runFor(MILLISECONDS.toNanos(gapMillis - 100));
    refuseAfter100Millis(OTHER_MESSAGE, 10_000, Refusal.UNAVAILABLE);

    assertThat(replies).hasSize(expectedReplyCount);
  }

  @ParameterizedTest
  @CsvSource({"80, false, false", "80, true, true", "20, false, true"})
  void passesOnARefusalThatASlowLinkExplains(
      long roundTripMillis, boolean hasPromptAnswer, boolean expectedIsResent) {
    roundTripNanos = MILLISECONDS.toNanos(roundTripMillis);
    world.runFor(MILLISECONDS.toNanos(2000));
    if (hasPromptAnswer) {
      resender.recordReply(Deadline.of(loop, loop.nanoTime(), 1), OTHER_MESSAGE);
    }
    refuseAfter100Millis(READ, 1000, Refusal.UNAVAILABLE);

    assertThat(replies.isEmpty()).isEqualTo(expectedIsResent);
  }

  @Test
  void lastRefusalNamesTheBookingNodesOfAllAttempts() {
    earnCredit(100);
    tierReply = new RoutedRefusal(Refusal.SHED, List.of(1, 2));
    refuseAfter100Millis(READ, 1000, new RoutedRefusal(Refusal.UNAVAILABLE, List.of(3, 1)));
    world.runFor(MILLISECONDS.toNanos(2000));

    assertThat(replies).containsExactly(new RoutedRefusal(Refusal.SHED, List.of(3, 1, 2)));
  }

  @Test
  void resendsAtGrowingIntervalsAndRefusesBeforeTheDeadline() {
    earnCredit(100);
    refuseAfter100Millis(READ, 1000, Refusal.UNAVAILABLE);
    world.runFor(MILLISECONDS.toNanos(2000));

    assertThat(sendMillis).startsWith(150L, 225L, 337L, 506L, 753L, 876L);
    assertThat(retryMarks).containsOnly(true);
    assertThat(replies).containsExactly(Refusal.SHED);
    assertThat(replyMillis).isBetween(950L, 999L);
  }

  @Test
  void waitsForCreditAndRefundsItAfterAnAnswer() {
    refuseAfter100Millis(READ, 1000, Refusal.UNAVAILABLE);
    world.runFor(MILLISECONDS.toNanos(300));
    assertThat(sendMillis).isEmpty();
    earnCredit(1);
    tierReply = OTHER_MESSAGE;
    world.runFor(MILLISECONDS.toNanos(2000));

    assertThat(sendMillis).containsExactly(506L);
    assertThat(replies).containsExactly(OTHER_MESSAGE);
    assertThat(budget.getCredit()).isOne();
  }

  @Test
  void callThatNoNodeHasCountedIsResentAsAFirstAttemptWithoutCredit() {
    tierReply = Refusal.NOT_FORWARDED;
    refuseAfter100Millis(READ, 1000, Refusal.NOT_FORWARDED);
    world.runFor(MILLISECONDS.toNanos(2000));

    assertThat(retryMarks).containsOnly(false);
    assertThat(replies).containsExactly(Refusal.NOT_FORWARDED);
  }

  @ParameterizedTest
  @CsvSource({
    "OUTCOME_UNKNOWN, SHED, OUTCOME_UNKNOWN",
    "OUTCOME_UNKNOWN, NOT_FORWARDED, OUTCOME_UNKNOWN",
    "SHED, NOT_FORWARDED, UNAVAILABLE",
    "SHED, OUTCOME_UNKNOWN, OUTCOME_UNKNOWN"
  })
  void lastRefusalIsTrueOfAllAttempts(Refusal first, Refusal later, Refusal expected) {
    earnCredit(100);
    tierReply = later;
    refuseAfter100Millis(OTHER_MESSAGE, 3000, first);
    world.runFor(MILLISECONDS.toNanos(4000));

    assertThat(replies).containsExactly(expected);
  }

  @Test
  void readIsRefusedOnceItsAnswerWouldBeTooStale() {
    earnCredit(100);
    refuseAfter100Millis(READ, 10_000, Refusal.UNAVAILABLE);
    world.runFor(MILLISECONDS.toNanos(20_000));

    assertThat(replies).containsExactly(Refusal.SHED);
    assertThat(replyMillis).isBetween(MAX_STALENESS_MILLIS / 2, MAX_STALENESS_MILLIS);
  }

  private void earnCredit(int requestCount) {
    for (int count = 0; count < requestCount; count++) {
      budget.recordRequest();
    }
  }

  private void refuseAfter100Millis(Message request, long timeoutMillis, Message refusal) {
    Deadline deadline = Deadline.of(loop, loop.nanoTime(), MILLISECONDS.toNanos(timeoutMillis));
    world.runFor(MILLISECONDS.toNanos(100));
    resender.resendRequest(
        request,
        new RequestContext(deadline, Priority.NORMAL, /* isRetry= */ false),
        refusal,
        reply -> {
          replies.add(reply);
          replyMillis = getElapsedMillis();
        });
  }

  private long getElapsedMillis() {
    return Duration.ofNanos(loop.nanoTime() - startNanos).toMillis();
  }
}
