package dev.marisol.testbed.sweep;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.run.JobPool;
import dev.marisol.testbed.scenario.RateProfile;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testbed.scenario.ScenarioException;
import dev.marisol.testbed.sweep.VulnerabilityMap.Confirmation;
import dev.marisol.testbed.sweep.VulnerabilityMap.Panel;
import dev.marisol.testing.SlowSimulation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Tests the search against a formula whose boundaries are known exactly. */
@SlowSimulation
class SweepTest {
  private static final ScenarioDocument DOCUMENT =
      ScenarioDocument.load("cache-restart").withAssignment("name='<i>${method}</i>'");

  @TempDir Path outputDirectory;

  /**
   * Overloaded above 11 times the store's capacity. With controls off, vulnerable if rate times
   * trigger seconds exceeds 100,000 (80,000 for seed 2) and the final rate is above 3,000. Loses
   * 19% above 30,000 requests/s.
   */
  private static PointClassifier.Classification classifyByFormula(
      Scenario scenario, ControlSet controls, boolean mayStopEarly) {
    RateProfile profile = scenario.workload().rateProfile();
    double rate = profile.getRate(0) / scenario.scale();
    double backlog = rate * (double) scenario.faults().get(0).duration().toMillis() / 1000;
    boolean collapses =
        controls.equals(ControlSet.OFF)
            && backlog > (scenario.seed() == 2 ? 80_000 : 100_000)
            && profile.getRate(Long.MAX_VALUE) > 3_000;
    Region region =
        rate > 11 * scenario.store().capacity() / scenario.scale()
            ? Region.OVERLOADED
            : collapses ? Region.VULNERABLE : Region.STABLE;
    return createOutcome(region, mayStopEarly, rate > 30_000 ? 0.19 : 0);
  }

  private static PointClassifier.Classification createOutcome(
      Region region, boolean mayStopEarly, double lossRatio) {
    boolean stopsEarly = mayStopEarly && region != Region.STABLE;
    return new PointClassifier.Classification(
        region,
        stopsEarly,
        false,
        false,
        stopsEarly ? Double.NaN : lossRatio,
        stopsEarly ? null : Math.round(10_000 * lossRatio),
        stopsEarly ? null : 240.0,
        region == Region.STABLE && lossRatio == 0);
  }

  private static SweepPlan createPlan(Axis x) {
    return new SweepPlan(
        DOCUMENT,
        x,
        SweepPlan.createDefaultY(DOCUMENT),
        2,
        ControlSet.parseAll("off", "on"),
        List.of(1L, 2L));
  }

  private VulnerabilityMap computeMap(SweepPlan plan, PointClassifier classifier, int threadCount)
      throws IOException, InterruptedException {
    try (JobPool jobs = new JobPool(threadCount)) {
      return new Sweep(plan, classifier, jobs, new CellFiles(outputDirectory), counts -> {})
          .computeMap();
    }
  }

  private static void assertBrackets(Boundary boundary, double expected) {
    assertThat(boundary.stable()).isBetween(0.95 * expected, expected);
    assertThat(boundary.unstable()).isBetween(expected, 1.05 * expected);
  }

  @Test
  void locatesEachBoundaryOfTheWorstSeed() throws Exception {
    SweepPlan plan = createPlan(SweepPlan.createDefaultX(DOCUMENT));
    VulnerabilityMap map = computeMap(plan, SweepTest::classifyByFormula, 4);
    Panel off = map.panels().get(0);
    Panel on = map.panels().get(1);

    assertBrackets(off.safeLoad(), 80_000 / 5.0);
    assertBrackets(off.smallestTrigger(), 80_000 / 45_000.0);
    assertBrackets(off.hiddenCapacity(), 3_000);
    assertBrackets(on.safeLoad(), 55_000);
    assertBrackets(on.lowLossLoad(), 30_000);
    assertThat(new MapPage(map).renderPage())
        .contains("and loses under 0.1% at 29,", ">19.0% lost, 1,900 slowly, p99 240 ms<");
    assertThat(on.smallestTrigger()).isEqualTo(new Boundary(10.0, null, false));
    assertThat(on.hiddenCapacity()).isNull();
    assertThat(off.rows()).extracting(VulnerabilityMap.Row::y).containsExactly(0.1, 5.0, 10.0);
    assertThat(computeMap(plan, SweepTest::classifyByFormula, 1)).isEqualTo(map);
  }

  @Test
  void safeLoadIsTheUpperEdgeIfOnlyTheLowestLoadsAreInvalid() throws Exception {
    PointClassifier classifier =
        (scenario, controls, mayStopEarly) ->
            createOutcome(
                scenario.workload().rateProfile().getRate(0) < 2000
                    ? Region.INVALID
                    : Region.STABLE,
                false,
                0);

    Panel panel =
        computeMap(createPlan(SweepPlan.createDefaultX(DOCUMENT)), classifier, 2).panels().get(0);

    assertThat(List.of(panel.safeLoad(), panel.lowLossLoad()))
        .allSatisfy(
            boundary -> {
              assertThat(boundary.stable()).isEqualTo(90_000);
              assertThat(boundary.stableFrom()).isBetween(2000.0, 2100.0);
            });
  }

  @Test
  void movesBoundaryIfCompleteRunsContradictEarlyStop() throws Exception {
    PointClassifier pessimistic =
        (scenario, controls, mayStopEarly) ->
            createOutcome(
                scenario.workload().rateProfile().getRate(0) > (mayStopEarly ? 20_000 : 25_000)
                    ? Region.VULNERABLE
                    : Region.STABLE,
                mayStopEarly,
                0);
    VulnerabilityMap map =
        computeMap(createPlan(SweepPlan.createDefaultX(DOCUMENT)), pessimistic, 2);

    assertBrackets(map.panels().get(0).safeLoad(), 25_000);
    assertThat(map.runCounts().stoppedEarly()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {700, 5_000, 15_000, 21_000, 26_000, 31_000, 35_000})
  void findsAVulnerableRangeBetweenTwoStableSamples(int firstVulnerableRate) throws Exception {
    assertFindsVulnerableRange(firstVulnerableRate, 1.05);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void findsAVulnerableRangeThatIsNarrowerThanTheResolution() throws Exception {
    assertFindsVulnerableRange(31_000, 1.001);
  }

  private void assertFindsVulnerableRange(int firstVulnerableRate, double widthRatio)
      throws Exception {
    PointClassifier classifier =
        (scenario, controls, mayStopEarly) -> {
          double rate = scenario.workload().rateProfile().getRate(0);
          boolean collapses =
              rate > 40_000
                  || (rate > firstVulnerableRate && rate < widthRatio * firstVulnerableRate);
          return createOutcome(collapses ? Region.VULNERABLE : Region.STABLE, mayStopEarly, 0);
        };
    SweepPlan plan =
        new SweepPlan(
            DOCUMENT,
            SweepPlan.createDefaultX(DOCUMENT),
            SweepPlan.createDefaultY(DOCUMENT),
            0,
            List.of(ControlSet.OFF),
            List.of(1L));

    assertBrackets(computeMap(plan, classifier, 2).panels().get(0).safeLoad(), firstVulnerableRate);
  }

  /** Each seed fails above 40,000 requests/s, and {@code failingSeed} also in one range below. */
  @ParameterizedTest
  @CsvSource({"1, 35500, false", "2, 35500, false", "3, 35500, false", "2, 9000, true"})
  void findsARangeInWhichOnlyOneSeedFails(long failingSeed, int firstRate, boolean runsAllSeeds)
      throws Exception {
    assertFindsRangeOfOneSeed(failingSeed, firstRate, runsAllSeeds);
  }

  @Test
  @ExpectedToFail(
      value = "Far from a boundary, each point runs one seed",
      withExceptions = AssertionError.class)
  void findsADistantRangeOfAnyOneSeedByDefault() throws Exception {
    for (long seed = 1; seed <= 3; seed++) {
      assertFindsRangeOfOneSeed(seed, 9000, false);
    }
  }

  private void assertFindsRangeOfOneSeed(long failingSeed, int firstRate, boolean runsAllSeeds)
      throws Exception {
    PointClassifier classifier =
        (scenario, controls, mayStopEarly) -> {
          double rate = scenario.workload().rateProfile().getRate(0);
          boolean collapses =
              rate > 40_000
                  || (scenario.seed() == failingSeed
                      && rate > firstRate
                      && rate < 1.05 * firstRate);
          return createOutcome(collapses ? Region.VULNERABLE : Region.STABLE, mayStopEarly, 0);
        };
    SweepPlan plan =
        new SweepPlan(
            DOCUMENT,
            SweepPlan.createDefaultX(DOCUMENT),
            SweepPlan.createDefaultY(DOCUMENT),
            0,
            List.of(ControlSet.OFF),
            List.of(1L, 2L, 3L));

    try (JobPool jobs = new JobPool(2)) {
      Sweep sweep = new Sweep(plan, classifier, jobs, new CellFiles(outputDirectory), counts -> {});
      sweep.setRunsAllSeeds(runsAllSeeds);
      assertBrackets(sweep.computeMap().panels().get(0).safeLoad(), firstRate);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "workload.rate=450.0..90000, 450, 90000, 145",
    "booking.retries=0..30, 0, 30, 31",
    "booking.max_concurrency=1..4096, 1, 4096, 185",
    "faults.0.duration=0s..10s, 0, 10, 130"
  })
  void stepsAreWithinTheResolution(String text, double low, double high, int maxCount) {
    Axis axis = Axis.parse(text);

    List<Double> steps = axis.listSteps(low, high, 0);

    assertThat(steps).startsWith(low).endsWith(high).isSorted().doesNotHaveDuplicates();
    assertThat(steps).hasSizeLessThanOrEqualTo(maxCount);
    for (int index = 1; index < steps.size(); index++) {
      assertThat(steps.get(index) - steps.get(index - 1))
          .isLessThanOrEqualTo(Math.max(0.0401 * steps.get(index), high > 10 ? 1 : 0.0101));
    }
  }

  /** The chain fails at the low end of both axes, and is stable only in a range above it. */
  @ParameterizedTest
  @CsvSource({
    "MARGINAL, 60000, 8000",
    "VULNERABLE, 60000, 8000",
    "OVERLOADED, 60000, 8000",
    "VULNERABLE, 90000, 10000"
  })
  void statesNoStableValueAboveAFailure(Region failure, int maxRate, int maxMillis)
      throws Exception {
    PointClassifier classifier =
        (scenario, controls, mayStopEarly) -> {
          double rate = scenario.workload().rateProfile().getRate(0);
          long millis = scenario.faults().get(0).duration().toMillis();
          boolean isStable =
              rate > 20_000 && rate <= maxRate && millis > 2_000 && millis <= maxMillis;
          return createOutcome(isStable ? Region.STABLE : failure, mayStopEarly, 0);
        };

    VulnerabilityMap map =
        computeMap(createPlan(SweepPlan.createDefaultX(DOCUMENT)), classifier, 2);

    Panel panel = map.panels().get(0);
    assertThat(panel.safeLoad()).isEqualTo(new Boundary(null, 450.0, false));
    assertThat(panel.lowLossLoad()).isEqualTo(panel.safeLoad());
    assertThat(panel.smallestTrigger()).isEqualTo(new Boundary(null, 0.1, false));
    assertThat(panel.rows().get(1).samples().get(0).stoppedEarly()).isFalse();
    assertThat(new MapSummary(map).describeHeadline())
        .contains("does not recover even at 450 requests/s");
  }

  @Test
  void statesNoFailureForAnInvalidPoint() throws Exception {
    PointClassifier classifier =
        (scenario, controls, mayStopEarly) ->
            createOutcome(
                scenario.workload().rateProfile().getRate(0) < 2 ? Region.INVALID : Region.STABLE,
                false,
                0);

    VulnerabilityMap map = computeMap(createPlan(Axis.parse("workload.rate=1..3")), classifier, 2);

    assertThat(new MapSummary(map).describeHeadline())
        .contains("recovers from 2 requests/s to 3, with no such result below")
        .doesNotContain("but not at");
  }

  @Test
  void keepsShapeOfProfileWhenLoadIsLowered() {
    ScenarioDocument document =
        DOCUMENT
            .withAssignment(
                "workload.rate_profile=[{at: 10s, rate: 100}, {at: 20s, rate: 900}, {at: 140s, rate: 300}]")
            .withAssignment("trigger={at: 15s, duration: 15s}");
    SweepPlan plan =
        new SweepPlan(
            document,
            SweepPlan.createDefaultX(document),
            SweepPlan.createDefaultY(document),
            0,
            List.of(ControlSet.OFF),
            List.of(1L));

    RateProfile profile = plan.createLoadReduction(0.5, 1).resolve().workload().rateProfile();

    assertThat(
            Stream.of(10, 20, 30, 40, 140)
                .map(second -> Math.round(profile.getRate(second * 1_000_000_000L))))
        .containsExactly(100L, 900L, 850L, 400L, 150L);
  }

  @ParameterizedTest
  @ValueSource(ints = {2_000, 90_000})
  void keepsTheEventLoopsOfTheScenarioAtEveryRate(int rate) {
    ScenarioDocument document =
        DOCUMENT.withAssignment("rider.protocol=http1").withAssignment("workload.rate=24000");
    SweepPlan plan =
        new SweepPlan(
            document,
            SweepPlan.createDefaultX(document),
            SweepPlan.createDefaultY(document),
            0,
            List.of(ControlSet.OFF),
            List.of(1L));

    assertThat(plan.createPoint(rate, 5, 1).resolve().gateway().eventLoopCount())
        .isEqualTo(document.resolve().gateway().eventLoopCount());
  }

  @Test
  void drawsCloseDotsOnSeparateLines() throws Exception {
    VulnerabilityMap map =
        computeMap(createPlan(SweepPlan.createDefaultX(DOCUMENT)), SweepTest::classifyByFormula, 2);
    Pattern dot = Pattern.compile("left:([0-9.]+)%;--line:([0-9]+)");
    List<String> rows = new MapPage(map).renderPage().lines().filter(dot.asPredicate()).toList();

    assertThat(rows).hasSize(6);
    for (String row : rows) {
      Map<String, Double> lastPercentsByLine = new HashMap<>();
      for (MatchResult match : dot.matcher(row).results().toList()) {
        double percent = Double.parseDouble(match.group(1));
        assertThat(percent - lastPercentsByLine.getOrDefault(match.group(2), -100.0))
            .isGreaterThan(2.95);
        lastPercentsByLine.put(match.group(2), percent);
      }
    }
  }

  @Test
  void searchesAnAxisWhoseUpperEndIsTheSafeOne() throws Exception {
    VulnerabilityMap map =
        computeMap(
            createPlan(Axis.parse("store.capacity=1000..9000")), SweepTest::classifyByFormula, 2);
    Boundary boundary = map.panels().get(1).safeLoad();

    assertThat(boundary.stable()).isBetween(45_000 / 11.0, 4_300.0);
    assertThat(boundary.unstable()).isBetween(3_900.0, 45_000 / 11.0);
    assertThat(map.panels().get(0).safeLoad()).isEqualTo(new Boundary(null, 1_000.0, false));
  }

  @Test
  void confirmsBothSidesOfTheBoundaryAndWritesEscapedFiles(@TempDir Path directory)
      throws Exception {
    SweepPlan plan = createPlan(SweepPlan.createDefaultX(DOCUMENT));
    VulnerabilityMap map = computeMap(plan, SweepTest::classifyByFormula, 2);
    PointClassifier alwaysStable =
        (scenario, controls, mayStopEarly) -> createOutcome(Region.STABLE, false, 0);
    MapConfirmer confirmer =
        new MapConfirmer(plan, SweepTest::classifyByFormula, plan, alwaysStable);
    List<MapConfirmer.Point> points = MapConfirmer.listBoundaryPoints(map);
    Confirmation outside = confirmer.confirmPoint(points.get(3));
    MapFiles.writeFiles(map.withConfirmations(List.of(outside)), directory);
    JsonNode json = new ObjectMapper().readTree(directory.resolve("sweep.json").toFile());

    assertThat(points.get(2).x()).isBetween(49_500.0, 55_000.0);
    assertThat(points.get(3).x()).isBetween(55_000.0, 60_500.0);
    assertThat(json.get("format_version").asInt()).isEqualTo(2);
    assertThat(json.at("/panels/1/rows/0/samples/0").toString())
        .contains("\"slow_lost_requests\":0", "\"max_p99_latency_ms\":240");
    assertThat(json.at("/confirmations/0/simulated").asText()).isEqualTo("overloaded");
    assertThat(json.at("/confirmations/0/real").asText()).isEqualTo("stable");
    assertThat(directory.resolve("sweep.html"))
        .content()
        .contains("&lt;i&gt;${method}&lt;/i&gt;", "overloaded in the simulation, stable on real");
  }

  @Test
  void scenarioFileOfEachCellGivesItsRegion() throws Exception {
    SweepPlan plan = createPlan(Axis.parse("workload.rate=16000..20000")).withReducedScale();
    VulnerabilityMap map = computeMap(plan, SweepTest::classifyByFormula, 2);

    assertThat(new MapSummary(map).describeMethod()).contains("scale=0.2", "cache.ttl=");
    assertThat(map.panels().get(0).rows().get(1).samples())
        .anyMatch(cell -> cell.regionsBySeed().equals(List.of(Region.STABLE, Region.VULNERABLE)))
        .allSatisfy(
            cell -> {
              Path file = outputDirectory.resolve(cell.scenario());
              Scenario scenario = ScenarioDocument.load(file.toString()).resolve();
              assertThat(scenario.cache()).isEqualTo(plan.document().resolve().cache());
              assertThat(classifyByFormula(scenario, plan.controls().get(0), false).region())
                  .isEqualTo(cell.findWorstRegion());
              assertThat(cell.command()).endsWith(cell.scenario() + " --simulate --controls off");
            });
  }

  @Test
  void namesBothEndsAndDrawsNoRingForAKeyThatTheScenarioLacks() throws Exception {
    VulnerabilityMap map =
        computeMap(
            createPlan(Axis.parse("booking.capacity=20000..40000")),
            SweepTest::classifyByFormula,
            2);

    assertThat(new MapPage(map).renderPage())
        .contains(
            "off the chain recovers at no point from booking.capacity=20000 to 40,000",
            "on the chain recovers over the whole range from booking.capacity=20000 to 40,000")
        .doesNotContain("class=\"own\"");
  }

  @Test
  void confirmsTheSeedThatDecidesTheMap() throws Exception {
    SweepPlan plan = createPlan(SweepPlan.createDefaultX(DOCUMENT));
    MapConfirmer confirmer =
        new MapConfirmer(plan, SweepTest::classifyByFormula, plan, SweepTest::classifyByFormula);

    Confirmation confirmation = confirmer.confirmPoint(new MapConfirmer.Point("off", 18_000, 5));

    assertThat(confirmation.simulated()).isEqualTo(Region.VULNERABLE);
    assertThat(confirmation.real()).isEqualTo(Region.VULNERABLE);
  }

  @ParameterizedTest
  @CsvSource({
    "15000, STABLE, STABLE, false",
    "15000, VULNERABLE, VULNERABLE, true",
    "15000, MARGINAL, VULNERABLE, true",
    "18000, VULNERABLE, VULNERABLE, false",
    "18000, VULNERABLE, STABLE, true"
  })
  void realFailureBelowTheSafeLoadRefutesTheMap(
      double rate, Region simulated, Region real, boolean expected) throws Exception {
    VulnerabilityMap map =
        computeMap(
            createPlan(Axis.parse("workload.rate=14000..18000")), SweepTest::classifyByFormula, 2);

    assertThat(map.isRefutedBy(new Confirmation("off", rate, 5, 1, simulated, real, false)))
        .isEqualTo(expected);
  }

  @Test
  void failsWithTheErrorOfARun() {
    PointClassifier failing =
        (scenario, controls, mayStopEarly) -> {
          throw new IOException("disk full");
        };

    assertThatThrownBy(() -> computeMap(createPlan(Axis.parse("booking.retries=0..3")), failing, 2))
        .isInstanceOf(IOException.class)
        .hasMessage("disk full");
  }

  @ParameterizedTest
  @CsvSource({
    "gateway.cpu=0.3, workload.rate=30000..90000",
    "seed=1, gateway.cpu=0.1..2.0",
    "booking.max_concurrency=2, workload.rate=30000..90000",
    "seed=1, booking.max_concurrency=1..64",
    "workload.train_skew=3, workload.rate=30000..90000",
    "inventory.trains=7, workload.rate=30000..90000",
    "seed=1, workload.train_skew=0.1..1.2",
    "seed=1, inventory.trains=7..1400",
    "seed=1, store.capacity=1000..9000",
    "store.poll_cost=3, workload.rate=30000..90000",
    "seed=1, store.poll_cost=0..3",
    "seed=1, cache.max_entries=500..100000"
  })
  void keepsTheScaleIfAReductionWouldChangeAPoint(String assignment, String axis) {
    SweepPlan plan =
        new SweepPlan(
            DOCUMENT.withAssignment(assignment),
            Axis.parse(axis),
            SweepPlan.createDefaultY(DOCUMENT),
            0,
            List.of(ControlSet.ON),
            List.of(1L));

    assertThat(plan.withReducedScale().document().resolve().scale()).isEqualTo(1);
  }

  @Test
  void reducedScaleKeepsTopologyAndShardCapacity() {
    Scenario reduced =
        createPlan(SweepPlan.createDefaultX(DOCUMENT)).withReducedScale().document().resolve();

    assertThat(reduced.topology()).isEqualTo(DOCUMENT.resolve().topology());
    assertThat(reduced.store().capacity()).isEqualTo(5 * 200);
    assertThat(reduced.requestWeight()).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "workload.rate",
        "workload.rate=5..1",
        "workload.rate=1..2s",
        "workload.rate=-1..2",
        "workload.rat=1..2",
        "seed=1..5",
        "booking.retries=0..99",
        "faults.0.duration=1s..2s",
        "cache.ttl=1..2"
      })
  void refusesABadAxisBeforeAnyRun(String axis) {
    assertThatThrownBy(() -> createPlan(Axis.parse(axis))).isInstanceOf(ScenarioException.class);
  }

  @Test
  void ticksAreRoundValuesInsideTheRange() {
    assertThat(Axis.parse("workload.rate=450..90000").listTicks(6))
        .containsExactly(20_000.0, 40_000.0, 60_000.0, 80_000.0);
    assertThat(Axis.parse("booking.retries=0..3").listTicks(11))
        .containsExactly(0.0, 1.0, 2.0, 3.0);
    assertThat(Axis.parse("booking.timeout=50ms..300ms").listTicks(4))
        .containsExactly(0.1, 0.2, 0.3);
  }
}
