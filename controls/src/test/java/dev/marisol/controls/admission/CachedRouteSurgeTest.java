package dev.marisol.controls.admission;

import static dev.marisol.controls.admission.Incidents.END;
import static dev.marisol.controls.admission.Incidents.START;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.Priority;
import dev.marisol.controls.admission.SimulatedStack.Handler;
import dev.marisol.controls.admission.SimulatedStack.Traffic;
import dev.marisol.testing.SlowSimulation;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A model of examples/ticket-shop behind the proxy's gate. See journal/gate-after-a-drain.md. */
@SlowSimulation
class CachedRouteSurgeTest {
  private static final int KEY_COUNT = 1000;
  private static final double SURGE_END = START + 5;

  static IntStream listSeeds() {
    return IntStream.range(0, 16);
  }

  /** Its mean latency is under a tenth of the others', but its misses use most of the pool. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void aRouteOfMostlyCacheHitsDoesNotFloodItsPool(int seed) {
    SimulatedStack stack =
        new SimulatedStack(
            seed,
            WorkerGate.builder()
                .healthyTimeoutShare(0.67)
                .maxWaitingCount(10_000)
                .longQueueDuration(Duration.ofSeconds(15)));
    stack.timeoutSeconds = 2;
    Handler inventory =
        stack.retryOnTimeout(stack.new Pool(6).serveFor(() -> stack.addJitter(0.0113)), 0.6, 3);
    List<Traffic> traffic =
        List.of(
            stack.addTraffic("events", createRate(720), createCache(stack, inventory)),
            stack.addTraffic("holds", createRate(40), inventory),
            stack.addTraffic("payments", createRate(40), stack.waitFor(() -> 0.052)));
    traffic.get(1).priority = Priority.CRITICAL;

    stack.runUntil(END);

    assertThat(Incidents.countLost(traffic, SURGE_END + 1, END)).isZero();
  }

  private static DoubleUnaryOperator createRate(double usual) {
    return seconds ->
        usual * (seconds >= START && seconds < SURGE_END ? 5 : Math.min(1, 0.2 + seconds / 4));
  }

  /** Returns a look-aside cache with a TTL of 2 s, whose keys follow Zipf's law. */
  private static Handler createCache(SimulatedStack stack, Handler source) {
    double[] cumulativeWeights = new double[KEY_COUNT];
    Arrays.setAll(
        cumulativeWeights,
        key -> (key == 0 ? 0 : cumulativeWeights[key - 1]) + StrictMath.pow(key + 1, -0.9));
    double[] expirySeconds = new double[KEY_COUNT];
    return reply -> {
      double weight = stack.random.nextDouble() * cumulativeWeights[KEY_COUNT - 1];
      int key = -Arrays.binarySearch(cumulativeWeights, weight) - 1;
      if (stack.getSeconds() < expirySeconds[key]) {
        stack.schedule(stack.drawLognormal(0.001, 0.5), () -> reply.accept(true));
        return;
      }
      source.handle(
          isSuccess -> {
            expirySeconds[key] = isSuccess ? stack.getSeconds() + 2 : expirySeconds[key];
            reply.accept(isSuccess);
          });
    };
  }
}
