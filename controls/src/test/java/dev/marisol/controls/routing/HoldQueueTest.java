package dev.marisol.controls.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.ManualClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HoldQueueTest {
  private final ManualClock clock = new ManualClock();
  private final List<String> events = new ArrayList<>();
  private Health health = Health.SUSPECT;
  private final HoldQueue queue = new HoldQueue(() -> health, clock);

  @Test
  void sendsUnexpiredCallsInOrderWithTheTimeLeft() {
    List.of(5, 100, 50).forEach(this::holdCall);
    clock.advance(Duration.ofMillis(9));
    health = Health.HEALTHY;
    clock.advance(Duration.ofMillis(1));

    assertThat(events).containsExactly("refused", "sent 90", "sent 40");
  }

  @Test
  void refusesCallsOnceTheDestinationIsDown() {
    holdCall(100);
    clock.advance(Duration.ofMillis(10));
    assertThat(events).isEmpty();
    health = Health.DOWN;
    clock.advance(Duration.ofMillis(2));

    assertThat(events).containsExactly("refused");
  }

  private void holdCall(int timeoutMillis) {
    queue.holdCall(
        MILLISECONDS.toNanos(timeoutMillis),
        timeoutNanos -> events.add("sent " + timeoutNanos / 1_000_000),
        () -> events.add("refused"));
  }
}
