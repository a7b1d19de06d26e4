package dev.marisol.testbed.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.runtime.simulated.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ResendSchedulerTest {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(10);

  private final SimulatedWorld world = new SimulatedWorld(1, 1);
  private final ResendScheduler scheduler =
      new ResendScheduler(TIMEOUT_NANOS, world.getNode(0).start().loop(), new SplittableRandom(1));
  private final List<String> resends = new ArrayList<>();

  @Test
  void sendsFinalResendWithoutCreditShortlyBeforeTheTimeout() {
    scheduleResend("read", 0, 3);
    world.runFor(MILLISECONDS.toNanos(8_900));
    assertThat(resends).isEmpty();

    world.runFor(MILLISECONDS.toNanos(700));

    assertThat(resends).containsExactly("final read");
  }

  @Test
  void spendsCreditOnBookingsFirstAndRegainsItFromAnswers() {
    scheduleResend("read", 0, 3);
    scheduleResend("booking", 0, 3);
    world.runFor(SECONDS.toNanos(4));
    recordRequests(15);
    assertThat(resends).containsExactly("booking");

    scheduler.recordEarlyAnswer();
    recordRequests(1);
    world.runFor(TIMEOUT_NANOS);

    assertThat(resends).containsExactly("booking", "read");
  }

  @Test
  void keepsLastAttemptUntilFailuresHaveEndedAndHonorsMinimumDelay() {
    scheduleResend("read", 0, 1);
    world.runFor(SECONDS.toNanos(4));
    scheduleResend("booking", SECONDS.toNanos(5), 3);
    recordRequests(100);
    assertThat(resends).isEmpty();

    world.runFor(SECONDS.toNanos(4));
    recordRequests(100);

    assertThat(resends).containsExactly("read");
  }

  private void scheduleResend(String kind, long minDelayNanos, int resendCount) {
    scheduler.scheduleResend(
        kind.equals("booking"),
        TIMEOUT_NANOS,
        minDelayNanos,
        resendCount,
        isFinal -> resends.add(isFinal ? "final " + kind : kind));
  }

  private void recordRequests(int requestCount) {
    for (int count = 0; count < requestCount; count++) {
      scheduler.recordRequest();
    }
  }
}
