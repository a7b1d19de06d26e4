package dev.marisol.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.RunResult;
import dev.marisol.runtime.Connection;
import dev.marisol.runtime.ConnectionHandler;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.Frame;
import dev.marisol.runtime.Transport;
import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.run.ProgressListener;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts, on the store's own connections, the attempts that each slow booking causes. */
class RetryAmplificationTest {
  private static final String STALLED_STORE =
      """
      workload: {booking_share: 1, rate_profile: [{at: 1s, rate: 0}, {at: 2s, rate: 50}, {at: 3s, rate: 0}]}
      gateway: {max_concurrency: 100000}
      booking: {max_concurrency: 100000}
      faults: [{at: 1s, type: slowdown, target: store, factor: 5000, duration: 10s}]
      """;

  private static final String SLOW_CACHE_AND_FAILING_STORE =
      """
      workload: {rate: 3000, train_skew: 0, day_skew: 0}
      cache: {max_entries: 500}
      faults:
        - {at: 3s, type: delay, target: cache, latency: 60ms, duration: 12s}
        - {at: 4s, type: error, target: store, share: 0.9, duration: 10s}
      """;

  @TempDir Path runDirectory;

  @Test
  void oneSlowCallMakesExactly64StoreAttemptsWithControlsOff() throws Exception {
    assertThat(countStoreAttemptsByBooking("off").values()).containsOnly(64);
  }

  @Test
  void oneSlowCallMakesOneStoreAttemptWithControlsOn() throws Exception {
    assertThat(countStoreAttemptsByBooking("on").values()).containsOnly(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"60ms", "300ms"})
  void readsRepeatedBehindSlowCacheNodesKeepTheBound(String latency) throws Exception {
    Scenario scenario =
        SmallScenarios.shrink(
            ScenarioDocument.parse(SLOW_CACHE_AND_FAILING_STORE, "test"),
            "faults.0.latency=" + latency);

    RunResult result =
        SmallScenarios.simulateAndCheck(scenario, "on", runDirectory, new SimulationHooks() {});

    assertThat(result.getPromise(Promise.AMPLIFICATION).status()).isEqualTo(PromiseStatus.PASS);
  }

  private Map<String, Integer> countStoreAttemptsByBooking(String controls) throws Exception {
    Map<String, Integer> counts = new HashMap<>();
    SimulationHooks hooks =
        new SimulationHooks() {
          @Override
          public void onMeasuredPeriodStart(SimulatedWorld world) {
            counts.clear();
          }

          @Override
          public Environment decorateEnvironment(int nodeIndex, Environment environment) {
            return environment.replication() == null
                ? environment
                : new Environment(
                    environment.loop(),
                    new CountingTransport(environment.transport(), counts),
                    environment.random(),
                    environment.replication());
          }
        };
    Scenario scenario = SmallScenarios.shrink(ScenarioDocument.parse(STALLED_STORE, "test"));
    new SimulatedRunner(hooks)
        .run(scenario, ControlSet.parse(controls), runDirectory, ProgressListener.SILENT);
    return counts;
  }

  private record CountingTransport(Transport transport, Map<String, Integer> counts)
      implements Transport {
    @Override
    public void listen(Function<Connection, ConnectionHandler> acceptor) {
      transport.listen(acceptor.andThen(handler -> new CountingHandler(handler, counts)));
    }

    @Override
    public void connect(
        int nodeIndex, Function<Connection, ConnectionHandler> onOpen, Runnable onFailure) {
      transport.connect(nodeIndex, onOpen, onFailure);
    }
  }

  private record CountingHandler(ConnectionHandler handler, Map<String, Integer> counts)
      implements ConnectionHandler {
    @Override
    public void onFrame(Frame frame) {
      if (frame.message() instanceof BookSeat booking) {
        counts.merge(booking.bookingId(), 1, Integer::sum);
      }
      handler.onFrame(frame);
    }

    @Override
    public void onClose() {
      handler.onClose();
    }
  }
}
