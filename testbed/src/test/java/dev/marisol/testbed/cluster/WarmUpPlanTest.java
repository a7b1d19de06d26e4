package dev.marisol.testbed.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.load.WarmUpLoad;
import dev.marisol.testbed.phase.WarmUpStep;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WarmUpPlanTest {
  private static final int CORE_COUNT = 8;

  @ParameterizedTest
  @CsvSource({"450000, off, 1", "450000, on, 0", "450000, netflix, 0", "45000, off, 0"})
  void collapsesOnlyALargeChainWithoutControls(int rate, String controls, int expectedCount) {
    List<WarmUpStep> steps = listSteps(rate, controls, 1, new FakeHost(0, 0));

    assertThat(steps)
        .filteredOn(step -> step.load().riders() == WarmUpLoad.Riders.COLLAPSING)
        .hasSize(expectedCount);
    assertThat(steps.get(steps.size() - 1).slowdownFactor()).isOne();
  }

  @ParameterizedTest
  @CsvSource({
    // A host of national-release, the machine of million-requests, and a laptop.
    "1650000, on, 6, 8",
    "1650000, off, 6, 11",
    "1000000, off, 14, 12",
    "45000, on, 34, 13"
  })
  void hostThatStaysOverloadedEndsItsStepsInTime(
      int rate, String controls, int processCount, int maxSeconds) {
    for (FakeHost host : List.of(new FakeHost(1, 0), new FakeHost(0, rate / 4.0))) {
      runSteps(listSteps(rate, controls, processCount, host), host);

      assertThat(Duration.ofNanos(host.timeNanos)).isLessThan(Duration.ofSeconds(maxSeconds));
    }
  }

  @Test
  void hostWithMoreProcessesPerCoreRepeatsForLonger() {
    List<Long> durations = new ArrayList<>();
    for (int processCount : List.of(1, 16, 64)) {
      FakeHost host = new FakeHost(1, 0);
      runSteps(listSteps(45_000, "on", processCount, host), host);
      durations.add(host.timeNanos);
    }

    assertThat(durations)
        .containsExactly(
            MILLISECONDS.toNanos(4300), MILLISECONDS.toNanos(8300), MILLISECONDS.toNanos(20_300));
  }

  @Test
  void chainThatCannotCarryTheFullRateRepeatsItForFifteenSeconds() {
    FakeHost host = new FakeHost(0.1, 30_000);

    runSteps(listSteps(45_000, "on", 0, host), host);

    assertThat(host.timeNanos).isEqualTo(MILLISECONDS.toNanos(4300 + 15_000));
  }

  @Test
  void idleHostRepeatsNoStep() {
    FakeHost host = new FakeHost(0.1, 0);

    runSteps(listSteps(45_000, "on", 64, host), host);

    assertThat(host.timeNanos).isEqualTo(MILLISECONDS.toNanos(4300));
  }

  private static List<WarmUpStep> listSteps(
      int rate, String controls, int processCount, FakeHost host) {
    Scenario scenario =
        ScenarioDocument.parse("{workload: {rate: %d}}".formatted(rate), "test").resolve();
    return new WarmUpPlan(scenario, processCount, CORE_COUNT, host)
        .listSteps(ControlSet.parse(controls));
  }

  private static void runSteps(List<WarmUpStep> steps, FakeHost host) {
    for (WarmUpStep step : steps) {
      do {
        host.timeNanos += step.load().durationNanos();
      } while (step.needsRepeat().getAsBoolean());
    }
  }

  /** A host with a constant utilization, whose generators skip arrivals at a constant rate. */
  private static final class FakeHost implements WarmUpPlan.HostMeter {
    private final double utilization;
    private final double skipRate;
    private long timeNanos;

    FakeHost(double utilization, double skipRate) {
      this.utilization = utilization;
      this.skipRate = skipRate;
    }

    @Override
    public long getTimeNanos() {
      return timeNanos;
    }

    @Override
    public long getCpuNanos() {
      return Math.round(utilization * CORE_COUNT * (double) timeNanos);
    }

    @Override
    public long getSkippedCount() {
      return Math.round(skipRate * (double) timeNanos / 1e9);
    }
  }
}
