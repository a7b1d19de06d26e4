package dev.marisol.controls.admission;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.ManualClock;
import dev.marisol.controls.Mode;
import dev.marisol.controls.Priority;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AdmissionControllerTest {
  private static final Duration SERVICE_TIME = ofMillis(2);

  private final ManualClock clock = new ManualClock();
  private final AdmissionController controller =
      new AdmissionController(QueueDelayLimit.DEFAULT, clock);

  @BeforeEach
  void measureServiceTime() {
    try (Permit permit = startRequest()) {
      clock.advance(SERVICE_TIME);
    }
  }

  @Test
  void shedsLowerPrioritiesFirstAndExemptWorkNever() {
    startRequest();

    assertThat(fillQueue(Priority.BACKGROUND)).isPositive();
    assertThat(fillQueue(Priority.NORMAL)).isPositive();
    assertThat(fillQueue(Priority.CRITICAL)).isPositive();
    assertThat(controller.acquire(Priority.EXEMPT, Deadline.NONE).isGranted()).isTrue();
    assertThat(controller.getShedCount(ShedReason.QUEUE_DELAY)).isEqualTo(3);
  }

  @Test
  void refusesExpiredAndUnreachableDeadlines() {
    startRequest();

    assertThat(acquire(Duration.ZERO).getShedReason()).isEqualTo(ShedReason.DEADLINE_EXPIRED);
    assertThat(acquire(ofMillis(1)).getShedReason()).isEqualTo(ShedReason.DEADLINE_UNREACHABLE);
    assertThat(controller.getWaitingCount()).isZero();
  }

  @Test
  void admitsOneProbeWhenIdle() {
    assertThat(acquire(ofMillis(1)).isProbe()).isTrue();
    assertThat(acquire(ofMillis(1)).isGranted()).isFalse();
  }

  @Test
  void predictsQueueDelayFromPermitsAlone() {
    startRequest();
    startRequest();
    for (int count = 0; count < 10; count++) {
      acquire(ofSeconds(1));
    }

    assertThat(controller.getQueueDelayNanos()).isEqualTo(ofMillis(10).toNanos());
  }

  @Test
  void shedsDuringAStallBeforeAnyRequestCompletes() {
    startRequest();
    acquire(ofSeconds(1));
    clock.advance(ofSeconds(5));

    assertThat(acquire(ofSeconds(1)).isGranted()).isFalse();
  }

  @Test
  void observeOnlyCountsShedsAndOffDoesNot() {
    controller.setMode(Mode.OBSERVE_ONLY);
    assertThat(acquire(Duration.ZERO).isGranted()).isTrue();
    controller.setMode(Mode.OFF);
    assertThat(acquire(Duration.ZERO).isGranted()).isTrue();

    assertThat(controller.getShedCount(ShedReason.DEADLINE_EXPIRED)).isEqualTo(1);
  }

  @Test
  void discardedPermitIsNotMeasured() {
    Permit permit = startRequest();
    clock.advance(ofSeconds(1));
    permit.discard();
    permit.close();

    assertThat(controller.getServiceTimeNanos()).isEqualTo(SERVICE_TIME.toNanos());
  }

  private Permit acquire(Duration timeout) {
    return controller.acquire(Priority.NORMAL, clock.createDeadline(timeout));
  }

  private Permit startRequest() {
    Permit permit = acquire(ofSeconds(1));
    permit.start();
    return permit;
  }

  private int fillQueue(Priority priority) {
    int grantedCount = 0;
    while (controller.acquire(priority, Deadline.NONE).isGranted()) {
      assertThat(++grantedCount).isLessThan(10_000);
    }
    return grantedCount;
  }
}
