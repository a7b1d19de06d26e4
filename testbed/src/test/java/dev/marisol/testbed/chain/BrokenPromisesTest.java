package dev.marisol.testbed.chain;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.PromiseResult;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.testbed.simulation.SimulationHooks;
import dev.marisol.testing.SlowSimulation;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Incidents in which controls on broke a promise. Those that still do are the README's known
 * issues.
 */
@SlowSimulation
class BrokenPromisesTest {
  private static final String BOOKINGS_ONLY =
      """
      duration: 1s
      recovery_window: 3s
      topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1}
      inventory: {trains: 200, days: 20}
      workload: {rate: 300, booking_share: 1}
      rider: {timeout: 20s}
      store: {capacity: 5000}
      faults: [%s]
      """;

  private static final String LATE_RESCUE =
      """
      duration: 1s
      recovery_window: 10s
      topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
      inventory: {trains: 20, days: 120}
      workload: {rate: 640}
      gateway: {max_concurrency: 100000000}
      booking: {max_concurrency: 100000000, cpu: 0.08}
      store: {capacity: 85}
      faults: [{at: 5s, type: slowdown, target: store, factor: 10, duration: 5s}]
      actions: [{at: %s, type: set_controls, controls: "on"}]
      """;

  @TempDir Path outputDirectory;

  @Test
  void readsOfAShardThatIsDownAreRefusedInTimeBehindABusyCache() throws Exception {
    assertPromiseHolds(
        Promise.SHED_LATENCY,
        """
        duration: 1s
        recovery_window: 3s
        topology: {gateways: 1, booking_nodes: 2, cache_nodes: 1, store_shards: 2, replicas: 1}
        inventory: {trains: 50, days: 20}
        workload: {rate: 1500}
        cache: {capacity: 2500}
        store: {capacity: 1000}
        faults:
          - {at: 5s, type: pause, target: store-0, duration: 5s}
        """);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void slowLinkOfOneGatewayCausesNoTimeout() throws Exception {
    assertPromiseHolds(
        Promise.SHED_LATENCY,
        """
        duration: 1s
        recovery_window: 3s
        topology: {gateways: 2, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
        inventory: {trains: 50, days: 20}
        workload: {rate: 500}
        rider: {timeout: 220ms, cooperative: false}
        store: {capacity: 1000}
        faults:
          - {at: 5s, type: delay, target: gateway-1, latency: 120ms, duration: 5s}
        """);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void http1GatewayOutOfCpuRepliesToEveryRequest() throws Exception {
    assertPromiseHolds(
        Promise.SHED_LATENCY,
        """
        duration: 1s
        recovery_window: 5s
        topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
        inventory: {trains: 50, days: 20}
        workload: {rate: 1500}
        rider: {protocol: http1}
        store: {capacity: 1000}
        faults:
          - {at: 5s, type: cpu_limit, target: gateway, cpu: 0.04, duration: 5s}
        """);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void machineThatResumesCausesNoLateRefusal() throws Exception {
    assertPromiseHolds(
        Promise.SHED_LATENCY,
        """
        duration: 1s
        recovery_window: 2s
        faults:
          - at: 10s
            type: pause
            target: [gateway-3, booking-3, booking-7, cache-3, cache-7, cache-11, cache-15,
                     store-1-0, store-2-1, store-3-2]
            duration: 10s
        """);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void throttledStoreCausesNoLateFailure() throws Exception {
    assertPromiseHolds(
        Promise.SHED_LATENCY,
        """
        duration: 1s
        recovery_window: 3s
        topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
        inventory: {trains: 50, days: 20}
        workload: {rate: 300, booking_share: 0.05}
        store: {capacity: 1000}
        faults:
          - {at: 5s, type: cpu_limit, target: store-0, cpu: 0.012, duration: 5s}
        """);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void errorsBehindABurstQueueAreRefusedInTime() throws Exception {
    assertPromiseHolds(
        Promise.SHED_LATENCY,
        """
        duration: 1s
        recovery_window: 3s
        topology: {gateways: 1, booking_nodes: 2, cache_nodes: 1, store_shards: 1, replicas: 1}
        inventory: {trains: 50, days: 20}
        workload: {rate: 800}
        rider: {timeout: 10s}
        gateway: {capacity: 2000}
        store: {capacity: 1000}
        faults:
          - {at: 5s, type: surge, factor: 3.5, duration: 4s}
          - {at: 8s, type: error, target: booking, duration: 1s}
        """);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void readsThatASlowStoreLinkMakesStaleAreRefusedInTime() throws Exception {
    assertPromiseHolds(
        Promise.SHED_LATENCY,
        """
        duration: 1s
        recovery_window: 5s
        topology: {gateways: 2, booking_nodes: 2, cache_nodes: 2, store_shards: 2}
        workload: {rate: 1500, booking_share: 0.05}
        rider: {timeout: 3s}
        faults: [{at: 5s, type: delay, target: store, latency: 707ms, duration: 8s}]
        """);
  }

  @Test
  void bookingsThatWaitedInAPausedGatewayKeepTheBoundOnStoreAttempts() throws Exception {
    assertPromiseHolds(
        Promise.AMPLIFICATION,
        """
        duration: 30s
        recovery_window: 5s
        topology: {gateways: 2, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
        workload: {rate: 300, booking_share: 1}
        rider: {timeout: 5s}
        store: {capacity: 2000}
        faults:
          - {at: 12s, type: pause, target: gateway-0, duration: 3s}
        """);
  }

  @ParameterizedTest
  @EnumSource(names = {"AMPLIFICATION", "RECOVERY"})
  void bookingsThatStayQueuedAfterASurgeKeepOverloadPromise(Promise promise) throws Exception {
    assertPromiseHoldsAfterSurgeOfBookings(promise);
  }

  @Test
  void bookingsThatStayQueuedAfterASurgeAreRefusedInTime() throws Exception {
    assertPromiseHoldsAfterSurgeOfBookings(Promise.SHED_LATENCY);
  }

  private void assertPromiseHoldsAfterSurgeOfBookings(Promise promise) throws Exception {
    assertPromiseHolds(
        promise,
        """
        duration: 1s
        recovery_window: 5s
        topology: {gateways: 2, booking_nodes: 2, cache_nodes: 2, store_shards: 2}
        workload: {rate: 50, booking_share: 1}
        rider: {timeout: 10s}
        booking: {capacity: 600}
        faults: [{at: 5s, type: surge, factor: 60, duration: 2s}]
        """);
  }

  @Test
  void shardServesAfterOneReplicaIsKilledAndAnotherRestarts() throws Exception {
    assertPromiseHolds(
        Promise.RECOVERY,
        """
        duration: 1s
        recovery_window: 5s
        topology: {gateways: 2, booking_nodes: 2, cache_nodes: 2, store_shards: 2}
        workload: {rate: 500}
        faults:
          - {at: 5s, type: kill, target: store-0-0}
          - {at: 8s, type: restart, target: store-0-1, duration: 1s}
        """);
  }

  /** The load is a third of the advertised capacity. */
  @Test
  void http1HedgesStopOverloadingGatewaysAfterTheTrigger() throws Exception {
    assertPromiseHolds(
        Promise.RECOVERY,
        """
        duration: 1s
        recovery_window: 10s
        topology: {gateways: 3, booking_nodes: 2, cache_nodes: 2, store_shards: 1, replicas: 1}
        inventory: {trains: 50, days: 20}
        workload: {rate: 11000}
        rider: {timeout: 160ms, protocol: http1}
        gateway: {cpu: 0.35}
        faults:
          - {at: 5s, type: surge, factor: 2, duration: 2s}
        """);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void slowCacheTierAndFailingStoreCauseNoLateRefusal() throws Exception {
    assertPromiseHolds(
        Promise.SHED_LATENCY,
        """
        duration: 1s
        recovery_window: 3s
        topology: {gateways: 2, booking_nodes: 2, cache_nodes: 2, store_shards: 1, replicas: 1}
        inventory: {trains: 50, days: 20}
        workload: {rate: 1500}
        store: {capacity: 1000}
        cache: {max_entries: 300}
        faults:
          - {at: 5s, type: delay, target: cache, latency: 200ms, duration: 6s}
          - {at: 6s, type: error, target: store, duration: 4s}
        """);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void retriesForACutOffShardAreRefusedInTimeByBusyGateways() throws Exception {
    assertPromiseHolds(
        Promise.SHED_LATENCY,
        """
        duration: 1s
        recovery_window: 3s
        topology: {gateways: 2, booking_nodes: 2, cache_nodes: 2, store_shards: 2, replicas: 1}
        inventory: {trains: 50, days: 20}
        workload: {rate: 2000}
        gateway: {cpu: 0.075}
        faults:
          - {at: 5s, type: partition, target: store-0, duration: 10s}
        """);
  }

  /** The cause of the late failures in {@code gateway-cpu}. */
  @Test
  void h2cSurgeBeyondAGatewaysCpuIsRefusedInTime() throws Exception {
    assertPromiseHolds(
        Promise.SHED_LATENCY,
        """
        duration: 1s
        recovery_window: 3s
        topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
        inventory: {trains: 50, days: 20}
        workload: {rate: 1000}
        gateway: {cpu: 0.1}
        faults:
          - {at: 5s, type: surge, factor: 15, duration: 2s}
        """);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void overloadedShardWithAHeavyTailAnswersWhatItAdmits() throws Exception {
    assertPromiseHolds(
        Promise.SHED_LATENCY,
        """
        duration: 1s
        recovery_window: 3s
        topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
        inventory: {trains: 50, days: 20}
        workload: {rate: 300, booking_share: 1}
        rider: {timeout: 200ms, cooperative: false}
        store: {capacity: 700, distribution: {type: lognormal, sigma: 1.5}}
        faults:
          - {at: 5s, type: surge, factor: 4, duration: 40s}
        """);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void verySlowShardAnswersWhatItAdmits() throws Exception {
    assertPromiseHolds(
        Promise.SHED_LATENCY,
        """
        duration: 1s
        recovery_window: 3s
        topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
        inventory: {trains: 50, days: 20}
        workload: {rate: 100, booking_share: 1}
        rider: {timeout: 300ms}
        store: {capacity: 200, distribution: exponential}
        faults:
          - {at: 5s, type: slowdown, target: store, factor: 30, duration: 40s}
        """);
  }

  @Test
  void overloadOfTheStoreBehindQueuesOfUpperTiersIsRefusedInTime() throws Exception {
    assertPromiseHolds(
        Promise.SHED_LATENCY,
        """
        duration: 1s
        recovery_window: 3s
        topology: {gateways: 2, booking_nodes: 2, cache_nodes: 1, store_shards: 1, replicas: 1}
        inventory: {trains: 50, days: 20}
        workload: {rate: 1000}
        store: {capacity: 500}
        rider: {timeout: 5s}
        booking: {capacity: 2000}
        gateway: {capacity: 2500}
        faults:
          - {at: 5s, type: release, day: 19, share: 0.6, factor: 3, booking_share: 0.5, duration: 8s}
        """);
  }

  /**
   * Retries borrow credit at the earlier rate, and only refusals of later requests can repay it.
   */
  @Test
  void retriesKeepTheBoundOnStoreAttemptsWhenTheRateFalls() throws Exception {
    assertPromiseHolds(
        Promise.AMPLIFICATION,
        """
        duration: 1s
        recovery_window: 3s
        topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
        inventory: {trains: 50, days: 20}
        workload: {rate: 1000, booking_share: 1}
        cache: {ttl: 3s}
        store: {capacity: 3000}
        faults:
          - {at: 12s, type: surge, factor: 0.005, duration: 15s}
          - {at: 12s, type: error, target: store, share: 0.7, duration: 15s}
        """);
  }

  @Test
  void stepInTheRateWithoutRetriesKeepsTheBoundOnStoreAttempts() throws Exception {
    assertPromiseHolds(
        Promise.AMPLIFICATION,
        """
        duration: 1s
        recovery_window: 3s
        topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
        inventory: {trains: 50, days: 20}
        workload: {rate: 1000, booking_share: 1}
        cache: {ttl: 3s}
        store: {capacity: 3000}
        faults:
          - {at: 12s, type: surge, factor: 0.005, duration: 15s}
        """);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{at: 11s, type: pause, target: gateway, duration: 12s}",
        "{at: 12s, type: surge, factor: 4, duration: 5s}, {at: 15s, type: pause, target: gateway, duration: 2100ms}",
        "{at: 8s, type: surge, factor: 0.33, duration: 20s}, {at: 10s, type: pause, target: gateway, duration: 3s}"
      })
  void pauseOfEveryGatewayKeepsTheBoundOnStoreAttempts(String faults) throws Exception {
    assertPromiseHolds(Promise.AMPLIFICATION, BOOKINGS_ONLY.formatted(faults));
  }

  @Test
  void briefShortageOfCpuInTheBookingTierCausesNoLateFailure() throws Exception {
    assertPromiseHolds(
        Promise.SHED_LATENCY,
        """
        duration: 1s
        recovery_window: 3s
        topology: {gateways: 2, booking_nodes: 3, cache_nodes: 3, store_shards: 1}
        inventory: {trains: 56}
        workload: {rate: 1800}
        store: {capacity: 200}
        faults:
          - {at: 5s, type: cpu_limit, target: booking, cpu: 0.02, duration: 1080ms}
          - {at: 7400ms, type: cpu_limit, target: booking, cpu: 0.02, duration: 1080ms}
        """);
  }

  @Test
  void shortPauseAtTheEndOfASurgeKeepsTheBoundOnStoreAttempts() throws Exception {
    assertPromiseHolds(
        Promise.AMPLIFICATION,
        BOOKINGS_ONLY.formatted(
            "{at: 12s, type: surge, factor: 4, duration: 5s}, {at: 16300ms, type: pause, target: gateway, duration: 800ms}"));
  }

  /** A booking node that has just started knows no rate. */
  @Test
  void pauseSoonAfterTheBookingTierRestartsKeepsTheBoundOnStoreAttempts() throws Exception {
    assertPromiseHolds(
        Promise.AMPLIFICATION,
        BOOKINGS_ONLY.formatted(
            "{at: 11s, type: restart, target: booking, duration: 500ms}, {at: 13s, type: pause, target: gateway, duration: 5s}"));
  }

  @Test
  void pauseOfOverAWindowSoonAfterARestartKeepsTheBoundOnStoreAttempts() throws Exception {
    assertPromiseHolds(
        Promise.AMPLIFICATION,
        BOOKINGS_ONLY.formatted(
            "{at: 11s, type: restart, target: booking, duration: 500ms}, {at: 13s, type: pause, target: gateway, duration: 12s}"));
  }

  /** Only the steady load before it tells its backlog from a client's batch. */
  @Test
  void veryShortPauseAtTheEndOfASurgeKeepsTheBoundOnStoreAttempts() throws Exception {
    assertPromiseHolds(
        Promise.AMPLIFICATION,
        BOOKINGS_ONLY.formatted(
            "{at: 12s, type: surge, factor: 0.1, duration: 12s}, {at: 11700ms, type: pause, target: gateway, duration: 300ms}"));
  }

  @Test
  void secondBurstOfBookingsKeepsTheBoundOnStoreAttempts() throws Exception {
    assertPromiseHolds(
        Promise.AMPLIFICATION,
        """
        duration: 1s
        recovery_window: 12s
        topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
        inventory: {trains: 200, days: 20}
        workload: {rate: 20, booking_share: 1}
        booking: {capacity: 600}
        faults:
          - {at: 4s, type: surge, factor: 150, duration: 100ms}
          - {at: 7s, type: surge, factor: 150, duration: 100ms}
        """);
  }

  @Test
  void repeatedBurstsAboveASlowerStoreAreRefusedInTime() throws Exception {
    assertPromiseHolds(
        Promise.SHED_LATENCY,
        """
        duration: 1s
        recovery_window: 12s
        topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
        inventory: {trains: 200, days: 20}
        workload: {rate: 20, booking_share: 1}
        booking: {capacity: 400}
        store: {capacity: 120}
        faults:
          - {at: 4s, type: surge, factor: 75, duration: 100ms}
          - {at: 7s, type: surge, factor: 75, duration: 100ms}
          - {at: 10s, type: surge, factor: 75, duration: 100ms}
        """);
  }

  /** The surge's shed bookings had no attempt, and must not predict cache hits. */
  @Test
  void shortPauseAtTheEndOfAShedSurgeKeepsTheBoundOnStoreAttempts() throws Exception {
    assertPromiseHolds(
        Promise.AMPLIFICATION,
        """
        duration: 1s
        recovery_window: 12s
        topology: {gateways: 2, booking_nodes: 2, cache_nodes: 1, store_shards: 1, replicas: 1}
        workload: {rate: 50, booking_share: 1}
        booking: {capacity: 600}
        faults:
          - {at: 5s, type: surge, factor: 60, duration: 2s}
          - {at: 6890ms, type: pause, target: gateway, duration: 110ms}
        """);
  }

  /** A window of about 20 requests fits two retries, and one of 19 does not. */
  @Test
  void retriesAtTwoBookingsPerSecondKeepTheBoundOnStoreAttempts() throws Exception {
    for (int seed = 1; seed <= 4; seed++) {
      assertPromiseHolds(
          Promise.AMPLIFICATION,
          """
          seed: %d
          duration: 1s
          recovery_window: 10s
          topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
          inventory: {trains: 50, days: 20}
          workload: {rate: 2, booking_share: 1}
          faults: [{at: 11s, type: error, target: store, share: 0.5, duration: 15s}]
          """
              .formatted(seed));
    }
  }

  /** The rate falls seconds after the backlog, when little of the window is left to repay it. */
  @Test
  void slowLinkSecondsBeforeASurgeEndsKeepsTheBoundOnStoreAttempts() throws Exception {
    assertPromiseHolds(
        Promise.AMPLIFICATION,
        """
        duration: 1s
        recovery_window: 5s
        topology: {gateways: 2, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
        inventory: {trains: 200, days: 20}
        workload: {rate: 20, booking_share: 1}
        cache: {ttl: 3s}
        store: {capacity: 5000}
        seed: 315
        rider: {timeout: 1s}
        faults: [{at: 16665ms, type: delay, target: booking, latency: 400ms, duration: 1178ms}, {at: 16266ms, type: surge, factor: 8, duration: 5s}]
        """);
  }

  /** The backlog exceeds all requests of the next 10 s, and looks like that of a lasting surge. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void shortPauseAsTheLoadNearlyStopsKeepsTheBoundOnStoreAttempts() throws Exception {
    assertPromiseHolds(
        Promise.AMPLIFICATION,
        BOOKINGS_ONLY.formatted(
            "{at: 12s, type: surge, factor: 0.02, duration: 12s}, {at: 11300ms, type: pause, target: gateway, duration: 800ms}"));
  }

  @Test
  void rescueOfANodeThatIsOutOfCpuRecoversAfterThreeMinutesOfCollapse() throws Exception {
    assertPromiseHolds(Promise.RECOVERY, "off", LATE_RESCUE.formatted("180s"));
  }

  @Test
  void rescueOfANodeThatIsOutOfCpuKeepsTheBoundOnStoreAttempts() throws Exception {
    assertPromiseHolds(Promise.AMPLIFICATION, "off", LATE_RESCUE.formatted("150s"));
  }

  @Test
  @ExpectedToFail(
      value = "A refusal waits for the retransmission of a lost packet",
      withExceptions = AssertionError.class)
  void overloadedGatewayRefusesInTimeUnderPacketLoss() throws Exception {
    // One seed may lose no packet whose repair takes over 50 ms.
    for (int seed = 1; seed <= 5; seed++) {
      assertPromiseHolds(
          Promise.SHED_LATENCY,
          """
        seed: %d
        duration: 1s
        recovery_window: 3s
        topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
        inventory: {trains: 50, days: 20}
        workload: {rate: 1000}
        gateway: {capacity: 1500}
        faults:
          - {at: 3s, type: surge, factor: 3, duration: 4s}
          - {at: 3s, type: packet_loss, target: gateway, share: 0.05, duration: 4s}
        """
              .formatted(seed));
    }
  }

  @Test
  @ExpectedToFail(
      value = "No control sheds for lack of packets",
      withExceptions = AssertionError.class)
  void gatewayWithoutSparePacketsRefusesInTime() throws Exception {
    assertPromiseHolds(
        Promise.SHED_LATENCY,
        """
        duration: 1s
        recovery_window: 3s
        topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
        inventory: {trains: 50, days: 20}
        workload: {rate: 1000}
        faults:
          - {at: 3s, type: packet_limit, target: gateway, packet_rate: 30, max_queue_delay: 2s, duration: 4s}
        """);
  }

  @Test
  @ExpectedToFail(
      value = "A gateway cannot see a slow link behind the booking tier, so it resends the read",
      withExceptions = AssertionError.class)
  void readsOfAFailingStoreBehindASlowLinkAreRefusedInTime() throws Exception {
    assertPromiseHolds(
        Promise.SHED_LATENCY,
        """
        duration: 1s
        recovery_window: 3s
        topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
        inventory: {trains: 50, days: 20}
        workload: {rate: 500, booking_share: 0, train_skew: 0}
        cache: {ttl: 2s}
        store: {capacity: 2000}
        faults:
          - {at: 3s, type: delay, target: store, latency: 60ms, duration: 8s}
          - {at: 6s, type: error, target: store, share: 1, duration: 5s}
        """);
  }

  @Test
  @ExpectedToFail(
      value = "Refusals just after the pause take up to 250 ms",
      withExceptions = AssertionError.class)
  void resumedGatewayRefusesTheRetriesOfItsBacklogInTime() throws Exception {
    assertPromiseHolds(
        Promise.SHED_LATENCY,
        """
        duration: 1s
        recovery_window: 3s
        topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
        inventory: {trains: 50, days: 20}
        workload: {rate: 3000}
        faults: [{at: 3s, type: pause, target: gateway, duration: 3s}]
        """);
  }

  @Test
  @ExpectedToFail(
      value = "A full queue tolerates only admission.slowdown_tolerance, by default 7",
      withExceptions = AssertionError.class)
  void steepSlowdownDuringARefillCausesNoLateFailure() throws Exception {
    assertPromiseHolds(
        Promise.SHED_LATENCY,
        """
        duration: 1s
        recovery_window: 3s
        topology: {gateways: 2, booking_nodes: 3, cache_nodes: 3, store_shards: 2}
        inventory: {trains: 1400, days: 120}
        workload: {rate: 1500, booking_share: 0.02}
        cache: {ttl: 10s}
        store: {capacity: 2000}
        faults:
          - {at: 3s, type: flush, target: [cache, booking, gateway]}
          - {at: 3s, type: surge, factor: 2.67, duration: 8s}
          - {at: 7s, type: slowdown, target: store, factor: 15, duration: 3s}
        """);
  }

  private void assertPromiseHolds(Promise promise, String yaml) throws Exception {
    assertPromiseHolds(promise, "on", yaml);
  }

  private void assertPromiseHolds(Promise promise, String controls, String yaml) throws Exception {
    PromiseResult result =
        CheckedSimulation.runAndCheck(
                "scale: 1\n" + yaml, controls, SimulationHooks.NONE, outputDirectory)
            .getPromise(promise);
    if (result.status() != PromiseStatus.PASS && result.status() != PromiseStatus.FAIL) {
      throw new IllegalStateException(promise + " is undecided: " + result);
    }
    assertThat(result.status()).as(result.summary()).isEqualTo(PromiseStatus.PASS);
  }
}
