package dev.marisol.controls.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.ManualClock;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.routing.Health;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HoldFilterTest {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(5);

  private static final class OutcomeProtocol implements Protocol<Outcome> {
    @Override
    public Outcome classifyReply(Outcome reply) {
      return reply;
    }

    @Override
    public Outcome createRefusal(Outcome outcome) {
      return outcome;
    }
  }

  private final ManualClock clock = new ManualClock();
  private final List<String> replies = new ArrayList<>();
  private Health health = Health.SUSPECT;
  private final HoldFilter<String, Outcome> filter =
      new HoldFilter<>(() -> health, new OutcomeProtocol(), clock);

  @Test
  void holdsOnlyCriticalCallsThroughAnOutage() {
    sendCall("booking", Priority.CRITICAL, 0);
    sendCall("read", Priority.NORMAL, 0);
    setHealth(Health.DOWN, Duration.ofSeconds(2));
    setHealth(Health.HEALTHY, Duration.ofMillis(5));

    assertThat(replies).containsExactly("read NOT_FORWARDED", "booking ANSWERED");
  }

  @Test
  void refusesNewCriticalCallAtOnceAndOldOneAtItsTimeout() {
    health = Health.HEALTHY;
    sendCall("first attempt", Priority.CRITICAL, 0);
    setHealth(Health.DOWN, Duration.ofMillis(700));
    replies.clear();
    sendCall("old", Priority.CRITICAL, 700);
    sendCall("new", Priority.CRITICAL, 110);
    clock.advance(Duration.ofMillis(1));
    assertThat(replies).containsExactly("new NOT_FORWARDED");
    clock.advance(Duration.ofSeconds(6));

    assertThat(replies).containsExactly("new NOT_FORWARDED", "old NOT_FORWARDED");
  }

  private void setHealth(Health newHealth, Duration duration) {
    health = newHealth;
    clock.advance(duration);
  }

  private void sendCall(String name, Priority priority, int ageMillis) {
    Deadline deadline =
        Deadline.of(clock, clock.nanoTime() - MILLISECONDS.toNanos(ageMillis), TIMEOUT_NANOS);
    filter.filterCall(
        new Call<>(name, new RequestContext(deadline, priority, /* isRetry= */ false))
            .withTimeout(deadline.getRemainingNanos()),
        reply -> replies.add(name + " " + reply),
        (call, listener) -> listener.onReply(Outcome.ANSWERED));
  }
}
