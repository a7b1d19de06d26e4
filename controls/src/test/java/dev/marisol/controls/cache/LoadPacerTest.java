package dev.marisol.controls.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.ManualClock;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.QueueDelayLimit;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class LoadPacerTest {
  /** Another cache causes the backlog, so this one never loads while there is headroom. */
  @Test
  void separateBurstsOfASharedBacklogAreNoLastingOverload() {
    Duration timeout = Duration.ofSeconds(2);
    ManualClock clock = new ManualClock();
    LoadPacer pacer = new LoadPacer(clock);
    QueueDelayLimit limit =
        new QueueDelayLimit(
            timeout,
            QueueDelayLimit.DEFAULT.slowdownTolerance(),
            QueueDelayLimit.DEFAULT.promptShedTime());
    RefillLimiter limiter = new RefillLimiter(limit, () -> Duration.ofMillis(500).toNanos());

    for (int page = 0; page < 10; page++) {
      RequestContext context = RequestContext.DEFAULT.withDeadline(clock.createDeadline(timeout));
      clock.advance(Duration.ofMillis(80));
      assertThat(pacer.tryAdmitLoad(limiter, context, timeout.toNanos())).isTrue();
      clock.advance(Duration.ofMillis(2420));
    }
  }
}
