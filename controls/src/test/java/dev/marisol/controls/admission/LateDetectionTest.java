package dev.marisol.controls.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.ManualClock;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.SimulatedService.Counts;
import dev.marisol.controls.admission.SimulatedService.Model;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Overloads and stalls that are hard to detect. See journal/late-detection.md. */
class LateDetectionTest {
  private final ManualClock clock = new ManualClock();
  private final WorkerGate gate = WorkerGate.builder().scheduler(clock).build();

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void keepsMostOfTheCapacityInASlowdownAtLowLoad() {
    assertThat(measureSlowdownGoodput(Model.POOL, 0.3, 24)).isGreaterThan(0.95 * 0.64);
  }

  /** The requests that entered before the stall was seen take half of the time to drain. */
  @Test
  void usesTheWholePoolOnceItsQueueHasDrained() {
    assertThat(measureSlowdownGoodput(Model.POOL, 0.3, 24)).isGreaterThan(0.45);
    assertThat(measureSlowdownGoodput(Model.LARGE_POOL, 0.3, 12)).isGreaterThan(0.7);
  }

  @Test
  void keepsMostOfTheCapacityInASlowdownOfANoisyService() {
    assertThat(measureSlowdownGoodput(Model.EXPONENTIAL, 0.7, 10)).isGreaterThan(0.95 * 0.75);
  }

  @Test
  void keepsTheLimitAfterAnInconclusiveTrial() {
    SimulatedService service = new SimulatedService(Model.EXPONENTIAL, 325);
    service.offerLoad(0.7, 10);

    service.slowdownFactor = 10;

    assertThat(service.offerLoad(0.7, 20).answeredCount / 20.0)
        .isGreaterThan(0.5 * Model.EXPONENTIAL.capacity / 10);
  }

  @Test
  void rareMissesDoNotTimeOutInAnOverload() {
    SimulatedService service = new SimulatedService(Model.CACHED, 1);
    service.requestsPerMiss = 10;
    service.offerLoad(0.7 * 10 / 3, 5);

    Counts counts = service.offerLoad(2.0 * 10 / 3, 10);
    service.drainRequests();

    assertThat(counts.getLateShare()).isLessThan(0.01);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void shedsInTheFirstSecondOfAStallOfAnUnknownBottleneck() {
    SimulatedService service = new SimulatedService(Model.POOL, 1);
    service.offerLoad(0.25, 5);

    service.slowdownFactor = 1000;

    assertThat(service.offerLoad(0.25, 1).getShedShare()).isGreaterThan(0.4);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void shedsWithinTenSecondsOfAStallWithoutDeadlines() {
    SimulatedService service = new SimulatedService(Model.POOL, 1);
    service.sendsDeadline = false;
    service.offerLoad(0.05, 5);

    service.slowdownFactor = 100_000;

    assertThat(service.offerLoad(0.05, 10).shedCount).isPositive();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void limitsARouteWhoseFirstThirtyRequestsHang() {
    for (int index = 0; index < 30; index++) {
      var unused = gate.acquireAsync(RequestContext.DEFAULT);
      clock.advance(Duration.ofMillis(100));
    }

    assertThat(gate.getRunningCount()).isLessThan(30);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void limitsClosedLoopClientsThatShareFourCores() {
    for (int index = 0; index < 100; index++) {
      runClient();
    }

    clock.advance(Duration.ofSeconds(60));

    assertThat(gate.getLimit()).isLessThan(100);
  }

  /** The latency rises from 50 to 800 ms of a timeout of 1 s, and the pool stays a third full. */
  @Test
  @ExpectedToFail(
      value = "Until a request ends, a slowdown looks like a stall of the known bottleneck",
      withExceptions = AssertionError.class)
  void shedsNothingInASuddenSlowdownThatStaysWithinTheTimeout() {
    SimulatedService service = new SimulatedService(Model.LARGE_POOL, 1);
    service.offerLoad(0.5, 5);
    service.offerLoad(2, 5);
    service.offerLoad(0.02, 20);

    service.slowdownFactor = 16;

    assertThat(service.offerLoad(0.02, 15).shedCount).isZero();
  }

  /** The latency rises from 25 to 800 ms of a timeout of 1 s, whatever the concurrency. */
  @Test
  @ExpectedToFail(
      value = "A trial delays requests that then have too little time left",
      withExceptions = AssertionError.class)
  void trialMakesNoRequestOfAHealthyServiceLate() {
    SimulatedService service = new SimulatedService(Model.UNLIMITED, 1);
    service.offerLoad(1, 10);

    service.slowdownFactor = 32;
    Counts counts = service.offerLoad(1, 15);
    service.drainRequests();

    assertThat(counts.answeredCount).isEqualTo(counts.offeredCount);
  }

  private void runClient() {
    var unused =
        gate.acquireAsync(RequestContext.DEFAULT)
            .thenAccept(permit -> clock.schedule(1, () -> serveRequest(permit)));
  }

  private void serveRequest(Permit permit) {
    clock.schedule(
        10_000_000L * Math.max(4, gate.getRunningCount()) / 4,
        () -> {
          permit.close();
          runClient();
        });
  }

  /** Returns the mean share of the slowed capacity. The tests allow 5% less than 0.2.0 reached. */
  private static double measureSlowdownGoodput(Model model, double loadFactor, int factor) {
    int seedCount = 16;
    double goodput = 0;
    for (int index = 0; index < seedCount; index++) {
      SimulatedService service = new SimulatedService(model, 9000 + index);
      service.offerLoad(loadFactor, 10);
      service.slowdownFactor = factor;
      goodput += service.offerLoad(loadFactor, 20).answeredCount / 20.0 / seedCount;
    }
    return goodput * factor / model.capacity;
  }
}
