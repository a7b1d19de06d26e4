package dev.marisol.controls.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.ManualClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each test begins at the end of a stall of 900 ms. Requests have a timeout of 1 s. */
class StallBacklogTest {
  private final ManualClock clock = new ManualClock();
  private final List<Integer> servedAgesMillis = new ArrayList<>();
  private long lagNanos = MILLISECONDS.toNanos(900);
  private final StallBacklog backlog =
      new StallBacklog(clock, () -> lagNanos, QueueDelayLimit.DEFAULT);

  @Test
  void runsTheNewestFirstAtAnEvenRateOnceAllInputIsRead() {
    assertThat(List.of(600, 400, 200)).allMatch(this::addRequest);
    advanceClock(50);
    assertThat(servedAgesMillis).isEmpty();
    lagNanos = 0;
    advanceClock(30);
    assertThat(servedAgesMillis).isEmpty();
    advanceClock(20);
    assertThat(servedAgesMillis).containsExactly(200);
    advanceClock(40);
    assertThat(servedAgesMillis).containsExactly(200, 400, 600);
  }

  @Test
  void takesNoRequestThatIsPromptOrUrgentOrBeganAfterTheStall() {
    assertThat(List.of(10, 950)).noneMatch(this::addRequest);
    advanceClock(50);
    assertThat(addRequest(40)).isFalse();
  }

  @Test
  void runsARequestThatNearsItsDeadlineWhileInputIsUnread() {
    assertThat(List.of(900, 100)).allMatch(this::addRequest);
    advanceClock(30);
    assertThat(servedAgesMillis).containsExactly(900);
  }

  @Test
  void stopsHoldingIfTheLagNeverEnds() {
    assertThat(addRequest(100)).isTrue();
    advanceClock(250);
    assertThat(servedAgesMillis).containsExactly(100);
    assertThat(addRequest(500)).isFalse();
  }

  private boolean addRequest(int ageMillis) {
    long startNanos = clock.nanoTime() - MILLISECONDS.toNanos(ageMillis);
    return backlog.tryAdd(
        Deadline.of(clock, startNanos, SECONDS.toNanos(1)), () -> servedAgesMillis.add(ageMillis));
  }

  private void advanceClock(int millis) {
    for (int step = 0; step < millis; step++) {
      clock.advance(Duration.ofMillis(1));
    }
  }
}
