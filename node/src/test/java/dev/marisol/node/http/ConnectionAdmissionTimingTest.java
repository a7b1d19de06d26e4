package dev.marisol.node.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.runtime.simulated.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** When the listener closes, in virtual time. The limit is 400 ms and the check interval 100 ms. */
class ConnectionAdmissionTimingTest implements ConnectionAdmission.Listener {
  private final SimulatedWorld world = new SimulatedWorld(1, 1);
  private final List<String> events = new ArrayList<>();
  private final ConnectionAdmission admission =
      new ConnectionAdmission(
          world.getNode(0).start().loop(), () -> MILLISECONDS.toNanos(400), this);

  @Override
  public void close() {
    events.add("close");
  }

  @Override
  public void open() {
    events.add("open");
  }

  @Test
  void closesOnGrowingWaitsDespiteAShortWaitBetweenThem() {
    acceptAfter(0, 500);
    acceptAfter(50, 1);
    acceptAfter(50, 600);

    assertThat(events).containsExactly("close");
  }

  @Test
  void forgetsALateConnectionAfterTwoCheckIntervalsOfShortWaits() {
    acceptAfter(0, 500);
    acceptAfter(201, 1);
    acceptAfter(50, 600);

    assertThat(events).isEmpty();
  }

  @Test
  void forgetsALateConnectionOfAnEarlierPause() {
    acceptAfter(0, 600);
    acceptAfter(1001, 800);
    acceptAfter(100, 700);

    assertThat(events).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "Two pauses within 200 ms look like a rising wait",
      withExceptions = AssertionError.class)
  void forgetsALateConnectionOfAPauseJustBefore() {
    acceptAfter(0, 600);
    acceptAfter(810, 800);

    assertThat(events).isEmpty();
  }

  @Test
  void closesOnGrowingWaitsAcrossAStallThatTheQueueOutlasted() {
    acceptAfter(0, 600);
    acceptAfter(1000, 1500);

    assertThat(events).containsExactly("close");
  }

  @Test
  void appliesAnEighthOfTheLimitJustAfterReopening() {
    acceptAfter(0, 500);
    acceptAfter(100, 600);
    acceptAfter(110, 60);
    acceptAfter(100, 70);

    assertThat(events).containsExactly("close", "open", "close");
  }

  @Test
  void appliesTheWholeLimitOnceThatLongHasPassedSinceReopening() {
    acceptAfter(0, 500);
    acceptAfter(100, 600);
    acceptAfter(510, 300);
    acceptAfter(100, 390);

    assertThat(events).containsExactly("close", "open");
  }

  private void acceptAfter(long delayMillis, long waitMillis) {
    world.runFor(MILLISECONDS.toNanos(delayMillis));
    admission.recordAccept(MILLISECONDS.toNanos(waitMillis));
  }
}
