package dev.marisol.testbed.chain;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.result.Figure;
import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.RunResult;
import dev.marisol.testbed.simulation.SimulationHooks;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FeedRelayTest {

  @TempDir Path outputDirectory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "type: partition, target: cache, from: store",
        "type: pause, target: [booking-0, booking-1, cache-199]",
        "type: partition, target: [cache, booking-0, booking-1], from: store",
        "type: restart, target: [booking-0, cache-198, cache-199]"
      })
  void cacheTierStaysFreshWhileOneRelayOrSpareReachesTheStore(String fault) throws Exception {
    RunResult result = simulateFault(200, fault);

    assertThat(result.loss().lostRequests()).isZero();
    assertThat(result.getPromise(Promise.STALENESS).status()).isEqualTo(PromiseStatus.PASS);
    assertThat(result.timeline().subList(2, 9))
        .allSatisfy(second -> assertThat(second.get(Figure.HIT_RATIO)).isGreaterThan(0.88));
  }

  @Test
  void smallChainSurvivesTheLossOfEveryRelay() throws Exception {
    RunResult result =
        simulateFault(16, "type: restart, target: [booking-0, booking-1, cache-14, cache-15]");

    assertThat(result.timeline().subList(4, 9))
        .allSatisfy(second -> assertThat(second.get(Figure.HIT_RATIO)).isGreaterThan(0.85));
  }

  @Test
  void shardGetsAtMost150PollsASecondEvenWhenEveryFeedLags() throws Exception {
    RunResult result = simulateFault(200, "type: delay, target: store, latency: 200ms");

    assertThat(result.timeline().subList(1, 12))
        .allSatisfy(second -> assertThat(second.get(Figure.FEED_POLL_RATE)).isBetween(10.0, 150.0));
  }

  private RunResult simulateFault(int cacheNodeCount, String fault) throws Exception {
    String scenario =
        """
      scale: 0.04
      duration: 1s
      recovery_window: 1s
      topology: {gateways: 1, booking_nodes: 8, cache_nodes: %d, store_shards: 1}
      store: {capacity: 10000}
      faults: [%s]
      """
            .formatted(cacheNodeCount, "{at: 2s, duration: 6s, " + fault + "}");
    return CheckedSimulation.runAndCheck(
        scenario, "on-without-near-cache", SimulationHooks.NONE, outputDirectory);
  }
}
