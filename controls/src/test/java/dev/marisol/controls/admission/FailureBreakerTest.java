package dev.marisol.controls.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.ManualClock;
import dev.marisol.controls.RequestContext;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A route whose requests fail runs only probes, and one that is merely slow does not. */
class FailureBreakerTest {
  private static final int BATCH_SIZE = 12;

  private final ManualClock clock = new ManualClock();
  private final WorkerGate gate =
      WorkerGate.builder().healthyTimeoutShare(0.67).scheduler(clock).build();

  @Test
  void pausedProbeDoesNotKeepTheBreakerOpen() {
    runBatches(50, 20, Permit::close);
    assertThat(runBatches(8, 300, Permit::closeAsFailure)).isLessThan(BATCH_SIZE);
    Objects.requireNonNull(gate.tryAcquire(createRequest())).pause();

    assertThat(runBatches(50, 20, Permit::close)).isEqualTo(BATCH_SIZE);
  }

  @Test
  void hungRequestWithoutADeadlineDoesNotKeepTheBreakerOpen() {
    runBatches(50, 20, Permit::close);
    assertThat(runBatches(8, 300, Permit::closeAsFailure)).isLessThan(BATCH_SIZE);
    assertThat(gate.tryAcquire(new AdmissionRequest(RequestContext.DEFAULT))).isNotNull();

    assertThat(runBatches(50, 20, Permit::close)).isEqualTo(BATCH_SIZE);
  }

  @Test
  void limitIsThatOfTheProbesWhileTheBreakerIsOpen() {
    runBatches(50, 20, Permit::close);
    int probeCount = runBatches(8, 300, Permit::closeAsFailure);

    assertThat(gate.getLimit()).isEqualTo(probeCount).isLessThan(BATCH_SIZE);
  }

  /** The route has no bottleneck. One client sends five times as many requests as all others. */
  @ParameterizedTest
  @CsvSource({"300, 150, true", "300, 290, true", "600, 510, false", "150, 1, false"})
  void shortTimeoutsOfOneClientDelayNoOther(
      int latencyMillis, int timeoutMillis, boolean closesLateAsFailure) {
    Random random = new Random(latencyMillis + timeoutMillis);
    int delayedCount = 0;
    for (int index = 0; index < 12_000; index++) {
      boolean isShort = index > 2000 && random.nextInt(6) > 0;
      Deadline deadline = clock.createDeadline(Duration.ofMillis(isShort ? timeoutMillis : 1000));
      Permit permit =
          gate.tryAcquire(new AdmissionRequest(RequestContext.DEFAULT.withDeadline(deadline)));
      if (permit != null && permit.isGranted()) {
        clock.schedule(
            (long) (1e6 * latencyMillis * random.nextDouble(0.95, 1.05)),
            closesLateAsFailure && isShort ? permit::closeAsFailure : permit::close);
      } else if (!isShort) {
        delayedCount++;
      }
      clock.advance(Duration.ofMillis(5));
    }

    assertThat(delayedCount).isZero();
  }

  /** The pool's queries take 750 ms of a 1 s timeout. */
  @Test
  void longTimeoutOfOneClientMakesNoOtherLate() {
    SimulatedService service = new SimulatedService(SimulatedService.Model.POOL, 1);
    service.slowdownFactor = 30;
    service.offerLoad(0.4 / 30, 20);
    service
        .gate
        .acquireAsync(
            RequestContext.DEFAULT.withDeadline(
                service.clock.createDeadline(Duration.ofSeconds(10))))
        .join()
        .discard();
    service.offerLoad(2.0 / 30, 20);

    assertThat(service.offerLoad(2.0 / 30, 60).getLateShare()).isLessThan(0.05);
  }

  @Test
  void fastRequestsWithALongTimeoutMakeNoOtherLate() {
    SimulatedService service = new SimulatedService(SimulatedService.Model.POOL, 1);
    service.slowdownFactor = 30;
    service.offerLoad(0.4 / 30, 20);
    for (int second = 0; second < 80; second++) {
      service.clock.schedule(
          Duration.ofSeconds(second).toNanos(),
          () -> {
            Deadline deadline = service.clock.createDeadline(Duration.ofSeconds(10));
            var unused =
                service
                    .gate
                    .acquireAsync(
                        new AdmissionRequest(
                            RequestContext.DEFAULT.withDeadline(deadline), "route-0", 0))
                    .thenAccept(permit -> service.clock.schedule(1_000_000, permit::close));
          });
    }
    service.offerLoad(2.0 / 30, 20);

    SimulatedService.Counts counts = service.offerLoad(2.0 / 30, 60);
    assertThat(counts.getLateShare()).isLessThan(0.05);
    assertThat(counts.answeredCount).as("of a capacity of 800").isGreaterThan(680);
  }

  @Test
  void callsThatTimeOutAreNoCompletedWork() {
    for (int index = 0; index < 12; index++) {
      assertThatThrownBy(
              () ->
                  gate.runCall(
                      () -> {
                        clock.advance(Duration.ofMillis(600));
                        throw new IllegalStateException(new SocketTimeoutException());
                      }))
          .isInstanceOf(IllegalStateException.class);
    }

    assertThat(runBatches(1, 20, Permit::close)).isEqualTo(4);
  }

  @Test
  void routeThatOftenOutlastsItsTimeoutFromItsStartIsNotShed() {
    assertThat(countShedPolls(60)).isZero();
  }

  @Test
  void pollsThatAreReportedLateEndTheShedsOfTheirRoute() {
    runBatches(50, 20, Permit::close);
    assertThat(countShedPolls(10)).isPositive();

    assertThat(countShedPolls(60)).isZero();
  }

  /** Sends 50 polls a second, of up to 8 s, and reports the late ones as the proxy does. */
  private long countShedPolls(int seconds) {
    Random random = new Random(seconds);
    long[] shedCount = {0};
    for (int index = 0; index < 50 * seconds; index++) {
      AdmissionRequest request = createRequest();
      var unused =
          gate.acquireAsync(request)
              .thenAccept(
                  permit -> {
                    shedCount[0] += permit.isGranted() ? 0 : 1;
                    clock.schedule(
                        random.nextLong(8_000_000_000L),
                        () -> {
                          if (request.context().deadline().isExpired()) {
                            gate.markAsynchronous(permit);
                          }
                          permit.close();
                        });
                  });
      clock.advance(Duration.ofMillis(20));
    }
    return shedCount[0];
  }

  /** Returns how many requests of the last batch started. */
  private int runBatches(int batchCount, int millis, Consumer<Permit> releaser) {
    List<Permit> started = List.of();
    for (int batch = 0; batch < batchCount; batch++) {
      started =
          Stream.generate(() -> gate.tryAcquire(createRequest()))
              .limit(BATCH_SIZE)
              .filter(permit -> permit != null && permit.isGranted())
              .toList();
      clock.advance(Duration.ofMillis(millis));
      started.forEach(releaser);
      clock.advance(Duration.ofMillis(80));
    }
    return started.size();
  }

  private AdmissionRequest createRequest() {
    return new AdmissionRequest(
        RequestContext.DEFAULT.withDeadline(clock.createDeadline(Duration.ofSeconds(1))));
  }
}
