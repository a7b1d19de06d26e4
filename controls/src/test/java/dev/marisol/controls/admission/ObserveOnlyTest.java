package dev.marisol.controls.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.ManualClock;
import dev.marisol.controls.Mode;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.SimulatedService.Model;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An adaptive gate in observe-only mode counts what it would shed. */
class ObserveOnlyTest {
  @ParameterizedTest
  @CsvSource({"POOL, 2", "EXPONENTIAL, 2", "HEAVY_TAILED, 2", "MIXED_ROUTES, 0.8"})
  void countsTheShedsOfEnforcement(Model model, double loadFactor) {
    assertThat(measureShedShare(Mode.OBSERVE_ONLY, model, loadFactor))
        .isCloseTo(measureShedShare(Mode.ENFORCE, model, loadFactor), within(0.03));
  }

  @Test
  @ExpectedToFail(
      value = "Enforcement sheds only the slow route, which the real throughput does not show",
      withExceptions = AssertionError.class)
  void countsTheShedsOfEnforcementInAnOverloadOfMixedRoutes() {
    countsTheShedsOfEnforcement(Model.MIXED_ROUTES, 2);
  }

  @Test
  void doesNotCountShedsForABacklogInTheServerQueue() {
    ManualClock clock = new ManualClock();
    WorkerGate gate = WorkerGate.builder().scheduler(clock).build();
    gate.setMode(Mode.OBSERVE_ONLY);
    AdmissionRequest request =
        new AdmissionRequest(
            RequestContext.DEFAULT.withDeadline(
                Deadline.of(clock, clock.nanoTime(), 60_000_000_000L)),
            "route",
            40_000_000_000L,
            1);
    for (int index = 0; index < 100; index++) {
      Permit permit = gate.acquireAsync(request).join();
      clock.advance(Duration.ofMillis(100));
      permit.close();
    }

    assertThat(gate.getAdmittedCount()).isEqualTo(100);
  }

  private static double measureShedShare(Mode mode, Model model, double loadFactor) {
    SimulatedService service = new SimulatedService(model, 1);
    service.gate.setMode(mode);
    service.offerLoad(0.7, 10);
    double offeredCount = service.offerLoad(loadFactor, 20).offeredCount;
    service.drainRequests();
    assertThat(service.gate.getRunningCount() + service.gate.getWaitingCount()).isZero();
    return Stream.of(ShedReason.values()).mapToLong(service.gate::getShedCount).sum()
        / offeredCount;
  }
}
