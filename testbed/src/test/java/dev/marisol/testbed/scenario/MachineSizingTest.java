package dev.marisol.testbed.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import dev.marisol.checker.events.RunDescription.Limits;
import dev.marisol.services.settings.ControlSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class MachineSizingTest {
  private static final long GIBIBYTE = 1L << 30;

  @Test
  void predictsTheEveningRelease() {
    Prediction prediction = Prediction.of(ScenarioDocument.load("steady").resolve());

    assertThat(prediction.hitRatio()).isCloseTo(0.92, within(0.002));
    assertThat(prediction.storeUtilization()).isCloseTo(0.80, within(0.01));
  }

  @Test
  void storedLayoutReplacesExplicitShardCountOnlyAsSizingWould() {
    Machine machine = new Machine(32, 128 * GIBIBYTE);
    ScenarioDocument document =
        ScenarioDocument.load("steady").withAssignment("topology.store_shards=3");

    assertThat(MachineSizing.shrinkToLayout(document, machine, false, 280, 2)).isPresent();
    assertThat(MachineSizing.shrinkToLayout(document, machine, false, 280, 1)).isEmpty();
  }

  @Test
  void predictsTheHitRatioOfAFullCacheWithUniformKeys() {
    Scenario scenario =
        ScenarioDocumentTest.parseScenario(
            "{workload: {train_skew: 0, day_skew: 0}, cache: {max_entries: 2100}}");

    assertThat(Prediction.of(scenario).hitRatio())
        .isCloseTo(16 * 2100 / (1400 * 120.0), within(0.001));
  }

  @ParameterizedTest
  @CsvSource({"surge", "thousand-nodes", "retry-storm"})
  void leavesAScenarioThatFits(String name) {
    assertThat(
            MachineSizing.shrinkToFit(ScenarioDocument.load(name), new Machine(32, 128 * GIBIBYTE)))
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"cache-restart, 2, 24", "leader-failover, 2, 24", "surge, 4, 16", "cold-cache, 8, 8"})
  void shrunkScenarioFitsAndKeepsItsSteadyState(String name, int cores, int memoryGibibytes) {
    Machine machine = new Machine(cores, memoryGibibytes * GIBIBYTE);
    Scenario original = ScenarioDocument.load(name).resolve();
    Scenario shrunk =
        MachineSizing.shrinkToFit(ScenarioDocument.load(name), machine).orElseThrow().resolve();

    assertThat(ResourceEstimate.of(shrunk).fits(machine)).isTrue();
    assertThat(shrunk.store().capacity() / shrunk.topology().storeShards())
        .isGreaterThanOrEqualTo(200);
    assertThat(Prediction.of(shrunk).hitRatio())
        .isCloseTo(Prediction.of(original).hitRatio(), within(0.001));
    assertThat((double) shrunk.booking().maxConcurrency() * shrunk.topology().bookingNodes())
        .isCloseTo(512 * 8 * shrunk.scale(), within(8.0));
    assertThat(MachineSizing.shrinkToFit(ScenarioDocument.parse(shrunk.yaml(), name), machine))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{workload: {train_skew: 1.2}, cache: {ttl: 1h, max_entries: 2400}}",
        "{cache: {ttl: 1h, max_entries: 5600}}",
        "{cache: {ttl: 1h, max_entries: 5600, eviction: frequency}}"
      })
  void keepsTheHitRatioIfMissesComeFromEviction(String yaml) {
    ScenarioDocument document = ScenarioDocument.parse(yaml, "test.yaml");

    assertThat(Prediction.of(shrinkToCores(document, 3).resolve()).hitRatio())
        .isCloseTo(Prediction.of(document.resolve()).hitRatio(), within(0.001));
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 4500, 30_000})
  void keepsTheStoresLoadAtThePeakOfARamp(int firstRate) {
    ScenarioDocument document =
        ScenarioDocument.parse(
            "workload: {rate_profile: [{at: 0s, rate: %d}, {at: 20s, rate: %<d}, {at: 40s, rate: 45000}]}"
                .formatted(firstRate),
            "test.yaml");
    Scenario shrunk = shrinkToCores(document, 3).resolve();

    assertThat(Prediction.of(shrunk, 45_000 * shrunk.scale()).storeUtilization())
        .isCloseTo(Prediction.of(document.resolve(), 45_000).storeUtilization(), within(0.005));
  }

  @Test
  void usesNoReductionThatLowersTheStoresLoadInASurge() {
    ScenarioDocument document =
        ScenarioDocument.parse(
            "{workload: {rate: 2000}, faults: [{at: 9s, type: surge, factor: 22, duration: 60s}]}",
            "test.yaml");
    ScenarioShrinker shrinker = new ScenarioShrinker(document);

    assertThat(shrinker.keepsStoreLoad(shrinker.restoreHitRatio(shrinker.shrinkChain(0.12))))
        .isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{workload: {rate: 30000, train_skew: 1}, cache: {capacity: 60000}, store: {capacity: 10000}, faults: [{at: 6s, type: release, day: 119, share: 0.6, duration: 9s}]}",
        "{workload: {rate: 30000, train_skew: 1.2}, cache: {capacity: 1000000}, faults: [{at: 6s, type: slowdown, target: cache, factor: 20, duration: 12s}]}",
        "{workload: {rate: 30000, train_skew: 1.2}, cache: {capacity: 3000000}, faults: [{at: 6s, type: slowdown, target: cache, factor: 6, duration: 12s}, {at: 7s, type: slowdown, target: cache, factor: 6, duration: 9s}]}",
        "{workload: {train_skew: 1.1}, inventory: {days: 1}, booking: {capacity: 3000000}, topology: {store_shards: 1}, faults: [{at: 6s, type: slowdown, target: booking, factor: 30, duration: 12s}]}",
        "{workload: {train_skew: 1.1}, inventory: {days: 1}, booking: {capacity: 90000}, topology: {store_shards: 1}}"
      })
  void usesNoReductionThatAveragesOutAHotNodeOfAnyTierOrPhase(String yaml) {
    ScenarioShrinker shrinker = new ScenarioShrinker(ScenarioDocument.parse(yaml, "test.yaml"));

    assertThat(shrinker.keepsStoreLoad(shrinker.restoreHitRatio(shrinker.shrinkChain(0.12))))
        .isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"varied/booking-bottleneck", "tutorial/tonight", "evening-release"})
  void shippedScenarioWithHotNodesOrPhasesRunsOnTwoCores(String name) {
    ScenarioDocument document = ScenarioDocument.load("../scenarios/" + name + ".yaml");

    assertThatCode(() -> MachineSizing.shrinkToFit(document, new Machine(2, 64 * GIBIBYTE)))
        .doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void reducesTheDefaultChainWithABookingCapacity(int coreCount) {
    ScenarioDocument document = ScenarioDocument.parse("booking: {capacity: 60000}", "test.yaml");

    assertThat(MachineSizing.shrinkToFit(document, new Machine(coreCount, 64 * GIBIBYTE)))
        .isPresent();
  }

  /** The three groups of these 24 nodes have keys of different popularity. */
  @Test
  void usesNoReductionThatMergesUnevenCellsOfBookingNodes() {
    ScenarioShrinker shrinker =
        new ScenarioShrinker(
            ScenarioDocument.parse(
                "{topology: {booking_nodes: 24}, workload: {train_skew: 0.7}, booking: {capacity: 60000}}",
                "test.yaml"));

    assertThat(shrinker.keepsStoreLoad(shrinker.restoreHitRatio(shrinker.shrinkChain(0.25))))
        .isFalse();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "off-with-coalescing | seed: 1",
        "on-without-admission | seed: 1",
        "industry | seed: 1",
        "off | variants: [{name: near, controls: off-with-near-cache}]",
        "off | actions: [{at: 9s, type: set_controls, controls: off-with-coalescing}]"
      })
  void refusesAnotherLoadOfAHomeNodeThatGatewaysDoNotBypass(String controls, String key) {
    ScenarioDocument document =
        ScenarioDocument.parse("{booking: {capacity: 50000}, " + key + "}", "test.yaml");
    Machine machine = new Machine(3, 64 * GIBIBYTE);

    assertThatThrownBy(
            () -> MachineSizing.shrinkToFit(document, machine, ControlSet.parseAll(controls)))
        .hasMessageStartingWith("test.yaml:1: booking.capacity would have another effect");
  }

  @Test
  void refusesToMergeThePoolOfAHotHomeNode() {
    ScenarioDocument document =
        ScenarioDocument.parse(
            "{workload: {rate: 22500, train_skew: 1, day_skew: 2}, booking: {max_concurrency: 256},"
                + " topology: {store_shards: 2}}",
            "test.yaml");
    Machine machine = new Machine(3, 64 * GIBIBYTE);
    List<ControlSet> controlSets = ControlSet.parseAll("off-with-coalescing");

    assertThatThrownBy(() -> MachineSizing.shrinkToFit(document, machine, controlSets))
        .hasMessageStartingWith("test.yaml:1: booking.max_concurrency would have another effect");
  }

  @Test
  void refusesToMoveExpiryAwayFromASpikeOfTheProfile() {
    ScenarioDocument document =
        ScenarioDocument.parse(
            "{cache: {ttl: 5s}, store: {capacity: 5600}, topology: {store_shards: 2},"
                + " workload: {train_skew: 1.1, rate_profile: [{at: 6800ms, rate: 10000},"
                + " {at: 7s, rate: 26000}, {at: 8s, rate: 26000}, {at: 8200ms, rate: 10000}]},"
                + " faults: [{at: 2s, type: flush, target: cache}]}",
            "test.yaml");

    assertThatThrownBy(() -> shrinkToCores(document, 3)).hasMessageContaining("another effect");
  }

  @Test
  void refusesToMoveTheExpiryOfAQuietStartAwayFromASpike() {
    ScenarioDocument document =
        ScenarioDocument.parse(
            "{cache: {ttl: 5s}, store: {capacity: 5600}, topology: {store_shards: 2},"
                + " workload: {train_skew: 1.1, rate_profile: [{at: 1900ms, rate: 50},"
                + " {at: 2s, rate: 10000}, {at: 6800ms, rate: 10000}, {at: 7s, rate: 26000},"
                + " {at: 8s, rate: 26000}, {at: 8200ms, rate: 10000}]}}",
            "test.yaml");

    assertThatThrownBy(() -> shrinkToCores(document, 3)).hasMessageContaining("another effect");
  }

  @ExpectedToFail(withExceptions = AssertionError.class)
  @Test
  void shippedScenarioWithSlowShardsFitsEightCores() {
    ScenarioDocument document = ScenarioDocument.load("../scenarios/incidents/slow-leader.yaml");

    assertThatCode(() -> shrinkToCores(document, 8)).doesNotThrowAnyException();
  }

  @Test
  void reducesFaultsThatAreLessThanOneTtlApart() {
    ScenarioDocument document =
        ScenarioDocument.parse(
            "faults: [{at: 2s, type: flush, target: cache},"
                + " {at: 20s, type: slowdown, target: store, factor: 10, duration: 5s}]",
            "test.yaml");

    assertThat(shrinkToCores(document, 2).resolve().scale()).isEqualTo(0.06);
  }

  @Test
  void usesNoReductionThatChangesTheHitRatioAfterATtlAction() {
    String yaml =
        "{workload: {train_skew: 1.2}, cache: {ttl: 5s}, store: {capacity: 8000},"
            + " actions: [{at: 1s, type: set, key: cache.ttl, value: 30s}]}";
    ScenarioDocument document = ScenarioDocument.parse(yaml, "test.yaml");
    ScenarioShrinker shrinker = new ScenarioShrinker(document);
    ScenarioDocument reduced = shrinker.restoreHitRatio(shrinker.shrinkChain(0.12));
    Scenario expected = ((Action.SetKey) document.resolve().actions().get(0)).chain();
    Scenario actual = ((Action.SetKey) reduced.resolve().actions().get(0)).chain();

    assertThat(shrinker.keepsStoreLoad(reduced))
        .isEqualTo(ScenarioShrinker.keepsUtilization(expected, actual));
  }

  /** The misses at this TTL differ by under 3 points of utilization, until they are slowed. */
  @ParameterizedTest
  @CsvSource({"1.01, true", "7, false"})
  void comparesTheTtlOfAnActionUnderTheSlowdown(double factor, boolean expected) {
    String yaml =
        """
        workload: {rate: 30000, train_skew: 1.2}
        cache: {ttl: 5s}
        store: {capacity: 10000}
        actions: [{at: 2s, type: set, key: cache.ttl, value: 60s}]
        faults: [{at: 3s, type: slowdown, target: store, factor: %s, duration: 2s}]
        """
            .formatted(factor);
    ScenarioDocument document = ScenarioDocument.parse(yaml, "test.yaml");
    ScenarioShrinker shrinker = new ScenarioShrinker(document);
    ScenarioDocument reduced = shrinker.restoreHitRatio(shrinker.shrinkChain(0.2));

    assertThat(shrinker.keepsStoreLoad(reduced)).isEqualTo(expected);
    assertThat(ScenarioShrinker.keepsUtilization(document.resolve(), reduced.resolve()))
        .isEqualTo(expected);
  }

  @Test
  void reducesAnyInventoryForAChainThatGetsNoVerdict() {
    ScenarioDocument document = ScenarioDocument.parse("inventory: {trains: 1}", "test.yaml");

    assertThat(MachineSizing.shrinkToServe(document, new Machine(2, 64 * GIBIBYTE))).isPresent();
  }

  @ParameterizedTest
  @ValueSource(ints = {24, 75, 1400})
  void keepsTheKeysPerRequestOfFewTrains(int trainCount) {
    Scenario shrunk =
        shrinkToCores(
                ScenarioDocument.parse(
                    "{inventory: {trains: %d}, workload: {train_skew: 0}}".formatted(trainCount),
                    "test.yaml"),
                2)
            .resolve();

    assertThat(shrunk.inventory().trains() / (trainCount * shrunk.scale()))
        .isCloseTo(1, within(0.05));
  }

  @Test
  void reducesASmallPoolThatFewerNodesShare() {
    Scenario shrunk =
        shrinkToCores(ScenarioDocument.parse("booking: {max_concurrency: 64}", "test.yaml"), 2)
            .resolve();

    assertThat(shrunk.scale()).isEqualTo(0.06);
    assertThat(shrunk.booking().maxConcurrency()).isEqualTo(15);
  }

  @Test
  void shrinksARetryStormOnAMachineThatFitsBoundedPools() {
    Machine machine = new Machine(16, 64 * GIBIBYTE);

    assertThat(MachineSizing.shrinkToFit(ScenarioDocument.load("surge"), machine)).isEmpty();
    assertThat(MachineSizing.shrinkToFit(ScenarioDocument.load("retry-storm"), machine))
        .isPresent();
  }

  @ParameterizedTest
  @ValueSource(strings = {"machine-loss", "leader-failover", "cache-restart", "random-faults"})
  void keepsEachFaultsTargetsAndTheirShareOfTheTier(String name) {
    ScenarioDocument document = ScenarioDocument.load(name);
    Scenario shrunk = shrinkToCores(document, 8).resolve();

    assertThat(shrunk.scale()).isLessThan(1);
    assertThat(describeTargets(shrunk)).isEqualTo(describeTargets(document.resolve()));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "inventory.trains | inventory: {trains: 1}",
        "inventory.trains | inventory: {trains: 40}",
        "inventory.trains | variants: [{name: few, set: {inventory.trains: 1}}]",
        "cache.change_feed | cache: {change_feed: false}",
        "workload.train_skew | variants: [{name: steep, set: {workload.train_skew: 1.2}}]",
        "workload.train_skew | workload: {train_skew: 3}",
        "workload.train_skew | {inventory: {days: 1}, workload: {train_skew: 1.25, booking_share: 0.05}}",
        "workload.train_skew | {inventory: {days: 1}, workload: {train_skew: 1.25, booking_share: 0}}",
        "workload.train_skew | {inventory: {days: 1}, workload: {train_skew: 1.25}, cache: {capacity: 300000}, topology: {store_shards: 1}}",
        "faults | faults: [{at: 6s, type: release, day: 119, share: 0.9, booking_share: 0.5, duration: 9s}]",
        "faults | faults: [{at: 5s, type: slowdown, target: store, factor: 30, duration: 5s}]",
        "rider.timeout | rider: {timeout: 40ms}",
        "faults | faults: [{at: 2s, type: flush, target: cache}, {at: 32s, type: slowdown, target: store, factor: 3, duration: 1s}]",
        "faults | {actions: [{at: 2s, type: restart, target: cache, duration: 1s}], faults: [{at: 32s, type: slowdown, target: store, factor: 3, duration: 1s}]}",
        "store.poll_cost | store: {poll_cost: 3}",
        "faults.0.skew | faults: [{at: 9s, type: surge, factor: 2, skew: 2, duration: 1s}]",
        "gateway.cpu | gateway: {cpu: 0.3}",
        "booking.max_concurrency | booking: {max_concurrency: 2}",
        "store.cpu | variants: [{name: small, set: {store.cpu: 0.3}}]",
        "faults.0.cpu | faults: [{at: 9s, type: cpu_limit, target: cache, cpu: 1, duration: 1s}]",
        "faults.0.train | faults: [{at: 9s, type: surge, train: 1399, share: 0.5, duration: 1s}]",
        "faults.0.target.0 | faults: [{at: 9s, type: kill, target: [store-1-0, store-3-2]}]",
        "faults.0.from | faults: [{at: 9s, type: partition, target: cache-15, from: store-4-leader, duration: 1s}]"
      })
  void refusesAKeyWhoseEffectTheReductionWouldChange(String key, String yaml) {
    assertThatThrownBy(() -> shrinkToCores(ScenarioDocument.parse(yaml, "test.yaml"), 2))
        .isInstanceOf(ScenarioException.class)
        .hasMessageStartingWith("test.yaml:1: " + key + " would have another effect");
  }

  @Test
  void everyReferenceScenarioRunsOnTwoCores() {
    for (String name : ShippedScenarios.REFERENCE_NAMES) {
      Scenario shrunk =
          shrinkToCores(ScenarioDocument.load(name).withAssignment("seed=7"), 2).resolve();

      assertThat(ResourceEstimate.of(shrunk).exhaustsMachine(new Machine(2, 64 * GIBIBYTE)))
          .as(name)
          .isFalse();
      assertThat(shrunk.seed()).isEqualTo(7);
    }
  }

  @Test
  void rewritesNoFaultOfAShippedScenarioThatWasChanged() {
    ScenarioDocument changed =
        ScenarioDocument.load("leader-failover").withAssignment("faults.0.duration=9s");

    assertThatThrownBy(() -> shrinkToCores(changed, 2))
        .isInstanceOf(IrreducibleScenarioException.class);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void scenarioWithACpuLimitRunsOnTwoCores() {
    assertThatCode(() -> shrinkToCores(ScenarioDocument.load("gateway-cpu"), 2))
        .doesNotThrowAnyException();
  }

  @Test
  void convertsTheCountLimitsAndTtlOfTheScenarioAndItsVariants() {
    String yaml =
        """
        expect: {controls_on: {max_lost_requests: 30000, max_lost_bookings: 110, max_recovery_seconds: 5}}
        variants: [{name: strict, set: {expect.controls_on.max_lost_requests: 1000, cache.ttl: 30s}}]
        """;
    ScenarioDocument document = shrinkToCores(ScenarioDocument.parse(yaml, "test.yaml"), 2);
    Scenario shrunk = document.resolve();
    Scenario variant = Variant.readVariants(document).get(0).document().resolve();

    assertThat(shrunk.scale()).isEqualTo(0.06);
    assertThat(shrunk.expectations().get("on").limits())
        .isEqualTo(new Limits(1800L, 6L, 5.0, null));
    assertThat(variant.expectations().get("on").limits()).isEqualTo(new Limits(60L, 6L, 5.0, null));
    assertThat(variant.cache().ttl()).isEqualTo(shrunk.cache().ttl());
  }

  private static ScenarioDocument shrinkToCores(ScenarioDocument document, int cores) {
    return MachineSizing.shrinkToFit(document, new Machine(cores, 64 * GIBIBYTE)).orElseThrow();
  }

  private static List<String> describeTargets(Scenario scenario) {
    return scenario.faults().stream()
        .flatMap(fault -> fault.targets().stream())
        .map(target -> target.name() + " of " + scenario.topology().countNodes(target.tier()))
        .toList();
  }

  @Test
  void refusesNodeCountsThatExceedTheMemory() {
    ScenarioDocument document = ScenarioDocument.parse("topology: {cache_nodes: 900}", "big.yaml");

    assertThatThrownBy(() -> MachineSizing.shrinkToFit(document, new Machine(8, 16 * GIBIBYTE)))
        .isInstanceOf(ScenarioException.class)
        .hasMessageStartingWith(
            "big.yaml:1: topology.cache_nodes must be lower: 927 node processes");
  }

  @Test
  void warnsOnlyOfAScenarioThatDoesNotFit() {
    Scenario scenario = ScenarioDocument.load("cache-restart").resolve();

    assertThat(MachineSizing.describeShortage(scenario, new Machine(2, 24L << 30)).orElseThrow())
        .contains("the machine has 2 and 24.0 GiB");
    assertThat(MachineSizing.describeShortage(scenario, new Machine(32, 128L << 30))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "topology.store_shards: 6",
        "topology: {cache_nodes: 8}",
        "booking.max_concurrency: 256"
      })
  void refusesAVariantThatWouldUndoTheReduction(String change) {
    ScenarioDocument document =
        ScenarioDocument.parse(
            "variants: [{name: fix, set: {cache.ttl: 1h, " + change + "}}]", "test.yaml");
    ScenarioDocument shrunk =
        MachineSizing.shrinkToFit(document, new Machine(2, 24 * GIBIBYTE)).orElseThrow();
    assertThat(Variant.readVariants(document)).hasSize(1);
    assertThatThrownBy(() -> Variant.readVariants(shrunk))
        .hasMessageContaining("give --simulate or --scale")
        .hasMessageNotContaining("ttl");
  }

  @Test
  void keepsTheHostsOfAnExternalFault() {
    ScenarioDocument document =
        ScenarioDocument.parse(
            "faults: [{at: 9s, type: external, target: [host-0, host-16], duration: 1s}]", "test");

    Scenario shrunk =
        MachineSizing.shrinkToFit(document, new Machine(4, 16 * GIBIBYTE)).orElseThrow().resolve();

    assertThat(shrunk.faults().get(0).getLabel()).isEqualTo("external host-0,host-16");
    assertThatThrownBy(() -> Fault.External.checkHosts(shrunk.faults(), 16))
        .hasMessageContaining("from host-0 to host-15");
  }
}
