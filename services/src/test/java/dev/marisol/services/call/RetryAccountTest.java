package dev.marisol.services.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.retry.RetryBudget;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetryAccountTest {
  private final RetryBudget budget = new RetryBudget(1, Duration.ofSeconds(1), () -> 0);
  private final RetryBudget otherBudget = new RetryBudget(1, Duration.ofSeconds(1), () -> 0);

  @ParameterizedTest
  @CsvSource({"false, 1", "true, 0"})
  void gatewayEarnsNoCreditFromResends(boolean isRetry, double expectedCredit) {
    otherBudget.recordRequest();
    sendRequest(new RetryAccount.Gateway(budget, otherBudget), isRetry, Refusal.UNAVAILABLE);

    assertThat(budget.getCredit()).isEqualTo(expectedCredit);
  }

  @ParameterizedTest
  @CsvSource({"false, UNAVAILABLE, 1", "true, UNAVAILABLE, 0", "false, NOT_FORWARDED, 0"})
  void bookingNodeEarnsCreditOnlyFromOriginalsThatItForwards(
      boolean isRetry, Refusal reply, double expectedCredit) {
    sendRequest(new RetryAccount.BookingNode(budget, otherBudget), isRetry, reply);

    assertThat(budget.getCredit()).isEqualTo(expectedCredit);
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
