package dev.marisol.controls.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.ManualClock;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.SimulatedService.Counts;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Priorities decide what is shed, whichever routes carry them. The capacity is 80 queries/s. */
class RoutePriorityTest {
  private static final Duration DURATION = Duration.ofSeconds(60);
  private static final int QUERY_MILLIS = 100;

  private final ManualClock clock = new ManualClock();
  private final Random random = new Random(1);
  private final WorkerGate gate =
      WorkerGate.builder().limit(new ConcurrencyLimit(7, 8, 8)).scheduler(clock).build();

  @ParameterizedTest
  @CsvSource({"0, 127", "0, 254", "127, 254", "60, 200"})
  void shedsASmallRouteOfLowerPriorityFirst(int lowLevel, int highLevel) {
    Counts low = scheduleLoad("low", new Priority(lowLevel), 5, QUERY_MILLIS);
    Counts high = scheduleLoad("high", new Priority(highLevel), 160, QUERY_MILLIS);

    clock.advance(DURATION);

    assertThat(low.getShedShare()).isGreaterThan(0.9);
    assertThat(high.getShedShare()).isLessThan(0.55);
  }

  @Test
  void admitsBackgroundWorkBelowCapacity() {
    Counts background = scheduleLoad("low", Priority.BACKGROUND, 5, QUERY_MILLIS);
    scheduleLoad("high", Priority.NORMAL, 20, QUERY_MILLIS);

    clock.advance(DURATION);

    assertThat(background.getShedShare()).isLessThan(0.01);
  }

  @Test
  void criticalOverloadDoesNotShedAFarFasterRoute() {
    Counts page = scheduleLoad("page", Priority.NORMAL, 20, 1);
    Counts critical = scheduleLoad("query", Priority.CRITICAL, 160, QUERY_MILLIS);

    clock.advance(DURATION);

    assertThat(critical.getShedShare()).isGreaterThan(0.4);
    assertThat(page.getShedShare()).isLessThan(0.01);
  }

  @ParameterizedTest
  @CsvSource({"1, 0.01", "3, 0.1"})
  void fastRouteRecoversFromSlowRequests(int slowCount, double maxShedShare) {
    for (int index = 0; index < slowCount; index++) {
      submitRequest(new AdmissionRequest(RequestContext.DEFAULT, "page", 0), 300, new Counts());
      clock.advance(Duration.ofMillis(300));
    }
    scheduleLoad("query", Priority.CRITICAL, 160, QUERY_MILLIS);
    clock.advance(Duration.ofSeconds(2));
    Counts page = scheduleLoad("page", Priority.NORMAL, 20, 1);

    clock.advance(DURATION);

    assertThat(page.getShedShare()).isLessThan(maxShedShare);
  }

  @Test
  void doesNotShedCriticalMissesAmongNormalHitsAndMisses() {
    scheduleLoad("lookup", Priority.NORMAL, 160, 1);
    Counts normal = scheduleLoad("lookup", Priority.NORMAL, 160, QUERY_MILLIS);
    Counts critical = scheduleLoad("lookup", Priority.CRITICAL, 20, QUERY_MILLIS);

    clock.advance(DURATION);

    assertThat(normal.getShedShare()).isGreaterThan(0.5);
    assertThat(critical.getShedShare()).isLessThan(0.01);
  }

  @ParameterizedTest
  @CsvSource({"2, 1", "2, 2", "3, 3", "3, 4", "5, 5"})
  void adaptiveGateDoesNotShedCriticalMissesAmongHitsAndMisses(int requestsPerMiss, long seed) {
    SimulatedService service = new SimulatedService(SimulatedService.Model.CACHED, seed);
    service.slowdownFactor = 5;
    service.requestsPerMiss = requestsPerMiss;
    double loadFactor = 160.0 * requestsPerMiss / SimulatedService.Model.CACHED.capacity;
    service.offerLoad(loadFactor / 5, 6);
    service.offerLoad(loadFactor, 20);

    service.criticalShare = 0.125 / requestsPerMiss;
    service.offerLoad(loadFactor, 60);

    assertThat(service.criticalCounts.getShedShare()).isLessThan(0.01);
  }

  private Counts scheduleLoad(String route, Priority priority, int rate, int serviceMillis) {
    Counts counts = new Counts();
    AdmissionRequest request =
        new AdmissionRequest(RequestContext.DEFAULT.withPriority(priority), route, 0);
    for (long nanos = 0;
        nanos < DURATION.toNanos();
        nanos += (long) (1e9 * random.nextExponential() / rate)) {
      clock.schedule(nanos, () -> submitRequest(request, serviceMillis, counts));
    }
    return counts;
  }

  private void submitRequest(AdmissionRequest request, int serviceMillis, Counts counts) {
    counts.offeredCount++;
    var unused =
        gate.acquireAsync(request)
            .thenAccept(
                permit -> {
                  counts.shedCount += permit.isGranted() ? 0 : 1;
                  clock.schedule(Duration.ofMillis(serviceMillis).toNanos(), permit::close);
                });
  }
}
