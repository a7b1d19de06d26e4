package dev.marisol.testbed.calibration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.checker.events.EventLog;
import dev.marisol.checker.events.Interval;
import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.samples.ClusterSamples;
import dev.marisol.node.process.JvmCommand;
import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import dev.marisol.testbed.cluster.ProcessRunner;
import dev.marisol.testbed.cluster.ThrottlingProbe;
import dev.marisol.testbed.run.PlannedRun;
import dev.marisol.testbed.run.ProgressListener;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testbed.simulation.SimulatedRunner;
import dev.marisol.testbed.simulation.SimulationHooks;
import dev.marisol.testbed.simulation.Work;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.commons.io.IOUtils;

/**
 * Runs a workload twice: on real processes for the CPU that each tier uses, and simulated for the
 * work that it does.
 */
public final class Calibration {
  /** It leaves the first seconds of a workload to the compilers. */
  private static final Interval WINDOW = new Interval(SECONDS.toNanos(5), SECONDS.toNanos(14));

  /** The workload whose real processes are stopped and continued at a fixed rate. */
  private static final String THROTTLED_WORKLOAD = "throttled";

  private Calibration() {}

  public static List<PlannedRun> listWorkloads() throws IOException {
    String yaml =
        IOUtils.toString(requireNonNull(Calibration.class.getResource("workloads.yaml")), UTF_8);
    return PlannedRun.planRuns(ScenarioDocument.parse(yaml, "calibration"), List.of());
  }

  /** Returns one observation for each tier. The runs' files go below {@code directory}. */
  public static List<Observation> observeWorkload(PlannedRun workload, Path directory)
      throws IOException, InterruptedException {
    String name = requireNonNull(workload.notes().variant());
    boolean isThrottled = name.equals(THROTTLED_WORKLOAD);
    Path realRuns = Files.createDirectories(directory.resolve("real"));
    ClusterSamples samples;
    try (ThrottlingProbe probe = new ThrottlingProbe(realRuns.resolve(workload.directoryName()))) {
      ProgressListener listener = isThrottled ? probe : ProgressListener.SILENT;
      samples = readSamples(workload.execute(new ProcessRunner(), realRuns, listener));
    }
    Scenario scenario = workload.scenario();
    WorkCounter counter = new WorkCounter(scenario.topology());
    workload.execute(
        new SimulatedRunner(counter),
        Files.createDirectories(directory.resolve("simulated")),
        ProgressListener.SILENT);
    List<Observation> observations = new ArrayList<>();
    for (Tier tier : Tier.values()) {
      Map<Work, Double> rates = counter.getRates(tier);
      if (isThrottled) {
        double stopRate = ThrottlingProbe.STOPS_PER_SECOND * scenario.topology().countNodes(tier);
        rates.put(Work.THROTTLING, stopRate);
      }
      boolean isOptimized =
          JvmCommand.usesOptimizingCompiler(
              scenario.toChainSettings(workload.controls()),
              tier,
              scenario.workload().rateProfile().getMaxRate(),
              scenario.workload().bookingShare());
      double cores = measureCores(samples, tier);
      if (!(cores > 0)) {
        throw new IOException("workload '" + name + "' recorded no CPU time of " + tier.getName());
      }
      observations.add(new Observation(name, tier, isOptimized, rates, cores));
    }
    return observations;
  }

  /** Takes the median of the window's thirds, since a compiler or the host can disturb one. */
  private static double measureCores(ClusterSamples samples, Tier tier) {
    long thirdNanos = (WINDOW.endNanos() - WINDOW.startNanos()) / 3;
    return LongStream.range(0, 3)
        .map(index -> WINDOW.startNanos() + index * thirdNanos)
        .mapToObj(startNanos -> new Interval(startNanos, startNanos + thirdNanos))
        .mapToDouble(third -> samples.getCores(RunDescription.Tier.valueOf(tier.name()), third))
        .sorted()
        .toArray()[1];
  }

  private static ClusterSamples readSamples(Path runDirectory) throws IOException {
    EventLog log = EventLog.findLogs(runDirectory).get(0);
    ClusterSamples samples = new ClusterSamples(log.run());
    log.readEvents(samples::addEvent);
    return samples;
  }

  @SuppressWarnings("EnumOrdinal") // The ordinals index arrays that never leave this class.
  private static final class WorkCounter implements SimulationHooks {
    private final Topology topology;
    private final long[][] countsByTier = new long[Tier.values().length][Work.values().length];
    private boolean isCounting;

    WorkCounter(Topology topology) {
      this.topology = topology;
    }

    @Override
    public void onMeasuredPeriodStart(SimulatedWorld world) {
      world.getLoop().schedule(WINDOW.startNanos(), () -> isCounting = true);
      world.getLoop().schedule(WINDOW.endNanos(), () -> isCounting = false);
    }

    @Override
    public void onWork(int node, Work work, int unitCount) {
      if (isCounting) {
        countsByTier[topology.getTier(node).ordinal()][work.ordinal()] += unitCount;
      }
    }

    Map<Work, Double> getRates(Tier tier) {
      Map<Work, Double> rates = new EnumMap<>(Work.class);
      for (Work work : Work.values()) {
        rates.put(work, countsByTier[tier.ordinal()][work.ordinal()] / WINDOW.getLengthSeconds());
      }
      return rates;
    }
  }
}
