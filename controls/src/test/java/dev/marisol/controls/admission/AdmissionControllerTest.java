package dev.marisol.controls.admission;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.ManualClock;
import dev.marisol.controls.Mode;
import dev.marisol.controls.Priority;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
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

  @Test
  void criticalRequestWithAShortTimeoutShedsNoOtherRequest() {
    startRequest();
    for (int count = 0; count < 20; count++) {
      acquire(ofSeconds(1));
    }

    assertThat(
            controller.acquire(Priority.CRITICAL, clock.createDeadline(ofMillis(20))).isGranted())
        .isFalse();
    assertThat(acquire(ofSeconds(1)).isGranted()).isTrue();
  }

  @Test
  void criticalRequestsWithAShortTimeoutPrecedeOthersIfTheyAreMuchOfTheLoad() {
    for (int count = 0; count < 100; count++) {
      controller.acquire(Priority.CRITICAL, clock.createDeadline(ofMillis(250))).discard();
    }
    startRequest();
    for (int count = 0; count < 150; count++) {
      assertThat(acquire(ofSeconds(1)).isGranted()).isTrue();
    }

    assertThat(
            controller.acquire(Priority.CRITICAL, clock.createDeadline(ofMillis(250))).isGranted())
        .isFalse();
    assertThat(acquire(ofSeconds(1)).isGranted()).isFalse();
  }

  @Test
  void shedsOfShortTimeoutsLeaveOtherRequestsTheirBurstLimit() {
    Queue<Permit> permits = new ArrayDeque<>(List.of(startRequest()));
    for (int step = 0; step < 2000; step++) {
      while (permits.size() < 200) {
        Permit permit = acquire(ofSeconds(1));
        assertThat(permit.isGranted()).as("step %d", step).isTrue();
        permits.add(permit);
      }
      assertThat(acquire(ofMillis(50)).isGranted()).isFalse();
      clock.advance(SERVICE_TIME);
      permits.remove().close();
      permits.element().start();
    }
  }

  @Test
  void criticalWorkThatWasSlowIsMeasuredAgainWhileOtherWorkRuns() {
    for (int count = 0; count < 300; count++) {
      for (Priority priority : List.of(Priority.CRITICAL, Priority.NORMAL)) {
        try (Permit permit = controller.acquire(priority, Deadline.NONE)) {
          permit.start();
          clock.advance(priority.isCritical() ? ofSeconds(1) : SERVICE_TIME);
        }
      }
    }

    boolean isAdmitted = false;
    for (int step = 0; step < 15_000 && !isAdmitted; step++) {
      try (Permit unused = startRequest();
          Permit critical =
              controller.acquire(Priority.CRITICAL, clock.createDeadline(ofMillis(200)))) {
        isAdmitted = critical.isGranted() && !critical.isProbe();
        critical.start();
        clock.advance(SERVICE_TIME);
      }
    }

    assertThat(isAdmitted).isTrue();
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
