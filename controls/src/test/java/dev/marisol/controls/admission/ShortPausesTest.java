package dev.marisol.controls.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.ManualClock;
import dev.marisol.controls.RequestContext;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Closed-loop clients of a saturated proxy, whose lag grows with the requests in flight. */
class ShortPausesTest {
  private static final int CLIENT_COUNT = 128;
  private static final long LAG_NANOS_PER_REQUEST = 50_000;

  private final ManualClock clock = new ManualClock();
  private final WorkerGate gate = WorkerGate.builder().scheduler(clock).build();
  private long upstreamNanosPerRequest;

  @Test
  void removesTheLimitOnceOnlyThePausesGrowWithTheConcurrency() {
    runClient();
    clock.advance(Duration.ofSeconds(2));
    upstreamNanosPerRequest = 1_000_000;
    for (int index = 1; index < CLIENT_COUNT; index++) {
      clock.schedule(index * 1_000_000L, this::runClient);
    }
    clock.advance(Duration.ofSeconds(3));
    assertThat(gate.getLimit()).as("the limit while the upstream queues").isLessThan(CLIENT_COUNT);

    upstreamNanosPerRequest = 0;
    clock.advance(Duration.ofSeconds(3));

    assertThat(gate.getRunningCount()).isEqualTo(CLIENT_COUNT);
  }

  private void runClient() {
    var unused =
        gate.acquireAsync(
                RequestContext.DEFAULT.withDeadline(clock.createDeadline(Duration.ofSeconds(1))))
            .thenAccept(permit -> clock.schedule(1, () -> forwardRequest(permit)));
  }

  private void forwardRequest(Permit permit) {
    int runningCount = Math.max(1, gate.getRunningCount());
    permit.pause();
    clock.schedule(
        LAG_NANOS_PER_REQUEST * runningCount,
        () -> {
          permit.resume();
          clock.schedule(
              upstreamNanosPerRequest * runningCount,
              () -> {
                permit.close();
                runClient();
              });
        });
  }
}
