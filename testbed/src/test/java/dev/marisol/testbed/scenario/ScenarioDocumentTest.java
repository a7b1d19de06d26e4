package dev.marisol.testbed.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.result.Verdict;
import dev.marisol.controls.retry.Backoff;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Inventory;
import dev.marisol.services.settings.Topology;
import dev.marisol.testing.SlowSimulation;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

@SlowSimulation
class ScenarioDocumentTest {
  static Scenario parseScenario(String yaml) {
    return ScenarioDocument.parse(yaml, "test.yaml").resolve();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\n", "# workload: {rate: 5}\n", "---\n"})
  void refusesAFileWithoutKeys(String text, @TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("tonight.yaml"), text);

    assertThatThrownBy(() -> ScenarioDocument.load(file.toString()))
        .hasMessageContaining("tonight.yaml: has no keys");
  }

  @Test
  void defaultsAreTheEveningRelease() {
    Scenario scenario = parseScenario("");

    assertThat(scenario.topology()).isEqualTo(new Topology(4, 8, 16, 5, 3));
    assertThat(scenario.inventory()).isEqualTo(new Inventory(1400, 120, 600));
    assertThat(scenario.workload().rateProfile().getRate(0)).isEqualTo(45_000);
    assertThat(scenario.getTriggerEnd()).isEqualTo(Duration.ofSeconds(10));
    assertThat(scenario.getMeasuredDuration(scenario.getTriggerEnd())).hasSeconds(90);
    assertThat(scenario.getMeasuredDuration(Duration.ofSeconds(25))).hasSeconds(95);
  }

  @Test
  void refusesAFileThatIsNotUtf8(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("latin.yaml");
    Files.writeString(file, "name: café", StandardCharsets.ISO_8859_1);

    assertThatThrownBy(() -> ScenarioDocument.load(file.toString()))
        .hasMessageEndingWith("a scenario must be UTF-8 text");
  }

  @Test
  void scaleMultipliesOnlyTheDocumentedKeys() {
    Scenario scenario = parseScenario("{scale: 0.2, cache: {capacity: 80000}}");
    ChainSettings settings = scenario.toChainSettings(ControlSet.OFF);

    assertThat(scenario.workload().rateProfile().getMaxRate()).isEqualTo(9_000);
    assertThat(scenario.workload().riders()).isEqualTo(400_000);
    assertThat(settings.inventory()).isEqualTo(new Inventory(280, 120, 600));
    assertThat(settings.topology().countNodes()).isEqualTo(43);
    assertThat(settings.storeStage().capacity()).isEqualTo(200);
    assertThat(settings.cacheStage().capacity()).isEqualTo(1_000);
    assertThat(settings.gatewayStage().capacity()).isZero();
    assertThat(settings.bookingStage().maxConcurrency()).isEqualTo(102);
    assertThat(settings.cache().maxEntries()).isEqualTo(20_000);
    assertThat(settings.cache().ttlNanos()).isEqualTo(30_000_000_000L);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          workload: {rat: 1}                   | unknown key workload.rat; did you mean rate?
          Seed: 1                              | unknown key Seed; did you mean seed?
          store: {colour: 1}                   | expected one of capacity, service_time, queue_timeout
          workload: {rate: -5}                 | workload.rate must be a number from 0.001 to 10000000, got "-5"
          workload: {rate: .nan}               | workload.rate must be a number
          workload: {rate: }                   | workload.rate must be a number from 0.001 to 10000000, got no value
          workload: 5                          | workload must be a mapping of keys to values, got "5"
          [1, 2]                               | a scenario must be a mapping
          duration: 90                         | duration must be a duration from 1s to 24h, with a unit
          duration: 999999999999h              | duration must be a duration
          topology: {gateways: 1.5}            | topology.gateways must be an integer
          topology: {replicas: 2}              | topology.replicas must be one of 1, 3, 5
          topology: {store_shards: 900}        | topology.store_shards must keep the total at or below 2000
          inventory: {trains: 9000000}         | inventory.trains times inventory.days
          rider: {cooperative: no}             | rider.cooperative must be true or false
          format_version: 2                    | format_version must be an integer from 1 to 1
          {seed: 1, seed: 2}                   | duplicate key seed
          seed: [1                             | invalid YAML
          faults: &loop [*loop]                | levels of nesting
          name: "a\\nb"                        | name must be one line
          expect: {controls_of: collapsed}     | unknown key expect.controls_of
          expect: {controls_on: fine}          | expect.controls_on must be one of recovered
          control_parameters: {netflix: {x: 1}} | control_parameters: unknown key netflix.x
          workload: {rate_profile: [{at: 0s, rate: 0}]} | must peak above 0
          workload: {rate_profile: [{at: 2s, rate: 1}, {at: 2s, rate: 2}]} | workload.rate_profile.1.at must be later
          faults: [{at: 9s, type: crash}]      | faults.0.type must be one of restart, kill
          faults: [{at: 9s, tpye: kill}]       | unknown key faults.0.tpye; did you mean type?
          faults: [{at: 0s, type: kill, target: cache}] | faults.0.at must be a duration from 1s
          faults: [{at: 9s, type: kill, target: cache-16}] | faults.0.target must have a cache index from 0 to 15, got "cache-16"
          faults: [{at: 9s, type: kill, target: [cache-1, db]}] | faults.0.target.1 must be a tier
          faults: [{at: 9s, type: kill, target: []}] | faults.0.target must not be empty
          faults: [{at: 9s, type: kill, target: store-1-boss}] | role (leader, follower) or replica index
          faults: [{at: 9s, type: flush, target: cache, duration: 1s}] | unknown key faults.0.duration
          faults: [{at: 9s, type: flush, target: store}] | faults.0.target must name cache, booking or gateway nodes
          faults: [{at: 9s, type: pause, target: cache}] | faults.0.duration must be a duration
          faults: [{at: 9s, type: slowdown, target: cache, factor: 2, duration: 1s}] | must be in a tier with a capacity
          faults: [{at: 9s, type: restart, target: cache, disk: old, duration: 1s}] | must name store replicas
          faults: [{at: 9s, type: restart, target: store-1, disk: empty, duration: 1s}] | (3 of 3 in store-1)
          faults: [{at: 9s, type: surge, train: 1400, share: 1, duration: 1s}] | faults.0.train must be an integer from 0 to 1399
          faults: [{at: 9s, type: surge, factor: 1000, duration: 1s}] | faults.0.factor must keep the rate
          random_faults: {count: 1, types: [kill]} | random_faults.types.0 must be one of
          """)
  void refusesBadInputWithItsFileLineKeyAndValue(String yaml, String expectedMessage) {
    assertThatThrownBy(() -> parseScenario("# comment\n" + yaml))
        .isInstanceOf(ScenarioException.class)
        .hasMessageStartingWith("test.yaml:2: ")
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void refusesOverlappingDamageToAMajorityButNotSuccessiveDamage() {
    String faults =
        """
        faults:
          - {at: 10s, type: restart, target: store-0-leader, disk: old, duration: 5s}
          - {at: %s, type: restart, target: store-0-2, disk: empty, duration: 5s}
          - {at: 10s, type: restart, target: store-1, disk: power_loss, duration: 5s}
        """;

    assertThat(parseScenario(faults.formatted("30s")).faults())
        .extracting(Fault::getLabel)
        .containsExactly("restart store-0-leader", "restart store-1", "restart store-0-2");
    assertThatThrownBy(() -> parseScenario(faults.formatted("14s")))
        .hasMessageContaining("test.yaml:3: faults.1.disk must not damage a majority");
  }

  @Test
  void parsesOneFaultForARunningChain() {
    Scenario scenario = parseScenario("");
    Map<String, String> partition =
        Map.of(
            "type",
            "partition",
            "target",
            "store-1-leader",
            "from",
            "[cache-0, booking]",
            "duration",
            "2s");

    assertThat(ScenarioDocument.parseFault(partition, scenario))
        .isEqualTo(
            new Fault.Partition(
                Duration.ZERO,
                Duration.ofSeconds(2),
                List.of(new Target.Role("store-1-leader", 1, true, List.of(31, 32, 33))),
                List.of(
                    Target.parse("cache-0", scenario.topology()),
                    Target.parse("booking", scenario.topology())),
                Fault.Direction.BOTH));
    assertThatThrownBy(
            () ->
                ScenarioDocument.parseFault(
                    Map.of(
                        "type", "restart", "target", "store-1", "disk", "empty", "duration", "1s"),
                    scenario))
        .hasMessageContaining("must not damage a majority");
  }

  @Test
  void assignmentsReachIntoListsAndAppendToThem() {
    Scenario scenario =
        ScenarioDocument.load("cache-restart")
            .withAssignment("faults.0.duration=1.5s")
            .withAssignment("faults.1={at: 5s, type: flush, target: cache-0}")
            .withAssignment("booking.retries=0")
            .withAssignment("expect.controls_off=null")
            .resolve();

    assertThat(scenario.faults())
        .extracting(Fault::duration)
        .containsExactly(Duration.ZERO, Duration.ofMillis(1500));
    assertThat(scenario.booking().calls())
        .isEqualTo(new Scenario.Calls(Duration.ofMillis(250), 0, Backoff.NONE));
    assertThat(scenario.expectations())
        .isEqualTo(Map.of("on", new Expectation(Verdict.RECOVERED, RunDescription.Limits.NONE)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          seed                 | --set must be KEY=VALUE
          faults.2.at=1s       | --set: faults must be followed by an index from 0 to 1, got "2"
          faults.duration=1s   | --set: faults must be followed by an index
          cache.tll=1s         | --set: unknown key cache.tll; did you mean ttl?
          seed.x=1             | --set: seed must be an integer
          """)
  void refusesBadAssignments(String assignment, String expectedMessage) {
    assertThatThrownBy(() -> ScenarioDocument.load("surge").withAssignment(assignment).resolve())
        .isInstanceOf(ScenarioException.class)
        .hasMessageStartingWith(expectedMessage);
  }

  @Test
  void rateProfileIsLinearAndRefusesAnIneffectiveRate() {
    ScenarioDocument document =
        ScenarioDocument.parse(
            "workload: {rate_factor: 2, rate_profile: [{at: 10s, rate: 100}, {at: 20s, rate: 300}, {at: 30s, rate: 0}]}",
            "test.yaml");
    RateProfile profile = document.resolve().workload().rateProfile();

    assertThat(List.of(0, 15, 20, 25, 99))
        .map(seconds -> profile.getRate(Duration.ofSeconds(seconds).toNanos()))
        .containsExactly(200.0, 400.0, 600.0, 300.0, 0.0);
    assertThatThrownBy(() -> document.withAssignment("workload.rate=5").resolve())
        .hasMessageContaining("workload.rate has no effect with a rate profile");
  }

  @Test
  void csvProfileIsRelativeToTheFileAndInlined(@TempDir Path directory) throws IOException {
    Files.writeString(directory.resolve("traffic.csv"), "Time,rate\n18:00:00,100\n19:00:00,700\n");
    Path file =
        Files.writeString(
            directory.resolve("tonight.yaml"),
            "workload: {rate_csv: {file: traffic.csv, speedup: 30}}");
    Scenario scenario = ScenarioDocument.load(file.toString()).resolve();
    Files.delete(directory.resolve("traffic.csv"));

    assertThat(scenario.name()).isEqualTo("tonight");
    assertThat(scenario.duration()).hasSeconds(120);
    assertThat(scenario.workload().rateProfile().getRate(60_000_000_000L)).isEqualTo(400);
    assertThat(parseScenario(scenario.yaml())).isEqualTo(scenario);
    assertThatThrownBy(() -> ScenarioDocument.load(file.toString()).resolve())
        .hasMessageContaining("workload.rate_csv.file must be a readable CSV file");
  }

  @Test
  void loadsAndReplaysADayAtOneRowPerSecond(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("day.csv"),
            IntStream.range(0, 86_400)
                .mapToObj(second -> second + "," + (10_000 + second % 500))
                .collect(Collectors.joining("\n", "seconds,rps\n", "\n")));
    ScenarioDocument document =
        ScenarioDocument.parse("workload: {rate_csv: {speedup: 7}}", "test")
            .withAssignment("workload.rate_csv.file=" + file);

    assertThat(document.describeRateCsv().orElseThrow())
        .endsWith("86,400 rows, span 86,399 s, peak 10,499 requests/s at 499 s.");
    assertThat(parseScenario(document.resolve().yaml()).workload().rateProfile().points())
        .hasSize(86_400);
  }

  @ParameterizedTest
  @ValueSource(ints = {2_000_000, 30_000_000})
  void refusesAHugeScalarBeforeParsingIt(int length) {
    assertThatThrownBy(() -> parseScenario("description: " + "x".repeat(length)))
        .hasMessageContaining("a scenario must have at most 8388608 characters");
  }

  @Test
  void readsAFileSavedAsUtf16(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(directory.resolve("a.yaml"), "name: Málaga\r\n", StandardCharsets.UTF_16);

    assertThat(ScenarioDocument.load(file.toString()).resolve().name()).isEqualTo("Málaga");
  }

  @Test
  void suggestsAShippedName() {
    assertThatThrownBy(() -> ScenarioDocument.load("cache-restrat"))
        .hasMessage("cache-restrat: no such file or shipped scenario; did you mean cache-restart?");
  }

  static List<String> listShippedNames() {
    return ShippedScenarios.listNames();
  }

  @ParameterizedTest
  @MethodSource("listShippedNames")
  void effectiveYamlLoadsToAnEqualScenario(String name) {
    Scenario scenario = ScenarioDocument.load(name).withAssignment("scale=0.5").resolve();

    assertThat(scenario.name()).isEqualTo(name);
    assertThat(parseScenario(scenario.yaml())).isEqualTo(scenario);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"null", "off", "010", "a: #b", "<b>'é'</b> 🚆", "~", "2027-01-08", " x ", "1:30"})
  void effectiveYamlKeepsANameThatLooksLikeYaml(String name) {
    Scenario scenario = parseScenario("name: \"" + name + '"');

    assertThat(parseScenario(scenario.yaml()).name()).isEqualTo(name);
  }
}
