package dev.marisol.controls.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.ManualClock;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.routing.Health;
import dev.marisol.controls.routing.HoldQueue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HoldFilterTest implements Client<String, Outcome>, Protocol<Outcome> {
  private final ManualClock clock = new ManualClock();
  private final List<Long> sentTimeoutMillis = new ArrayList<>();
  private final List<Outcome> replies = new ArrayList<>();
  private final HoldFilter<String, Outcome> filter =
      new HoldFilter<>(new HoldQueue(this::getHealth, clock), this);
  private Health health = Health.SUSPECT;

  @Override
  public void sendCall(Call<String> call, ReplyListener<Outcome> listener) {
    sentTimeoutMillis.add(NANOSECONDS.toMillis(call.timeoutNanos()));
    listener.onReply(Outcome.ANSWERED);
  }

  @Override
  public Health getHealth() {
    return health;
  }

  @Override
  public Outcome classifyReply(Outcome reply) {
    return reply;
  }

  @Override
  public Outcome createRefusal(Outcome outcome) {
    return outcome;
  }

  @Test
  void sendsAtOnceToAHealthyServer() {
    health = Health.HEALTHY;
    startCall();

    assertThat(sentTimeoutMillis).containsExactly(1000L);
  }

  @Test
  void sendsAHeldCallWithItsRemainingTimeoutOnceTheServerIsHealthy() {
    startCall();
    clock.advance(Duration.ofMillis(299));
    health = Health.HEALTHY;
    clock.advance(Duration.ofMillis(2));

    assertThat(sentTimeoutMillis).containsExactly(700L);
    assertThat(replies).containsExactly(Outcome.ANSWERED);
  }

  @Test
  void refusesHeldAndNewCallsUnsentOnceTheServerIsDown() {
    startCall();
    clock.advance(Duration.ofMillis(300));
    health = Health.DOWN;
    startCall();
    clock.advance(Duration.ofMillis(2));

    assertThat(sentTimeoutMillis).isEmpty();
    assertThat(replies).containsExactly(Outcome.NOT_FORWARDED, Outcome.NOT_FORWARDED);
  }

  @Test
  void refusesAHeldCallUnsentAtItsTimeout() {
    startCall();
    clock.advance(Duration.ofMillis(999));
    assertThat(replies).isEmpty();
    clock.advance(Duration.ofMillis(2));

    assertThat(sentTimeoutMillis).isEmpty();
    assertThat(replies).containsExactly(Outcome.NOT_FORWARDED);
  }

  private void startCall() {
    filter.filterCall(
        new Call<>("read", RequestContext.DEFAULT).withTimeout(SECONDS.toNanos(1)),
        replies::add,
        this);
  }
}
