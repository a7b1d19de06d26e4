package dev.marisol.testbed.chain;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.RunResult;
import dev.marisol.testbed.simulation.SimulationHooks;
import dev.marisol.testing.SlowSimulation;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

@SlowSimulation
class ZoneLossTest {
  /** Two cells, with two gateways of each in every zone. */
  private static final String CHAIN =
      """
      scale: 0.04
      duration: 1s
      recovery_window: 1s
      topology: {gateways: 12, booking_nodes: 12, cache_nodes: 6, store_shards: 2}
      store: {capacity: 20000}
      cache: {ttl: 5s}
      """;

  private static final String ZONE =
      """
      [gateway-2, gateway-5, gateway-8, gateway-11, booking-1, booking-3, booking-7, booking-9, \
      cache-2, cache-5, store-0-2, store-1-2]\
      """;

  @TempDir Path outputDirectory;

  @Test
  void silentZoneAndOneMoreMachineLoseNoRequest() throws Exception {
    RunResult result =
        simulate(
            """
            faults:
              - {at: 2s, type: pause, target: %s, duration: 5s}
              - {at: 3s, type: pause, target: [gateway-3, booking-4, cache-3], duration: 4s}
            """);

    assertThat(result.loss().lostRequests()).isZero();
    assertThat(result.promises().values())
        .allMatch(promise -> promise.status() == PromiseStatus.PASS);
  }

  /** The slowed gateway gets three times what it can serve, and sheds about 450 hedges. */
  @Test
  void hedgeThatOneGatewayShedsIsSentToAnother() throws Exception {
    RunResult result =
        simulate(
            """
            gateway: {capacity: 225000}
            faults:
              - {at: 2s, type: pause, target: %s, duration: 5s}
              - {at: 2s, type: slowdown, target: gateway-0, factor: 10, duration: 5s}
            """);

    assertThat(result.loss().lostRequests()).isLessThan(45);
  }

  /**
   * Reads fill the shard's queue beyond the limit of hedges, and a third of bookings are hedges.
   */
  @Test
  void hedgedBookingThatIsNewToItsShardPrecedesReads() throws Exception {
    RunResult result =
        simulate(
            """
            workload: {booking_share: 0.03}
            faults:
              - {at: 2s, type: pause, target: %s, duration: 4s}
              - {at: 2s, type: slowdown, target: store, factor: 8, duration: 4s}
            """);

    assertThat(result.loss().lostRequests()).isPositive();
    assertThat(result.loss().lostBookings()).isZero();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void uncooperativeRidersLeaveAGatewayThatIsCutOff() throws Exception {
    RunResult result =
        simulate(
            """
            rider: {cooperative: false}
            faults: [{at: 2s, type: partition, target: %s, duration: 8s}]
            """);

    // The gateways of the zone get 1,200 requests in the 2 s for which their caches stay fresh.
    assertThat(result.loss().lostRequests()).isLessThan(1200);
  }

  /** {@code keys} has a placeholder for the nodes of one zone. */
  private RunResult simulate(String keys) throws Exception {
    return CheckedSimulation.runAndCheck(
        CHAIN + keys.formatted(ZONE), "on", SimulationHooks.NONE, outputDirectory);
  }
}
