package dev.marisol.testbed.sweep;

import dev.marisol.checker.RunChecker;
import dev.marisol.checker.result.Figure;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.verdict.CpuMarginCheck;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.run.ChainRunner;
import dev.marisol.testbed.run.OutputDirectory;
import dev.marisol.testbed.run.ProgressListener;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.simulation.EarlyStop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.apache.commons.io.file.PathUtils;

/**
 * Classifies a point by running it. The run's files stay in {@code outputDirectory} only if it is
 * invalid, or a safety promise is violated or unknown.
 *
 * @param stopsEarly whether to use {@link EarlyStop}, which only a simulated runner supports
 * @param countFactor the lost requests, bookings or journeys of the full chain for each of a run,
 *     which is above 1 if the runs are at a reduced scale
 */
public record RunClassifier(
    ChainRunner runner, Path outputDirectory, boolean stopsEarly, double countFactor)
    implements PointClassifier {
  public RunClassifier(ChainRunner runner, Path outputDirectory, boolean stopsEarly) {
    this(runner, outputDirectory, stopsEarly, 1);
  }

  @Override
  public Classification classifyPoint(Scenario scenario, ControlSet controls, boolean mayStopEarly)
      throws IOException, InterruptedException {
    Path directory = OutputDirectory.createUnique(outputDirectory, "point");
    Path runDirectory = Files.createDirectory(directory.resolve(controls.name()));
    OutputDirectory.writeScenario(directory, scenario);
    EarlyStop earlyStop = new EarlyStop(scenario);
    runner.run(
        scenario,
        controls,
        runDirectory,
        stopsEarly && mayStopEarly && EarlyStop.isApplicable(scenario, controls)
            ? earlyStop
            : ProgressListener.SILENT);
    Optional<Region> earlyRegion =
        earlyStop
            .getFinding()
            .map(
                finding ->
                    finding == EarlyStop.Finding.COLLAPSED ? Region.VULNERABLE : Region.OVERLOADED);
    Classification outcome =
        earlyRegion.isPresent()
            ? new Classification(
                earlyRegion.get(), true, false, false, Double.NaN, null, null, false)
            : classifyResult(RunChecker.checkRun(List.of(runDirectory)));
    if (outcome.region() != Region.INVALID
        && !outcome.violatedSafety()
        && !outcome.unknownSafety()) {
      PathUtils.deleteDirectory(directory);
    }
    return outcome;
  }

  private static Region classifyInvalidRun(RunResult result) {
    List<String> reasons = result.invalidReasons();
    if (reasons.stream().allMatch(reason -> reason.startsWith(CpuMarginCheck.DEPENDS_ON_COSTS))) {
      return Region.MARGINAL;
    }
    return result.periods().preTrigger().get(Figure.GOODPUT) < EarlyStop.HEALTHY_GOODPUT
            && reasons.size() == 1
        ? Region.OVERLOADED
        : Region.INVALID;
  }

  private Classification classifyResult(RunResult result) {
    Region region =
        switch (result.verdict()) {
          case RECOVERED -> Region.STABLE;
          case COLLAPSED, DEGRADED -> Region.VULNERABLE;
          case INVALID -> classifyInvalidRun(result);
        };
    double maxP99LatencyMs = result.getMaxP99LatencyMs();
    return new Classification(
        region,
        false,
        result.violatesSafety(),
        result.hasUnknownSafety(),
        LossLimits.getLossRatio(result),
        result.loss().slowLostRequests(),
        Double.isNaN(maxP99LatencyMs) ? null : maxP99LatencyMs,
        region == Region.STABLE && LossLimits.isWithinLimits(result, countFactor));
  }
}
