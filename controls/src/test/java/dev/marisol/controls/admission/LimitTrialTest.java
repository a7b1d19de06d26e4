package dev.marisol.controls.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.ManualClock;
import dev.marisol.controls.RequestContext;
import java.time.Duration;
import java.util.Arrays;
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
  private DoubleSupplier latencySeconds = () -> computeRampLatency(1);
  private Supplier<RequestContext> contextFactory = () -> RequestContext.DEFAULT;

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

  /** Rises from 25 to 400 ms, starting at time 0. */
  private double computeRampLatency(double rampSeconds) {
    return 0.025 + 0.375 * Math.max(0, Math.min(1, getSeconds() / rampSeconds));
  }

  private double getSeconds() {
    return clock.nanoTime() / 1e9;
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
    var unused = decision.thenAccept(this::scheduleCompletion);
  }

  private void scheduleCompletion(Permit permit) {
    double jitter = 0.95 + 0.1 * random.nextDouble();
    clock.schedule((long) (1e9 * jitter * latencySeconds.getAsDouble()), permit::close);
  }
}
