package dev.marisol.controls.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.SimulatedService.Counts;
import dev.marisol.controls.admission.SimulatedService.Model;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Long polls neither hide an overload nor are shed for it, and slow work is still limited. */
class LongWaitRoutesTest {
  private static final long SECOND = 1_000_000_000;

  private final SimulatedService service = new SimulatedService(Model.POOL, 1);
  private final Random random = new Random(1);
  private int shedPollCount;

  @ParameterizedTest
  @ValueSource(ints = {50, 500, 2000})
  void openPollsDoNotDefeatTheLimitOfAnotherRoute(int pollerCount) {
    for (int index = 0; index < pollerCount; index++) {
      service.clock.schedule(random.nextLong(10 * SECOND), this::sendPoll);
    }
    service.offerLoad(0.5, 20);

    Counts counts = service.offerLoad(2, 20);
    service.clock.advanceTo(service.clock.nanoTime() + 2 * SECOND);

    assertThat(counts.getLateShare()).isLessThan(0.01);
    assertThat(counts.answeredCount / 20.0).isGreaterThan(0.95 * Model.POOL.capacity);
    assertThat(shedPollCount).isZero();
    assertThat(service.gate.getRunningCount()).isEqualTo(pollerCount);
  }

  @Test
  void slowAsynchronousWorkIsStillLimited() {
    service.isAsynchronous = true;
    service.slowdownFactor = 200;
    service.offerLoad(0.7 / 200, 100);

    service.offerLoad(2.0 / 200, 600);

    // Without a limit, 1,200 would be running.
    assertThat(service.gate.getRunningCount()).isLessThan(50);
  }

  @Test
  void asynchronousRouteRecoversFromAStallInAnOverload() {
    service.isAsynchronous = true;
    service.offerLoad(0.7, 5);
    service.slowdownFactor = 200;
    service.offerLoad(0.7, 4);
    service.slowdownFactor = 1;
    service.offerLoad(2, 20);

    assertThat(service.offerLoad(2, 20).answeredCount / 20.0)
        .isGreaterThan(0.9 * Model.POOL.capacity);
  }

  private void sendPoll() {
    var unused =
        service
            .gate
            .acquireAsync(new AdmissionRequest(RequestContext.DEFAULT, "poll", 0))
            .thenAccept(
                permit -> {
                  shedPollCount += permit.isGranted() ? 0 : 1;
                  service.gate.markAsynchronous(permit);
                  service.clock.schedule(
                      permit.isGranted() ? random.nextLong(10 * SECOND, 30 * SECOND) : SECOND,
                      () -> {
                        permit.close();
                        sendPoll();
                      });
                });
  }
}
