package dev.marisol.testbed.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.RunChecker;
import dev.marisol.checker.events.FaultType;
import dev.marisol.checker.result.Explanation;
import dev.marisol.checker.result.OverloadCause;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.result.Verdict;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.run.ProgressListener;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testbed.simulation.SimulatedRunner;
import dev.marisol.testing.SlowSimulation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Tests explanations by removing the causes that they name, or the others, and running again. */
@SlowSimulation
class ExplanationCounterfactualTest {
  private static final int FIRST_SEED = Integer.getInteger("explanation.firstSeed", 1);
  private static final int COLLAPSE_COUNT = Integer.getInteger("explanation.collapses", 3);

  private static final int WINDOW_SECONDS = 20;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "huang-spike-retries, RETRIES", "huang-slowdown-retries, RETRIES",
    "huang-spike-cache, LOST_FILLS", "huang-slowdown-cache, LOST_FILLS"
  })
  void namesTheOneLoopOfPublishedFailure(String name, OverloadCause expected) throws Exception {
    ScenarioDocument document =
        assign(ScenarioDocument.load(name), "scale=0.4", "duration=1s", "faults.0.at=5s");
    assertThat(simulate(document, "off").explanation().overload().causes())
        .containsExactly(expected);
    assertThat(simulate(removeCause(document, expected), "off").verdict())
        .isEqualTo(Verdict.RECOVERED);
  }

  @Test
  void namesAbandonedWorkWhenOnlyBacklogRemains() throws Exception {
    ScenarioDocument document =
        assign(
            ScenarioDocument.load("huang-spike-retries"),
            "scale=0.2",
            "duration=1s",
            "recovery_window=5s",
            "faults.0.factor=5",
            "booking.retries=0",
            "booking.max_concurrency=1000000",
            "store.queue_timeout=10m");
    assertThat(simulate(document, "off").explanation().overload().causes())
        .containsExactly(OverloadCause.ABANDONED_WORK);
    assertThat(simulate(removeCause(document, OverloadCause.ABANDONED_WORK), "off").verdict())
        .isEqualTo(Verdict.RECOVERED);
  }

  @ParameterizedTest
  @CsvSource({"0.01, false", "0.15, true"})
  void reportsExcessLoadAfterRampOnlyIfItOverloadsAFilledCache(
      double bookingShare, boolean expected) throws Exception {
    ScenarioDocument document =
        assign(
            ScenarioDocument.load("steady"),
            "scale=0.04",
            "topology.store_shards=1",
            "duration=1s",
            "recovery_window=5s",
            "workload.booking_share=" + bookingShare,
            "workload.rate_profile=[{at: 10s, rate: 2000}, {at: 11s, rate: 40000}]");
    assertThat(
            simulate(document, "off")
                .explanation()
                .overload()
                .causes()
                .contains(OverloadCause.EXCESS_LOAD))
        .isEqualTo(expected);
  }

  @Test
  void saysWhereControlledRunLostRequests() throws Exception {
    ScenarioDocument document =
        assign(
            ScenarioDocument.load("bookings-overload"),
            "scale=0.2",
            "duration=1s",
            "recovery_window=2s",
            "faults.0.at=5s",
            "faults.0.target=store-3");
    assertThat(String.join("\n", simulate(document, "on").explanation().formatLines()))
        .contains(
            "5.0 s: Trigger: slowdown store-3",
            "100% of the failed first attempts were for keys of store-3",
            "store-3 was saturated",
            "times slower");
  }

  @ParameterizedTest
  @CsvSource({"off, 20.0 s: End of the action: throttle to 0.05.", "on, arrived during the action"})
  void namesThrottleAndItsEnd(String controls, String expected) throws Exception {
    ScenarioDocument document =
        assign(
            ScenarioDocument.load("steady"),
            "scale=0.04",
            "topology={gateways: 1, booking_nodes: 1, cache_nodes: 2, store_shards: 1}",
            "duration=1s",
            "recovery_window=3s",
            "actions=[{at: 12s, type: throttle, admit: 0.05, duration: 8s}]");
    assertThat(String.join("\n", simulate(document, controls).explanation().formatLines()))
        .contains("12.0 s: Action: throttle to 0.05, for 8.0 s.", expected);
  }

  /** A call holds its slot for 20 ms, so the pool passes 500 calls/s with CPU to spare. */
  @Test
  void namesRetriesThatExhaustAPool() throws Exception {
    String yaml =
        """
        duration: 1s
        recovery_window: 15s
        topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
        inventory: {trains: 10, days: 10}
        workload: {rate: 150, booking_share: 0}
        booking: {max_concurrency: 10}
        cache: {ttl: 1ms}
        store: {capacity: 10000, service_time: 20ms}
        faults: [{at: 5s, type: pause, target: booking, duration: 3s}]
        """;
    ScenarioDocument document = ScenarioDocument.parse(yaml, "pool");
    Explanation explanation = simulate(document, "off").explanation();

    assertThat(String.join("\n", explanation.formatLines())).contains("in the pool of booking-0");
    assertThat(explanation.overload().causes()).contains(OverloadCause.RETRIES);
    assertThat(simulate(removeCause(document, OverloadCause.RETRIES), "off").verdict())
        .isEqualTo(Verdict.RECOVERED);
  }

  @Test
  void recoversFromSearchedCollapsesWithoutNamedCausesOrWithNamedControls() throws Exception {
    assertThat(listInsufficientExplanations(FIRST_SEED, COLLAPSE_COUNT)).isEmpty();
  }

  @Test
  void recoversFromSlowRefillWithoutNamedCauses() throws Exception {
    assertThat(listInsufficientExplanations(1_000_011, 1)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "No cause describes reads that stay stale without a saturated resource",
      withExceptions = AssertionError.class)
  void namesACauseOfReadsThatStayStale() throws Exception {
    assertThat(listInsufficientExplanations(3_000_011, 1)).isEmpty();
  }

  private List<String> listInsufficientExplanations(int firstSeed, int expectedCollapseCount)
      throws Exception {
    Scenario chain =
        assign(
                ScenarioDocument.load("steady"),
                "scale=0.06",
                "topology.store_shards=1",
                "recovery_window=" + WINDOW_SECONDS + "s")
            .resolve();
    IncidentGenerator generator =
        new IncidentGenerator(
            chain,
            EnumSet.of(
                Variation.TIMEOUTS, Variation.SKEWS, Variation.CAPACITIES, Variation.SERVICE_TIMES),
            EnumSet.of(
                FaultType.RESTART,
                FaultType.FLUSH,
                FaultType.PAUSE,
                FaultType.PARTITION,
                FaultType.SLOWDOWN,
                FaultType.SURGE),
            EnumSet.of(FaultPattern.INDEPENDENT));
    List<String> failures = new ArrayList<>();
    int collapseCount = 0;
    for (long seed = firstSeed;
        collapseCount < expectedCollapseCount && seed < firstSeed + 20L * expectedCollapseCount;
        seed++) {
      ScenarioDocument document = generator.createDocument(generator.drawIncident(seed));
      RunResult result = simulate(document, "off");
      if (result.verdict() != Verdict.COLLAPSED) {
        continue;
      }
      collapseCount++;
      Explanation.Overload overload = result.explanation().overload();
      String context = "seed " + seed + ": " + result.explanation().formatLines();
      if (overload == null || overload.causes().isEmpty()) {
        failures.add("no cause, " + context);
        continue;
      }
      if (simulate(document, "off-with-" + String.join("+", overload.controls())).verdict()
          != Verdict.RECOVERED) {
        failures.add("with the controls, " + context);
      }
      for (OverloadCause cause : overload.causes()) {
        document = removeCause(document, cause);
      }
      if (overload.causes().contains(OverloadCause.SLOW_REFILL)) {
        // The refill is no loop, and ends by itself. The explanation has to say when.
        long windowSeconds = Math.max(WINDOW_SECONDS, Math.round(2 * overload.refillSeconds()));
        document = assign(document, "recovery_window=" + windowSeconds + "s");
      }
      RunResult counterfactual = simulate(document, "off");
      if (counterfactual.verdict() != Verdict.RECOVERED) {
        failures.add(
            "without the causes, "
                + context
                + ", then "
                + counterfactual.explanation().formatLines()
                + counterfactual.invalidReasons());
      }
    }
    if (collapseCount != expectedCollapseCount) {
      throw new IllegalStateException(
          "expected %d collapses from seed %d, found %d"
              .formatted(expectedCollapseCount, firstSeed, collapseCount));
    }
    return failures;
  }

  /** No fill is lost if the store serves only queries whose caller still waits. */
  private static ScenarioDocument removeCause(ScenarioDocument document, OverloadCause cause) {
    Scenario scenario = document.resolve();
    return switch (cause) {
      case RETRIES -> assign(document, "rider.retries=0", "gateway.retries=0", "booking.retries=0");
      case LOST_FILLS -> limitQueue(document, "store", scenario.booking().calls());
      case ABANDONED_WORK -> {
        ScenarioDocument limited = limitQueue(document, "store", scenario.booking().calls());
        limited = limitQueue(limited, "cache", scenario.booking().calls());
        limited = limitQueue(limited, "booking", scenario.gateway().calls());
        yield limitQueue(limited, "gateway", scenario.rider().calls());
      }
      case REFUSALS -> assign(document, "gateway.cpu=null", "booking.cpu=null", "store.cpu=null");
      case RECONNECTIONS -> assign(document, "rider.protocol=h2c");
      case SLOW_REFILL -> document;
      case EXCESS_LOAD -> assign(document, "workload.rate_factor=0.7");
    };
  }

  private static ScenarioDocument limitQueue(
      ScenarioDocument document, String tier, Scenario.Calls calls) {
    return assign(document, tier + ".queue_timeout=" + calls.timeout().toMillis() / 2 + "ms");
  }

  private static ScenarioDocument assign(ScenarioDocument document, String... assignments) {
    ScenarioDocument changed = document;
    for (String assignment : assignments) {
      changed = changed.withAssignment(assignment);
    }
    return changed;
  }

  private RunResult simulate(ScenarioDocument document, String controls)
      throws IOException, InterruptedException {
    new SimulatedRunner()
        .run(document.resolve(), ControlSet.parse(controls), directory, ProgressListener.SILENT);
    return RunChecker.checkRun(List.of(directory));
  }
}
