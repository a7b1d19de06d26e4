package dev.marisol.testbed.chain;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.RunResult;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.services.protocol.CacheMessage;
import dev.marisol.testbed.simulation.SimulationHooks;
import dev.marisol.testing.SlowSimulation;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Series of cache faults, whose loss depends on how the booking nodes use their copies. */
@SlowSimulation
class CacheFaultsTest {
  @TempDir Path outputDirectory;

  @Test
  void popularKeysSurviveRestartsOfOneTierAfterTheOther() throws Exception {
    assertThat(
            countLostRequests(
                """
            topology: {gateways: 2, booking_nodes: 2, cache_nodes: 4, store_shards: 1}
            faults:
              - {at: 2s, type: restart, target: [cache-0, cache-1], duration: 500ms}
              - {at: 5s, type: restart, target: [cache-2, cache-3], duration: 500ms}
              - {at: 8s, type: restart, target: booking-0, duration: 500ms}
              - {at: 11s, type: restart, target: booking-1, duration: 500ms}
            """))
        .isLessThan(400);
  }

  @Test
  void readsWaitForACacheTierThatPausesBriefly() throws Exception {
    assertThat(
            countLostRequests(
                """
            topology: {gateways: 2, booking_nodes: 2, cache_nodes: 2, store_shards: 1}
            cache: {ttl: 1h, max_entries: 1900}
            faults:
              - {at: 2s, type: pause, target: cache, duration: 400ms}
              - {at: 4s, type: pause, target: cache, duration: 400ms}
              - {at: 6s, type: pause, target: cache, duration: 400ms}
            """))
        .isLessThan(100);
  }

  @Test
  void readsBypassASlowCacheNodeWhileTheStoreHasRoom() throws Exception {
    AtomicInteger lookupCount = new AtomicInteger();
    SimulationHooks countLookups =
        new SimulationHooks() {
          private LongSupplier elapsedNanos = () -> 0;

          @Override
          public void onMeasuredPeriodStart(SimulatedWorld world) {
            long originNanos = world.nanoTime();
            elapsedNanos = () -> world.nanoTime() - originNanos;
          }

          @Override
          public Environment decorateEnvironment(int nodeIndex, Environment node) {
            CallInterceptor counter =
                (request, caller, server) -> {
                  long seconds = NANOSECONDS.toSeconds(elapsedNanos.getAsLong());
                  if (request instanceof CacheMessage.Get && seconds >= 3 && seconds < 6) {
                    lookupCount.incrementAndGet();
                  }
                  server.call(request, caller);
                };
            // Nodes 0 and 1 are the gateway and the booking node.
            return nodeIndex != 2
                ? node
                : new Environment(
                    node.loop(),
                    InterceptingTransport.interceptInbound(node.transport(), counter),
                    node.random(),
                    node.replication());
          }
        };

    long lostCount =
        countLostRequests(
            """
            topology: {gateways: 1, booking_nodes: 1, cache_nodes: 8, store_shards: 1}
            faults: [{at: 2s, type: delay, target: cache-0, latency: 100ms, duration: 4s}]
            """,
            countLookups);

    assertThat(lostCount).isZero();
    assertThat(lookupCount).hasValueLessThan(5);
  }

  @Test
  void readsThatTheStoreRefusesUseASlowCacheTier() throws Exception {
    assertThat(
            countLostRequests(
                """
            topology: {gateways: 2, booking_nodes: 2, cache_nodes: 2, store_shards: 1}
            faults: [{at: 2s, type: delay, target: cache, latency: 100ms, duration: 5s}]
            """))
        .isLessThan(10);
  }

  @Test
  void shedReadWaitsForOnlyOneLookupOfASlowCacheNode() throws Exception {
    String scenario =
        """
        topology: {gateways: 2, booking_nodes: 2, cache_nodes: 2, store_shards: 1}
        inventory: {trains: 30}
        workload: {rate: 1000, train_skew: 0, day_skew: 0}
        cache: {max_entries: 100}
        store: {capacity: 2500}
        duration: 1s
        recovery_window: 3s
        faults:
          - {at: 2s, type: delay, target: cache, latency: 150ms, duration: 8s}
          - {at: 4s, type: slowdown, target: store, factor: 5, duration: 5s}
        """;

    RunResult result =
        CheckedSimulation.runAndCheck(scenario, "on", SimulationHooks.NONE, outputDirectory);

    assertThat(result.loss().lostRequests()).isPositive();
    assertThat(result.getPromise(Promise.SHED_LATENCY).status()).isEqualTo(PromiseStatus.PASS);
  }

  private long countLostRequests(String keys) throws Exception {
    return countLostRequests(keys, SimulationHooks.NONE);
  }

  private long countLostRequests(String keys, SimulationHooks hooks) throws Exception {
    String scenario =
        """
        inventory: {trains: 60}
        workload: {rate: 2000}
        store: {capacity: 260}
        duration: 1s
        recovery_window: 3s
        """;
    RunResult result = CheckedSimulation.runAndCheck(scenario + keys, "on", hooks, outputDirectory);
    assertThat(result.getPromise(Promise.STALENESS).status()).isEqualTo(PromiseStatus.PASS);
    return result.loss().lostRequests();
  }
}
