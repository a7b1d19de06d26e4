package dev.marisol.testbed.simulation;

import dev.marisol.checker.RunChecker;
import dev.marisol.checker.events.Event;
import dev.marisol.checker.result.Verdict;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.run.ChainRunner;
import dev.marisol.testbed.run.ProgressListener;
import dev.marisol.testbed.run.RunProgress;
import dev.marisol.testbed.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;

/**
 * Simulates a run, and tests whether an error in the CPU costs would change a verdict that passes.
 * If a node came near its CPU, it repeats the run with other costs and records that verdict in the
 * event log. The checker makes the run invalid if the two differ. See journal/cpu-margin.md.
 *
 * @param testsExpectedFailure whether {@code collapsed} or {@code degraded} passes if the scenario
 *     expects it, and so has to hold with lower costs
 */
public record CpuMarginRunner(CpuCosts costs, boolean testsExpectedFailure) implements ChainRunner {
  private static final double COST_ERROR = 0.25;

  /** With 25% higher costs, a node below this utilization still has an eighth of its CPU left. */
  private static final double MIN_REPEATED_UTILIZATION = 0.7;

  /** A run whose goodput is below this in each of its last seconds has not recovered. */
  private static final double COLLAPSED_GOODPUT = 0.5;

  /** These seconds all lie after the recovery window. */
  private static final int MIN_COLLAPSED_SECONDS = 8;

  @Override
  public void run(
      Scenario scenario, ControlSet controls, Path runDirectory, ProgressListener listener)
      throws IOException, InterruptedException {
    CollapseDetector detector = new CollapseDetector(listener);
    new SimulatedRunner(SimulationHooks.chargeCosts(costs))
        .run(
            scenario,
            controls,
            runDirectory,
            detector,
            cpuPeak -> {
              List<Event> events = new ArrayList<>();
              String nodeName = scenario.topology().getNodeName(cpuPeak.nodeIndex());
              for (double factor :
                  listFactors(scenario, controls, cpuPeak, detector.isCollapsed())) {
                listener.onPhase(
                    String.format(
                        Locale.ROOT,
                        "%s came near its CPU; repeating with %s times the CPU costs",
                        nodeName,
                        factor));
                Verdict verdict = repeatRun(scenario, controls, factor, runDirectory);
                events.add(new Event.CpuCostsVaried(0, factor, verdict, nodeName));
              }
              return events;
            });
  }

  /** Returns the factors of the costs that could turn a pass of this run into a failure. */
  private List<Double> listFactors(
      Scenario scenario, ControlSet controls, CpuPeak cpuPeak, boolean isCollapsed) {
    List<Double> factors = new ArrayList<>();
    if (cpuPeak.utilization() < MIN_REPEATED_UTILIZATION) {
      return factors;
    }
    Verdict expected = findExpectedVerdict(scenario, controls);
    if (!isCollapsed || expected == Verdict.DEGRADED) {
      factors.add(1 + COST_ERROR);
    }
    if (expected == Verdict.COLLAPSED || expected == Verdict.DEGRADED) {
      factors.add(1 - COST_ERROR);
    }
    return factors;
  }

  private @Nullable Verdict findExpectedVerdict(Scenario scenario, ControlSet controls) {
    return testsExpectedFailure ? scenario.findExpectation(controls).verdict() : null;
  }

  private Verdict repeatRun(Scenario scenario, ControlSet controls, double costFactor, Path parent)
      throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory(parent, "repeat");
    ProgressListener listener =
        costFactor < 1
                && findExpectedVerdict(scenario, controls) == Verdict.COLLAPSED
                && EarlyStop.isApplicable(scenario, controls)
            ? new StoreCollapseStop(scenario)
            : ProgressListener.SILENT;
    try {
      new SimulatedRunner(SimulationHooks.chargeCosts(costs.multiplyCosts(costFactor)))
          .run(scenario, controls, directory, listener);
      return listener.isStopRequested()
          ? Verdict.COLLAPSED
          : RunChecker.checkRun(List.of(directory)).verdict();
    } finally {
      PathUtils.deleteDirectory(directory);
    }
  }

  /** Passes the progress of a run on, and finds whether the run ends in an evident collapse. */
  private static final class CollapseDetector implements ProgressListener {
    private final ProgressListener listener;
    private int collapsedSeconds;

    CollapseDetector(ProgressListener listener) {
      this.listener = listener;
    }

    boolean isCollapsed() {
      return collapsedSeconds >= MIN_COLLAPSED_SECONDS;
    }

    @Override
    public void onPhase(String description) {
      listener.onPhase(description);
    }

    @Override
    public void onProgress(RunProgress progress) {
      collapsedSeconds = progress.goodput() < COLLAPSED_GOODPUT ? collapsedSeconds + 1 : 0;
      listener.onProgress(progress);
    }

    @Override
    public boolean isStopRequested() {
      return listener.isStopRequested();
    }
  }
}
