package dev.marisol.testbed.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MachineSizingTest {
  private static final long GIBIBYTE = 1L << 30;

  @Test
  void predictsTheEveningRelease() {
    Prediction prediction = Prediction.of(ScenarioDocument.load("steady").resolve());

    assertThat(prediction.hitRatio()).isCloseTo(0.92, within(0.002));
    assertThat(prediction.storeUtilization()).isCloseTo(0.80, within(0.01));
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

  @Test
  void shrinksARetryStormOnAMachineThatFitsBoundedPools() {
    Machine machine = new Machine(16, 64 * GIBIBYTE);

    assertThat(MachineSizing.shrinkToFit(ScenarioDocument.load("surge"), machine)).isEmpty();
    assertThat(MachineSizing.shrinkToFit(ScenarioDocument.load("retry-storm"), machine))
        .isPresent();
  }

  @Test
  void movesTargetsOntoNodesThatRemain() {
    ScenarioDocument document =
        ScenarioDocument.parse(
            """
            faults:
              - {at: 9s, type: partition, target: cache-15, from: [store-4-leader, booking], duration: 1s}
              - {at: 9s, type: surge, train: 1399, share: 0.5, duration: 1s}
            """,
            "test.yaml");
    Scenario shrunk = new ScenarioShrinker(document).shrinkChain(0.1).resolve();
    Fault.Partition partition = (Fault.Partition) shrunk.faults().get(0);

    assertThat(Target.joinNames(partition.targets())).isEqualTo("cache-3");
    assertThat(Target.joinNames(partition.from())).isEqualTo("store-0-leader,booking");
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
