package dev.marisol.testbed.chain;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.PromiseResult;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.runtime.Environment;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testbed.simulation.SimulationHooks;
import dev.marisol.testing.SlowSimulation;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.UnaryOperator;
import net.bytebuddy.implementation.FixedValue;
import net.bytebuddy.implementation.StubMethod;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each bug must fail a promise that the same scenario and seed pass without it. */
@SlowSimulation
class PlantedBugsTest {
  private static final String CHAIN =
      """
      duration: 15s
      recovery_window: 1s
      topology: {gateways: 1, booking_nodes: 1, cache_nodes: 2, store_shards: 1, replicas: 3}
      inventory: {trains: 4, days: 2, seats: 600}
      rider: {retries: 0}
      cache: {ttl: 3s}
      store: {capacity: 400}
      """;
  private static final String MIXED = "workload: {rate: 200, booking_share: 0.3}\n";
  private static final String BOOKINGS_ONLY = "workload: {rate: 200, booking_share: 1}\n";
  private static final String REPLICATION = "dev.marisol.services.store.replication.";

  @TempDir Path outputDirectory;

  @Test
  void acknowledgementBeforeSync() throws Exception {
    String faults =
        "faults: [{at: 3s, type: restart, target: store, disk: power_loss, duration: 1s}]";
    assertCaught(Promise.DURABILITY, "on", MIXED + faults, Tier.STORE, PlantedBugs::skipSync);
  }

  @Test
  void seatSoldTwice() throws Exception {
    assertThat(
            assertCaught(
                Promise.NO_DOUBLE_SALE, "on", MIXED, Tier.STORE, PlantedBugs::sellTakenSeats))
        .contains("shares seat");
  }

  @Test
  void falseConflict() throws Exception {
    assertThat(
            assertCaught(
                Promise.NO_DOUBLE_SALE,
                "on",
                MIXED,
                Tier.STORE,
                PlantedBugs::reportFreeSeatsAsTaken))
        .contains("was free");
  }

  @Test
  void refusalOfSavedBooking() throws Exception {
    String faults =
        "faults: [{at: 3s, type: partition, target: booking, from: gateway, direction: outbound,"
            + " duration: 3s}]";
    assertThat(
            assertCaught(
                Promise.DURABILITY,
                "on",
                BOOKINGS_ONLY + faults,
                Tier.GATEWAY,
                PlantedBugs::reportUnknownOutcomeAsRefusal))
        .contains("got a 503");
  }

  @Test
  void readFromDeposedLeader() throws Exception {
    String faults =
        """
        faults:
          - {at: 3s, type: partition, target: [store-0-1, store-0-2], from: [store-0-0, cache], duration: 6s}
        """;
    Map<Long, Long> hashesByVersion = new HashMap<>();
    assertCaught(
        Promise.STALENESS,
        "on",
        MIXED + faults,
        Tier.STORE,
        node -> PlantedBugs.readAfterLosingLeadership(node, hashesByVersion));
  }

  @Test
  void fillThatHidesNewerChange() throws Exception {
    String faults =
        "faults: [{at: 3s, type: delay, target: booking, latency: 150ms, duration: 6s}]";
    assertCaught(
        Promise.STALENESS, "off", MIXED + faults, Tier.CACHE, PlantedBugs::ignoreFillVersion);
  }

  /** Only booking-2, which is neither a relay nor the cache's spare, still reaches the cache. */
  @Test
  void entryServedAfterFeedWasCut() throws Exception {
    String faults =
        """
        faults:
          - {at: 3s, type: partition, target: cache, from: [store, booking-0, booking-1, booking-3], duration: 6s}
        """;
    assertCaughtInScenario(
        Promise.STALENESS,
        "on",
        CHAIN.replace("booking_nodes: 1, cache_nodes: 2", "booking_nodes: 4, cache_nodes: 1")
            + MIXED
            + faults,
        Tier.CACHE,
        PlantedBugs::serveEntriesWithoutFeed);
  }

  @Test
  void voteFromEmptyReplica() throws Exception {
    String faults =
        """
        faults:
          - {at: 2s, type: partition, target: store-0-2, duration: 3s}
          - {at: 4s, type: restart, target: store-0-1, disk: empty, duration: 100ms}
          - {at: 4s, type: partition, target: store-0-0, duration: 4s}
          - {at: 7s, type: restart, target: store-0-0, duration: 2s}
        """;
    assertLosesBooking(
        "on",
        CHAIN + MIXED + faults,
        new MutatedChain()
            .replaceMethod(
                REPLICATION + "StartupGate", "hasRecoveredMajority", FixedValue.value(true))
            .replaceMethod(
                REPLICATION + "StartupGate", "isAcceptedByWitnesses", FixedValue.value(true)));
  }

  /**
   * A restart takes 1 s. The leader answers the gate, and is cut off before the delayed follower
   * has.
   */
  @Test
  void campaignOfUnrecoveredReplica() throws Exception {
    String faults =
        """
        faults:
          - {at: 1s, type: partition, target: store-0-2, from: store-0-0, duration: 8s}
          - {at: 1500ms, type: release, day: 1, share: 0.5, booking_share: 0.5, duration: 500ms}
          - {at: 2s, type: restart, target: store-0-1, disk: old, duration: 100ms}
          - {at: 3s, type: delay, target: store-0-2, latency: 400ms, duration: 2s}
          - {at: 4300ms, type: partition, target: store-0-0, duration: 4s}
          - {at: 7s, type: restart, target: store-0-0, duration: 2s}
        """;
    assertLosesBooking(
        "off",
        CHAIN + "workload: {rate: 200, booking_share: 0}\n" + faults,
        new MutatedChain()
            .replaceMethod(REPLICATION + "Elections", "mayCampaign", FixedValue.value(true)));
  }

  /**
   * Replica 1 acknowledges and is wiped. Replica 2 answers its gate, then completes the majority.
   */
  @Test
  void commitWithAcknowledgementOfWipedReplica() throws Exception {
    String faults =
        """
        gateway: {timeout: 3s}
        booking: {timeout: 3s}
        faults:
          - {at: 3s, type: partition, target: [store-0-0, store-0-2], from: [store-0-3, store-0-4], duration: 5s}
          - {at: 2900ms, type: partition, target: store-0-0, from: store-0-2, duration: 2350ms}
          - {at: 3050ms, type: restart, target: store-0-1, disk: empty, duration: 10ms}
          - {at: 3050ms, type: pause, target: store-0-0, duration: 2200ms}
          - {at: 3050ms, type: partition, target: store-0-0, from: store-0-1, duration: 3s}
          - {at: 4s, type: delay, target: store-0-3, from: store-0-1, latency: 400ms, duration: 1500ms}
          - {at: 5200ms, type: partition, target: store-0-2, from: store-0-1, duration: 4s}
          - {at: 5450ms, type: restart, target: store-0-0, disk: empty, duration: 10ms}
          - {at: 7s, type: restart, target: store-0-2, duration: 2s}
        """;
    String scenarioYaml =
        CHAIN
                .replace("replicas: 3", "replicas: 5")
                .replace("{retries: 0}", "{retries: 0, timeout: 3s}")
            + BOOKINGS_ONLY
            + faults;
    assertThat(
            removeFollowerAgreement()
                .checkPromise(Promise.DURABILITY, scenarioYaml, "off", outputDirectory))
        .as("with RestartDetector alone")
        .isEqualTo(PromiseStatus.PASS);
    assertLosesBooking(
        "off",
        scenarioYaml,
        removeFollowerAgreement()
            .replaceMethod(REPLICATION + "RestartDetector", "beginEpoch", StubMethod.INSTANCE));
  }

  @Test
  void unbudgetedRetry() throws Exception {
    assertCaught(
        Promise.AMPLIFICATION, "on", BOOKINGS_ONLY, Tier.BOOKING, PlantedBugs::retryWithoutBudget);
  }

  @Test
  void lateShed() throws Exception {
    String faults = "faults: [{at: 3s, type: slowdown, target: store, factor: 4, duration: 4s}]";
    assertCaught(
        Promise.SHED_LATENCY, "on", BOOKINGS_ONLY + faults, Tier.GATEWAY, PlantedBugs::delaySheds);
  }

  private static MutatedChain removeFollowerAgreement() throws ClassNotFoundException {
    return new MutatedChain()
        .replaceMethod(
            REPLICATION + "Followers", "discardDisagreeingAcknowledgements", StubMethod.INSTANCE);
  }

  private void assertLosesBooking(String controls, String scenarioYaml, MutatedChain bug)
      throws Exception {
    PromiseResult withoutBug =
        CheckedSimulation.runAndCheck(scenarioYaml, controls, SimulationHooks.NONE, outputDirectory)
            .getPromise(Promise.DURABILITY);
    assertThat(withoutBug.status()).as("without: %s", withoutBug).isEqualTo(PromiseStatus.PASS);
    assertThat(bug.checkPromise(Promise.DURABILITY, scenarioYaml, controls, outputDirectory))
        .isEqualTo(PromiseStatus.FAIL);
  }

  /** Plants {@code bug} in every node of {@code tier}, and returns the checker's examples. */
  private String assertCaught(
      Promise promise, String controls, String keys, Tier tier, UnaryOperator<Environment> bug)
      throws Exception {
    return assertCaughtInScenario(promise, controls, CHAIN + keys, tier, bug);
  }

  private String assertCaughtInScenario(
      Promise promise,
      String controls,
      String scenarioYaml,
      Tier tier,
      UnaryOperator<Environment> bug)
      throws Exception {
    Topology topology = ScenarioDocument.parse(scenarioYaml, "test").resolve().topology();
    SimulationHooks hooks =
        new SimulationHooks() {
          @Override
          public Environment decorateEnvironment(int nodeIndex, Environment environment) {
            return nodeIndex < topology.countNodes() && topology.getTier(nodeIndex) == tier
                ? bug.apply(environment)
                : environment;
          }
        };
    PromiseResult withoutBug =
        CheckedSimulation.runAndCheck(scenarioYaml, controls, SimulationHooks.NONE, outputDirectory)
            .getPromise(promise);
    PromiseResult withBug =
        CheckedSimulation.runAndCheck(scenarioYaml, controls, hooks, outputDirectory)
            .getPromise(promise);
    assertThat(withoutBug.status()).as("without: %s", withoutBug).isEqualTo(PromiseStatus.PASS);
    assertThat(withBug.status()).as("with the bug: %s", withBug).isEqualTo(PromiseStatus.FAIL);
    return String.join("\n", withBug.examples());
  }
}
