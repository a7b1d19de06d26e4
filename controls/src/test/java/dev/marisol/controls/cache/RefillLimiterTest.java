package dev.marisol.controls.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.ManualClock;
import dev.marisol.controls.Priority;
import dev.marisol.controls.admission.QueueDelayLimit;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RefillLimiterTest {
  private final ManualClock clock = new ManualClock();
  private final ReportedBacklog backlog = new ReportedBacklog(clock);
  private final RefillLimiter limiter = new RefillLimiter(QueueDelayLimit.DEFAULT, backlog);

  @Test
  void withholdsAllButCriticalCallsUntilAReportExpires() {
    backlog.recordBacklog(Duration.ofSeconds(1).toNanos());
    assertThat(limiter.hasHeadroom(Priority.NORMAL, Deadline.NONE)).isFalse();
    assertThat(limiter.hasHeadroom(Priority.CRITICAL, Deadline.NONE)).isTrue();

    clock.advance(Duration.ofSeconds(1));

    assertThat(limiter.hasHeadroom(Priority.BACKGROUND, Deadline.NONE)).isTrue();
  }

  @Test
  void leavesAnOverdueCallOnlyToAServerWithAdmissionControl() {
    Deadline deadline = clock.createDeadline(Duration.ofSeconds(2));
    MeasuredBacklog measured = new MeasuredBacklog(clock);
    for (int index = 0; index < 44; index++) {
      BacklogSource.Call call = measured.recordStart();
      clock.advance(Duration.ofMillis(10));
      if (index < 4) {
        call.recordEnd(true);
      }
    }
    backlog.recordBacklog(measured.getBacklogNanos());

    assertThat(limiter.hasHeadroom(Priority.NORMAL, deadline)).isTrue();
    assertThat(
            new RefillLimiter(QueueDelayLimit.DEFAULT, measured)
                .hasHeadroom(Priority.NORMAL, deadline))
        .isFalse();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.2, 750, 1_500, 5_000, 45_000})
  void pacesCallsToTheServerRateWithinOnePercent(double serverRate) {
    long intervalNanos = (long) (1e9 / serverRate);
    int intervalCount = (int) Math.max(1000, 20 * serverRate);
    long backlogNanos = 0;
    int sentCount = 0;
    for (int step = 0; step < 4 * intervalCount; step++) {
      if (limiter.hasHeadroom(Priority.NORMAL, Deadline.NONE)) {
        sentCount++;
        backlogNanos += intervalNanos;
        backlog.recordBacklog(backlogNanos);
      }
      clock.advance(Duration.ofNanos(intervalNanos / 4));
      backlogNanos = Math.max(0, backlogNanos - intervalNanos / 4);
    }

    assertThat((double) sentCount).isBetween(0.99 * intervalCount, 1.01 * intervalCount);
  }
}
