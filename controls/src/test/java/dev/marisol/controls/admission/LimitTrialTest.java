package dev.marisol.controls.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.ManualClock;
import dev.marisol.controls.RequestContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A gate sheds under a new limit only once less concurrency has lowered the latency. */
class LimitTrialTest {
  private static final int MAX_WAITING_COUNT = 5;
  private static final double ARRIVAL_RATE = 280;

  private final ManualClock clock = new ManualClock();
  private final WorkerGate gate =
      WorkerGate.builder().maxWaitingCount(MAX_WAITING_COUNT).scheduler(clock).build();
  private final Random random = new Random(1);
  private final List<CompletableFuture<Permit>> decisions = new ArrayList<>();
  private DoubleSupplier latencySeconds = () -> computeRampLatency(1);
  private Supplier<RequestContext> contextFactory = () -> RequestContext.DEFAULT;
  private boolean isHung;

  @ParameterizedTest
  @CsvSource({"0.5, 1", "1, 2", "1, 3", "3, 4", "3, 5", "10, 6"})
  void shedsNothingInARampOfTheServiceTime(double rampSeconds, long seed) {
    random.setSeed(seed);
    latencySeconds = () -> computeRampLatency(rampSeconds);

    offerLoadUntil(() -> getSeconds() > rampSeconds + 5);

    assertThat(getShedCount()).isZero();
    assertThat(gate.getWaitingCount()).isZero();
  }

  @Test
  void shedsNothingInARampThatLeavesLittleSpareTime() {
    contextFactory =
        () -> RequestContext.DEFAULT.withDeadline(clock.createDeadline(Duration.ofMillis(450)));

    shedsNothingInARampOfTheServiceTime(1, 2);
  }

  @Test
  void shedsTheDeferredRequestsOnceTheLimitIsConfirmed() {
    latencySeconds = () -> 0.1 * Math.max(1, gate.getRunningCount() / 10.0);
    offerLoadUntil(this::hasDeferredRequests);
    assertThat(getShedCount()).isZero();

    offerLoadUntil(() -> getShedCount() > 0);

    assertThat(gate.getWaitingCount()).isLessThan(2 * MAX_WAITING_COUNT);
    assertThat(gate.getAdmittedCount() + getShedCount() + gate.getWaitingCount())
        .isEqualTo(decisions.size());
  }

  @Test
  void removesADeferredRequestThatIsCancelledOrExpires() {
    offerLoadUntil(this::hasDeferredRequests);
    int waitingCount = gate.getWaitingCount();
    var cancelled = gate.acquireAsync(RequestContext.DEFAULT);
    var expired =
        gate.acquireAsync(
            RequestContext.DEFAULT.withDeadline(clock.createDeadline(Duration.ofNanos(1))));
    assertThat(gate.getWaitingCount()).isEqualTo(waitingCount + 2);

    cancelled.cancel(/* mayInterruptIfRunning= */ false);
    clock.advance(Duration.ofNanos(1));

    assertThat(expired)
        .isCompletedWithValueMatching(
            permit -> permit.getShedReason() == ShedReason.DEADLINE_EXPIRED);
    assertThat(gate.getWaitingCount()).isEqualTo(waitingCount);
  }

  @Test
  void doesNotDeferARequestOnTheLastServerThreads() {
    offerLoadUntil(this::hasDeferredRequests);

    var decision =
        gate.acquireAsync(
            new AdmissionRequest(
                RequestContext.DEFAULT,
                AdmissionRequest.DEFAULT_PARTITION,
                0,
                /* busyThreadShare= */ 0.905));

    assertThat(decision).isCompletedWithValueMatching(permit -> !permit.isGranted());
  }

  @Test
  void endsTheExperimentAndEveryWaitIfNoRequestCompletes() {
    offerLoadUntil(this::hasDeferredRequests);
    isHung = true;

    clock.advance(Duration.ofNanos(GateQueue.MAX_WAIT_NANOS));

    assertThat(decisions).allMatch(CompletableFuture::isDone);
    for (int index = 0; index < 10 * MAX_WAITING_COUNT; index++) {
      submitRequest();
    }
    assertThat(gate.getWaitingCount()).isLessThanOrEqualTo(MAX_WAITING_COUNT);
  }

  /** Rises from 25 to 400 ms, starting at time 0. */
  private double computeRampLatency(double rampSeconds) {
    return 0.025 + 0.375 * Math.max(0, Math.min(1, getSeconds() / rampSeconds));
  }

  private double getSeconds() {
    return clock.nanoTime() / 1e9;
  }

  private boolean hasDeferredRequests() {
    return gate.getWaitingCount() > 3 * MAX_WAITING_COUNT;
  }

  private long getShedCount() {
    return Arrays.stream(ShedReason.values()).mapToLong(gate::getShedCount).sum();
  }

  private void offerLoadUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      assertThat(getSeconds()).as("seconds until the condition holds").isLessThan(20);
      clock.advanceTo(clock.nanoTime() + (long) (1e9 * random.nextExponential() / ARRIVAL_RATE));
      submitRequest();
    }
  }

  private void submitRequest() {
    CompletableFuture<Permit> decision = gate.acquireAsync(contextFactory.get());
    decisions.add(decision);
    var unused = decision.thenAccept(this::scheduleCompletion);
  }

  private void scheduleCompletion(Permit permit) {
    double jitter = 0.95 + 0.1 * random.nextDouble();
    clock.schedule(
        (long) (1e9 * jitter * latencySeconds.getAsDouble()),
        () -> {
          if (!isHung) {
            permit.close();
          }
        });
  }
}
