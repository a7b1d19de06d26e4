package dev.marisol.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class WarningLimiterTest {
  @Test
  void logsThreeWarningsPerWindowAndCountsTheRest() {
    AtomicLong nowNanos = new AtomicLong(-5);
    List<String> messages = new ArrayList<>();
    var limiter = new WarningLimiter(nowNanos::get, (message, cause) -> messages.add(message));

    for (int index = 0; index < 1000; index++) {
      limiter.logWarning(Integer.toString(index), null);
    }
    nowNanos.addAndGet(WarningLimiter.WINDOW_NANOS);
    limiter.logWarning("late", null);

    assertThat(messages).containsExactly("0", "1", "2", "late (earlier warnings suppressed: 997)");
  }
}
