package dev.marisol.testbed.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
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
    assertThat(selectForm(ScenarioDocument.load(name), 32)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "cache-restart, 2, 0.04",
    "cache-restart, 4, 0.12",
    "cache-restart, 8, 0.2",
    "retry-storm, 16, 0.2"
  })
  void selectsTheLargestFormThatFits(String name, int coreCount, double expectedScale) {
    Scenario form = selectForm(ScenarioDocument.load(name), coreCount).orElseThrow().resolve();

    assertThat(form.scale()).isEqualTo(expectedScale);
    assertThat(selectForm(ScenarioDocument.parse(form.yaml(), "copy"), coreCount)).isEmpty();
  }

  @Test
  void everyReferenceScenarioRunsOnTwoCores() {
    for (String name : ShippedScenarios.REFERENCE_NAMES) {
      ScenarioDocument document = ScenarioDocument.load(name).withAssignment("seed=7");

      assertThat(selectForm(document, 2).orElseThrow().resolve().seed()).isEqualTo(7);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"seed=2", "variants=[]"})
  void tutorialRunsOnTwoCoresWithAProportionalLossLimit(String assignment) {
    ScenarioDocument document = loadShippedFile("tutorial/tonight").withAssignment(assignment);

    Scenario form = selectForm(document, 2).orElseThrow().resolve();

    assertThat(form.scale()).isEqualTo(0.05);
    assertThat(form.expectations().values())
        .extracting(expectation -> expectation.limits().maxLostRequests())
        .containsExactly(15_000L / 4);
  }

  @ParameterizedTest
  @MethodSource("dev.marisol.testbed.scenario.SmallForms#listScenarioPaths")
  void formsKeepTheStoresLoadAndHaveStableShards(String path) {
    ScenarioDocument document = loadShippedFile(path);

    assertThat(SmallForms.listForms(document))
        .isNotEmpty()
        .map(ScenarioDocument::resolve)
        .allSatisfy(
            form -> {
              assertThat(predictPeakUtilization(form))
                  .isCloseTo(predictPeakUtilization(document.resolve()), within(0.02));
              assertThat(form.store().capacity() / form.topology().storeShards())
                  .isGreaterThanOrEqualTo(MachineSizing.MIN_SHARD_CAPACITY);
            });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "faults.0.duration=9s",
        "workload.rate=45001",
        "workload.train_skew=1.25",
        "cache.ttl=5s",
        "gateway.cpu=0.3",
        "recovery_window=5s",
        "topology.cache_nodes=900",
        "control_parameters.netflix.algorithm=aimd",
        "expect.controls_on={max_lost_requests: 30000}",
        "actions.0={at: 9s, type: restart, target: cache, duration: 1s}",
        "variants.0={name: larger, set: {store.capacity: 9000}}"
      })
  void refusesAChangedScenarioThatDoesNotFit(String assignment) {
    ScenarioDocument changed = ScenarioDocument.load("store-slowdown").withAssignment(assignment);

    assertThatThrownBy(() -> selectForm(changed, 2))
        .isInstanceOf(OversizedScenarioException.class)
        .hasMessageContainingAll("store-slowdown needs", "--scale", "--simulate");
  }

  @Test
  void refusesAVariantThatDoesNotFit() {
    ScenarioDocument document =
        ScenarioDocument.parse("{scale: 0.04, variants: [{name: full, set: {scale: 1}}]}", "test");

    assertThatThrownBy(() -> selectForm(document, 4)).hasMessageStartingWith("test: full needs");
  }

  @Test
  @ExpectedToFail(withExceptions = OversizedScenarioException.class)
  void scenarioWithACpuLimitRunsOnTwoCores() {
    selectForm(ScenarioDocument.load("gateway-cpu"), 2);
  }

  @Test
  void refusesNodeCountsThatExceedTheMemory() {
    ScenarioDocument document = ScenarioDocument.parse("topology: {cache_nodes: 900}", "big.yaml");

    assertThatThrownBy(() -> MachineSizing.requireMemory(document, new Machine(8, 16 * GIBIBYTE)))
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

  private static Optional<ScenarioDocument> selectForm(ScenarioDocument document, int coreCount) {
    return MachineSizing.selectSmallForm(document, new Machine(coreCount, 128 * GIBIBYTE));
  }

  private static ScenarioDocument loadShippedFile(String path) {
    return ScenarioDocument.load("../scenarios/" + path + ".yaml");
  }

  private static double predictPeakUtilization(Scenario scenario) {
    return Prediction.of(scenario, scenario.workload().rateProfile().getMaxRate())
        .storeUtilization();
  }
}
