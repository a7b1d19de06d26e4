package dev.marisol.controls.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.ManualClock;
import dev.marisol.controls.RequestContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FailureDetectorTest implements FailureDetector.Target {
  private final ManualClock clock = new ManualClock();
  private final FailureDetector detector =
      new FailureDetector(Duration.ofMillis(650), Duration.ofSeconds(1), clock, this);
  private final List<Health> changes = new ArrayList<>();
  private long latencyMillis = 1;
  private boolean isDropping;
  private boolean isThrottled;
  private int probeCount;

  @Override
  public void sendProbe(long timeoutNanos, Runnable onReply) {
    probeCount++;
    if (!isDropping) {
      clock.schedule(MILLISECONDS.toNanos(latencyMillis), onReply);
    }
  }

  @Override
  public boolean hasPendingCalls() {
    return false;
  }

  @Override
  public boolean isCallerThrottled() {
    return isThrottled;
  }

  @Override
  public void onHealthChanged(Health previous, Health current) {
    changes.add(current);
  }

  @Test
  void suspectsSilenceHoldsAndBacksOffItsProbes() {
    detector.keepAlive();
    clock.advance(Duration.ofMillis(100));
    isDropping = true;
    detector.recordCall();

    clock.advance(Duration.ofMillis(30));
    assertThat(changes).containsExactly(Health.SUSPECT);
    clock.advance(Duration.ofMillis(600));
    assertThat(changes).containsExactly(Health.SUSPECT);
    clock.advance(Duration.ofMillis(50));
    isDropping = false;
    clock.advance(Duration.ofMillis(60));

    assertThat(changes).containsExactly(Health.SUSPECT, Health.DOWN, Health.HEALTHY);
    assertThat(probeCount).isLessThan(25);
  }

  @Test
  void throttledCallerStillDetectsSilenceWithFewProbes() {
    isThrottled = true;
    detector.keepAlive();
    clock.advance(Duration.ofMillis(100));
    isDropping = true;
    detector.recordCall();

    clock.advance(Duration.ofSeconds(1));

    assertThat(changes).containsExactly(Health.SUSPECT, Health.DOWN);
    assertThat(probeCount).isEqualTo(4);
  }

  @Test
  void reportsSilenceBeforeSuspicionUntilAnyReply() {
    detector.keepAlive();
    clock.advance(Duration.ofMillis(100));
    isDropping = true;
    detector.recordCall();

    clock.advance(Duration.ofMillis(15));
    assertThat(detector.isSilent()).isFalse();
    clock.advance(Duration.ofMillis(10));
    assertThat(detector.isSilent()).isTrue();
    assertThat(detector.getHealth()).isEqualTo(Health.HEALTHY);
    detector.recordReply();
    assertThat(detector.isSilent()).isFalse();
  }

  @Test
  void learnsLatencyInsteadOfFailingTheEndpoint() {
    detector.keepAlive();
    clock.advance(Duration.ofMillis(100));
    latencyMillis = 400;
    clock.advance(Duration.ofSeconds(10));

    assertThat(changes).containsExactly(Health.SUSPECT, Health.HEALTHY);
    assertThat(detector.getRoundTripNanos()).isEqualTo(MILLISECONDS.toNanos(400));
    RequestContext context =
        RequestContext.DEFAULT.withDeadline(clock.createDeadline(Duration.ofSeconds(1)));
    assertThat(detector.reserveRoundTrip(context, 0).deadline().getRemainingNanos())
        .isEqualTo(MILLISECONDS.toNanos(595));
  }

  @Test
  void suspectsOnlyTheFirstOfRepeatedPauses() {
    for (int count = 0; count < 10; count++) {
      latencyMillis = count % 2 == 0 ? 1 : 60;
      detector.keepAlive();
      clock.advance(Duration.ofMillis(200));
    }

    assertThat(changes).containsExactly(Health.SUSPECT, Health.HEALTHY);
  }

  @Test
  void probesLessOftenAfterLateReply() {
    latencyMillis = 80;
    detector.keepAlive();
    clock.advance(Duration.ofMillis(100));
    isDropping = true;
    probeCount = 0;
    detector.recordCall();
    clock.advance(Duration.ofMillis(1600));

    // One in 160 ms, twice the late reply. Otherwise they would be 50 ms apart.
    assertThat(probeCount).isBetween(7, 10);
  }

  @Test
  void doesNotHoldForEndpointThatWasNeverHeard() {
    isDropping = true;
    detector.keepAlive();
    clock.advance(Duration.ofMillis(30));

    assertThat(changes).containsExactly(Health.DOWN);
  }

  @Test
  void probesBusyEndpointRarelyAndStoppedOneNever() {
    detector.keepAlive();
    for (int step = 0; step < 7000; step++) {
      detector.recordCall();
      detector.recordReply();
      clock.advance(Duration.ofMillis(1));
    }
    detector.stop();
    clock.advance(Duration.ofSeconds(10));

    assertThat(probeCount).isEqualTo(4);
    assertThat(changes).isEmpty();
  }
}
