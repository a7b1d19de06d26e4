package dev.marisol.testbed.search;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.RunChecker;
import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.EventLog;
import dev.marisol.checker.result.RunResult;
import dev.marisol.services.settings.Control;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.HostNoise;
import dev.marisol.testbed.load.CachePreload;
import dev.marisol.testbed.phase.ChainModels;
import dev.marisol.testbed.run.ProgressListener;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testbed.simulation.CpuCosts;
import dev.marisol.testbed.simulation.SimulatedRunner;
import dev.marisol.testbed.simulation.Work;
import dev.marisol.testing.Seeds;
import dev.marisol.testing.SlowSimulation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Run more incidents with {@code -Dmarisol.firstSeed=1000 -Dmarisol.seedCount=500}. */
@SlowSimulation
class LeastLossTest {
  /** With deadlines alone the chain is nearest to the queue that the bound computes. */
  private static final List<String> CONTROL_SETS =
      List.of(
          "on",
          "off",
          "industry",
          "on-without-edge-cache",
          "off-with-deadlines+deferred-expiry+retry-budget");

  private static final String CHAIN =
      """
      topology: {gateways: 2, booking_nodes: 2, cache_nodes: 2, store_shards: 1}
      inventory: {trains: 60}
      workload: {rate: 1000}
      store: {capacity: 400}
      duration: 1s
      recovery_window: 1s
      """;

  @TempDir private Path directory;

  /** Few incidents have a bound above zero. The default seeds are the first that do. */
  static LongStream streamSeeds() {
    return Seeds.findFirstSeed().isEmpty()
        ? LongStream.of(2, 21, 66, 84, 99, 144)
        : Seeds.streamSeeds(100);
  }

  @ParameterizedTest
  @MethodSource("streamSeeds")
  void noControlSetLosesLess(long seed) throws Exception {
    IncidentGenerator generator =
        new IncidentGenerator(
            ScenarioDocument.parse("{scale: 0.03, recovery_window: 1s}", "chain").resolve(),
            EnumSet.complementOf(EnumSet.of(Variation.SCALING)),
            IncidentGenerator.FAULT_TYPES,
            EnumSet.allOf(FaultPattern.class));
    Incident incident = generator.drawIncident(seed);
    List<RunResult.MinLoss> bounds = new ArrayList<>();
    List<RunResult.MinLoss> edgeCacheBounds = new ArrayList<>();

    for (String controls : CONTROL_SETS) {
      RunResult result = simulate(generator.createDocument(incident), controls);
      RunResult.MinLoss bound = requireNonNull(result.minLoss());
      assertThat(result.loss().lostRequests())
          .as("%s with %s", controls, incident)
          .isGreaterThanOrEqualTo(bound.lostRequests());
      assertThat(result.loss().lostBookings())
          .as("%s with %s", controls, incident)
          .isGreaterThanOrEqualTo(bound.lostBookings());
      (ControlSet.parse(controls).has(Control.EDGE_CACHE) ? edgeCacheBounds : bounds).add(bound);
    }

    // Which replica a role names depends on the controls.
    if (!incident.formatFaults().toString().matches(".*-(leader|follower).*")) {
      assertThat(bounds).as("%s", incident).containsOnly(bounds.get(0));
      assertThat(edgeCacheBounds).as("%s", incident).containsOnly(edgeCacheBounds.get(0));
      assertThat(edgeCacheBounds.get(0).lostRequests())
          .isLessThanOrEqualTo(bounds.get(0).lostRequests());
      assertThat(edgeCacheBounds.get(0).lostBookings()).isEqualTo(bounds.get(0).lostBookings());
    }
  }

  /** The expected losses are the rate times the seconds in which no request can be answered. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {type: pause, target: booking, duration: 3s}             |                          | 2000 | 20
          {type: pause, target: booking-0, duration: 3s}           |                          | 0    | 0
          {type: pause, target: gateway-0, duration: 3s}           | rider.cooperative=false  | 1000 | 10
          {type: restart, target: gateway, duration: 3s}           |                          | 3000 | 30
          {type: restart, target: gateway, duration: 3s}           | rider.cooperative=false  | 4000 | 40
          {type: error, target: booking, duration: 3s}             |                          | 2000 | 20
          {type: delay, target: gateway, latency: 600ms, duration: 3s} |                      | 2000 | 20
          {type: delay, target: gateway, latency: 400ms, duration: 3s} |                      | 0    | 0
          {type: partition, target: gateway, direction: inbound, duration: 3s} |              | 2000 | 20
          {type: pause, target: [store-0-1, store-0-2], duration: 6s} |                       | 3020 | 50
          {type: pause, target: store-0-1, duration: 6s} | faults.1={at: 2s, type: restart, target: store-0-2, duration: 1ms} | 3020 | 50
          {type: partition, target: store, from: booking, duration: 6s} |                     | 50   | 50
          {type: slow_disk, target: store, latency: 1500ms, duration: 6s} |                   | 50   | 50
          {type: slowdown, target: booking, factor: 4, duration: 4s} | booking.capacity=2000  | 880  | 0
          {type: slowdown, target: store, factor: 8, duration: 8s} | workload.booking_share=0.2 | 950 | 950
          """)
  void boundIsNearTheComputedLoss(String fault, String setting, long requests, long bookings)
      throws Exception {
    ScenarioDocument document =
        ScenarioDocument.parse(CHAIN + "faults: [{at: 2s, " + fault.substring(1) + "]", "chain");
    if (setting != null) {
      document = document.withValue(setting.split("=", 2)[0], setting.split("=", 2)[1], "test");
    }

    RunResult result = simulate(document, "on-without-edge-cache");
    RunResult cached = simulate(document, "on");

    RunResult.MinLoss bound = requireNonNull(result.minLoss());
    assertNear(bound.lostRequests(), requests, result.loss().lostRequests());
    assertNear(bound.lostBookings(), bookings, result.loss().lostBookings());
    RunResult.MinLoss cachedBound = requireNonNull(cached.minLoss());
    assertThat(cachedBound.lostRequests()).isLessThanOrEqualTo(cached.loss().lostRequests());
    assertNear(cachedBound.lostBookings(), bookings, cached.loss().lostBookings());
  }

  /**
   * Two gateways can hold a fifth of the 24,000 equally popular keys, and 96% of the other reads
   * come over a timeout after the last one of their key. So 768 reads a second need a booking node.
   * The allowance for n such reads is 4 * sqrt(2n). The first two faults leave 2 s without a path:
   * 1,536 - 222. The third lets 1,000 of the 5,376 reads of 7 s be served: 4,376 - 415, less 75 for
   * short service times. Without a gateway, no read is answered.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {type: pause, target: booking, duration: 3s}                | 1314
          {type: partition, target: booking, from: gateway, duration: 3s} | 1314
          {type: slowdown, target: booking, factor: 16, duration: 8s} | 3886
          {type: pause, target: gateway, duration: 3s}                | 2000
          """)
  void boundWithEdgeCachesCountsTheReadsOfKeysThatTheyCannotHold(String fault, long requests)
      throws Exception {
    String chain =
        """
        topology: {gateways: 2, booking_nodes: 2, cache_nodes: 2, store_shards: 1}
        inventory: {trains: 200}
        workload: {rate: 1000, booking_share: 0, train_skew: 0, day_skew: 0}
        booking: {capacity: 2000}
        cache: {ttl: 1h, max_staleness: 10s}
        duration: 1s
        recovery_window: 1s
        faults: [{at: 2s, %s]
        """;

    RunResult result =
        simulate(ScenarioDocument.parse(chain.formatted(fault.substring(1)), "chain"), "on");

    assertNear(
        requireNonNull(result.minLoss()).lostRequests(), requests, result.loss().lostRequests());
  }

  /** The other two exclude a killed replica, so the one that restarts does not wait for it. */
  @Test
  void restartBesideAKilledReplicaEndsTheOutage() throws Exception {
    String faults =
        """
        faults:
          - {at: 2s, type: kill, target: store-0-1}
          - {at: 3s, type: restart, target: store-0-2, duration: 5s}
          - {at: 12s, type: surge, factor: 1.1, duration: 2s}
        """;
    RunResult result = simulate(ScenarioDocument.parse(CHAIN + faults, "chain"), "on");

    assertThat(requireNonNull(result.minLoss()).lostRequests())
        .isBetween(2000L, result.loss().lostRequests());
  }

  /**
   * The store serves 200 keys a second, of 20 equally popular ones for each train. An edge cache
   * that is not emptied can hold only a tenth of them.
   */
  @ParameterizedTest
  @CsvSource({
    "'[cache, booking, gateway]', 100, true",
    "cache, 100, false",
    "'[cache, booking]', 500, true"
  })
  void countsARefillOnlyIfNoNodeCanHaveKeptEntries(
      String targets, int trainCount, boolean expectsLoss) throws Exception {
    ScenarioDocument document =
        ScenarioDocument.parse(
            """
            duration: 1s
            recovery_window: 1s
            topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
            inventory: {trains: %d, days: 20}
            workload: {rate: 1000, booking_share: 0, train_skew: 0, day_skew: 0}
            store: {capacity: 200}
            faults: [{at: 5s, type: flush, target: %s}]
            """
                .formatted(trainCount, targets),
            "chain");

    for (String controls : CONTROL_SETS) {
      RunResult result = simulate(document, controls);
      long bound = requireNonNull(result.minLoss()).lostRequests();

      assertThat(bound > 0).as(controls).isEqualTo(expectsLoss);
      assertThat(bound).as(controls).isLessThanOrEqualTo(result.loss().lostRequests());
    }
  }

  @Test
  void cpuLimitBoundsTheAnswersOfASimulation() throws Exception {
    double answerNanos =
        Stream.of(Work.RIDER_REQUEST, Work.RIDER_ANSWER, Work.CALL, Work.CALL, Work.HTTP1_REQUEST)
            .mapToDouble(work -> CpuCosts.SHIPPED.getNanos(work, false))
            .sum();
    // Each gateway can answer 100 requests/s, and both together 800 of the first 3 s of arrivals.
    String fault =
        "{at: 2s, type: cpu_limit, target: gateway, cpu: %s, duration: 4s}"
            .formatted(100 * answerNanos / 1e9);

    RunResult result =
        simulate(
            ScenarioDocument.parse(
                CHAIN + "rider: {protocol: http1}\nfaults: [" + fault + "]", "chain"),
            "on");

    assertNear(requireNonNull(result.minLoss()).lostRequests(), 2200, result.loss().lostRequests());
  }

  /**
   * The record is of a simulation, with the model that a run on real processes records. At 10 µs of
   * CPU per request, the gateways could answer 800 of 4,000.
   */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void cpuLimitBoundsTheAnswersOfRealProcesses() throws Exception {
    String fault = "{at: 2s, type: cpu_limit, target: gateway, cpu: 0.001, duration: 4s}";
    Scenario scenario =
        ScenarioDocument.parse(CHAIN + "faults: [" + fault + "]", "chain").resolve();
    new SimulatedRunner().run(scenario, ControlSet.ON, directory, ProgressListener.SILENT);
    EventLog log = EventLog.findLogs(directory).get(0);
    List<Event> events = new ArrayList<>();
    log.readEvents(events::add);
    events.replaceAll(
        event ->
            event instanceof Event.ChainDescribed
                ? new Event.ChainDescribed(
                    event.timeNanos(),
                    ChainModels.describeProcesses(
                        scenario, ControlSet.ON, new CachePreload(scenario, ControlSet.ON)))
                : event);
    HostNoise.replaceEvents(directory, log, events);

    RunResult result = RunChecker.checkRun(List.of(directory));

    assertThat(requireNonNull(result.minLoss()).lostRequests()).isPositive();
  }

  private static void assertNear(long bound, long expected, long actualLoss) {
    double tolerance = 4 * Math.sqrt((double) expected) + 0.05 * expected;
    assertThat((double) bound).isBetween(expected - tolerance, expected + tolerance);
    assertThat(bound).isLessThanOrEqualTo(actualLoss);
  }

  private RunResult simulate(ScenarioDocument document, String controls) throws Exception {
    Path runDirectory = Files.createTempDirectory(directory, "run");
    new SimulatedRunner()
        .run(document.resolve(), ControlSet.parse(controls), runDirectory, ProgressListener.SILENT);
    RunResult result = RunChecker.checkRun(List.of(runDirectory));
    PathUtils.deleteDirectory(runDirectory);
    return result;
  }
}
