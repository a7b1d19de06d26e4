package dev.marisol.testbed.chain;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.RunResult;
import dev.marisol.testbed.simulation.SimulationHooks;
import dev.marisol.testing.SlowSimulation;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When leadership moves, and when it must not. */
@SlowSimulation
class StoreIncidentsTest {
  private static final String CHAIN =
      """
      duration: 10s
      recovery_window: 1s
      topology: {gateways: 1, booking_nodes: 2, cache_nodes: 2, store_shards: 1, replicas: 3}
      inventory: {trains: 20, days: 10, seats: 600}
      workload: {rate: 1000, booking_share: 0.2}
      cache: {ttl: 3s}
      """;

  @TempDir Path outputDirectory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "type: partition, from: [booking, cache]",
        "type: delay, latency: 400ms, from: booking",
        "type: delay, latency: 150ms, from: store",
        "type: slowdown, factor: 100",
        "type: slowdown, factor: 4",
        "type: error, share: 0.2",
        "type: slow_disk, latency: 80ms"
      })
  void movesLeadershipOffImpairedLeaderOnlyWithFailover(String fault) throws Exception {
    String keys = createFault("target: store-0-leader, " + fault, "uniform");
    RunResult result = simulateIncident(keys, "on");
    assertThat(result.chain().elections()).isEqualTo(1);
    // The fault lasts for 800 bookings.
    assertThat(result.loss().lostBookings()).isLessThan(200);
    assertThat(simulateIncident(keys, "on-without-failover").chain().elections()).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "type: delay, target: store, latency: 100ms",
        "type: delay, target: store, latency: 300ms",
        "type: slowdown, target: store, factor: 10",
        "type: error, target: store, share: 0.2",
        "type: slow_disk, target: store, latency: 80ms",
        "type: slow_disk, target: store, latency: 400ms",
        "type: surge, factor: 5"
      })
  void keepsLeaderThatIsNoWorseThanItsFollowers(String fault) throws Exception {
    assertThat(simulateIncident(createFault(fault, "uniform"), "on").chain().elections()).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"{type: lognormal, sigma: 1.5}", "{type: bimodal, share: 0.05, factor: 20}"})
  void keepsOverloadedLeaderWithHeavyTailedServiceTimes(String distribution) throws Exception {
    String keys = createFault("type: slowdown, target: store, factor: 5", distribution);
    assertThat(simulateIncident(keys, "on").chain().elections()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"type: error, share: 0.05", "type: slow_disk, latency: 40ms"})
  void keepsImpairedLeaderWhoseFollowersHaveNoRoom(String fault) throws Exception {
    String keys =
        """
        store: {capacity: 600}
        faults:
          - {at: 3s, duration: 4s, target: store-0-0, %s}
          - {at: 2s, duration: 6s, target: [store-0-1, store-0-2], type: slowdown, factor: 10}
        """
            .formatted(fault);
    assertThat(simulateIncident(keys, "on").chain().elections()).isZero();
  }

  @Test
  void keepsLeaderWhoseShardIsOutOfCpu() throws Exception {
    String keys =
        """
        store: {capacity: 200000, service_time: 1ms, cpu: 0.1}
        faults: [{at: 3s, duration: 4s, type: surge, factor: 8}]
        """;
    assertThat(simulateIncident(keys, "on").chain().elections()).isZero();
  }

  @Test
  void leaderThatIsBlockedInSyncReturnsItsWorkToSuccessor() throws Exception {
    String keys = createFault("type: slow_disk, target: store-0-leader, latency: 3s", "uniform");
    assertThat(simulateIncident(keys, "on").chain().longestBookingGapMs().get(0)).isLessThan(500);
  }

  @ParameterizedTest
  @ValueSource(strings = {"slow_disk, latency: 400ms", "delay, latency: 200ms"})
  void losesNothingWhileCommitsFitInTimeout(String fault) throws Exception {
    RunResult result =
        simulateIncident(createFault("target: store, type: " + fault, "uniform"), "on");
    assertThat(result.loss().lostRequests()).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "type: slow_disk, target: store, latency: 1500ms",
        "type: partition, target: store, from: store",
        "type: slow_disk, target: [store-0-1, store-0-2], latency: 700ms",
        "type: delay, target: store, latency: 400ms"
      })
  void refusesBookingsPromptlyWhileCommitsAreTooSlow(String fault) throws Exception {
    RunResult result = simulateIncident(createFault(fault, "uniform"), "on");
    assertThat(result.getPromise(Promise.SHED_LATENCY).status())
        .as("%s", result.getPromise(Promise.SHED_LATENCY))
        .isEqualTo(PromiseStatus.PASS);
    assertThat(result.chain().longestBookingGapMs().get(0)).isLessThan(7000);
  }

  @Test
  void answersDoomedBookingsBeyondStoreCapacity() throws Exception {
    String keys = createFault("type: surge, factor: 8, train: 7, share: 0.9", "uniform");
    assertThat(simulateIncident(keys, "on").loss().lostBookings())
        .isLessThan(simulateIncident(keys, "on-without-coalescing").loss().lostBookings() / 3);
  }

  private static String createFault(String fault, String distribution) {
    return "store: {capacity: 600, distribution: %s}%nfaults: [{at: 3s, duration: 4s, %s}]"
        .formatted(distribution, fault);
  }

  private RunResult simulateIncident(String keys, String controls) throws Exception {
    RunResult result =
        CheckedSimulation.runAndCheck(
            CHAIN + keys, controls, SimulationHooks.NONE, outputDirectory);
    for (Promise promise : List.of(Promise.DURABILITY, Promise.NO_DOUBLE_SALE, Promise.STALENESS)) {
      assertThat(result.getPromise(promise).status())
          .as("%s", promise)
          .isEqualTo(PromiseStatus.PASS);
    }
    return result;
  }
}
