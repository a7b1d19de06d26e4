package dev.marisol.services.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.retry.RetryBudget;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.tier.Metrics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetryAccountTest {
  private final RetryBudget budget = new RetryBudget(1, Duration.ofSeconds(1), () -> 0);
  private final RetryBudget criticalBudget = new RetryBudget(1, Duration.ofSeconds(1), () -> 0);
  private final RetryBudget otherBudget = new RetryBudget(1, Duration.ofSeconds(1), () -> 0);

  @ParameterizedTest
  @CsvSource({"false, 1", "true, 0"})
  void gatewayEarnsNoCreditFromResends(boolean isRetry, double expectedCredit) {
    otherBudget.recordRequest();
    sendRequest(
        new RetryAccount.Gateway(budget, otherBudget, criticalBudget, () -> 0),
        isRetry,
        Refusal.UNAVAILABLE);

    assertThat(budget.getCredit()).isEqualTo(expectedCredit);
  }

  @ParameterizedTest
  @CsvSource({"false, UNAVAILABLE, 1", "true, UNAVAILABLE, 0", "false, NOT_FORWARDED, 0"})
  void bookingNodeEarnsStoreAttemptsOnlyFromOriginalsThatItForwards(
      boolean isRetry, Refusal reply, int expectedQueryCount) {
    AmplificationFilter amplification =
        new AmplificationFilter(new SimulatedWorld(1, 1).getNode(0).start().loop(), new Metrics());
    sendRequest(new RetryAccount.BookingNode(List.of(budget), amplification), isRetry, reply);
    RecordingDestination shard = new RecordingDestination();
    for (int count = 0; count < 2; count++) {
      new FilteredDestination(amplification, shard)
          .call(new ReadAvailability(0), RequestContext.DEFAULT.asRetry(), received -> {});
    }

    assertThat(shard.attempts).hasSize(expectedQueryCount);
    assertThat(budget.getCredit()).isEqualTo(isRetry ? 0 : 1);
  }

  @ParameterizedTest
  @CsvSource({"SHED, SHED", "UNAVAILABLE, NOT_FORWARDED"})
  void gatewayWithoutCreditShedsResendsOnlyDuringOverload(
      Refusal latestReply, Refusal expectedReply) {
    RetryAccount account = new RetryAccount.Gateway(budget, otherBudget, criticalBudget, () -> 0);
    sendRequest(account, false, latestReply);
    sendRequest(account, true, latestReply);
    List<Message> replies = new ArrayList<>();

    account
        .wrapHandler((request, context, responder) -> {})
        .handle(new ReadAvailability(0), RequestContext.DEFAULT.asRetry(), replies::add);

    assertThat(replies).containsExactly(expectedReply);
  }

  @Test
  void gatewayBoundsCriticalResendsSeparately() {
    RetryAccount account = new RetryAccount.Gateway(budget, otherBudget, criticalBudget, () -> 0);
    sendRequest(account, false, Refusal.SHED);
    sendRequest(account, true, Refusal.SHED);
    List<Message> forwarded = new ArrayList<>();

    for (int count = 0; count < 3; count++) {
      account
          .wrapHandler((request, context, responder) -> forwarded.add(request))
          .handle(
              new ReadAvailability(0),
              RequestContext.DEFAULT.withPriority(Priority.CRITICAL).asRetry(),
              reply -> {});
    }

    assertThat(forwarded).hasSize(1);
  }

  private static void sendRequest(RetryAccount account, boolean isRetry, Refusal reply) {
    account
        .wrapHandler((request, context, responder) -> responder.reply(reply))
        .handle(
            new ReadAvailability(0),
            isRetry ? RequestContext.DEFAULT.asRetry() : RequestContext.DEFAULT,
            received -> assertThat(received).isEqualTo(reply));
  }
}
