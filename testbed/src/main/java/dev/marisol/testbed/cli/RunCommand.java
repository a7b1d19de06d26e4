package dev.marisol.testbed.cli;

import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.cluster.ProcessRunner;
import dev.marisol.testbed.hosts.HostList;
import dev.marisol.testbed.report.ConcurrentChecks;
import dev.marisol.testbed.report.ResultCommands;
import dev.marisol.testbed.run.ChainRunner;
import dev.marisol.testbed.run.JobPool;
import dev.marisol.testbed.run.LockedDirectory;
import dev.marisol.testbed.run.OutputDirectory;
import dev.marisol.testbed.run.PlannedRun;
import dev.marisol.testbed.run.ProgressListener;
import dev.marisol.testbed.scenario.Fault;
import dev.marisol.testbed.scenario.Machine;
import dev.marisol.testbed.scenario.MachineSizing;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testbed.scenario.ServiceSpec;
import dev.marisol.testbed.scenario.Variant;
import dev.marisol.testbed.service.RunProxy;
import dev.marisol.testbed.simulation.CpuCosts;
import dev.marisol.testbed.simulation.CpuMarginRunner;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code marisol run}: the main job. */
@Command(
    name = "run",
    description =
        "Runs a scenario once per control set or variant, each on a fresh chain, and checks it.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  marisol run",
      "  marisol run store-slowdown --controls on,on-without-deferred-expiry,netflix",
      "  marisol run tonight.yaml --simulate --set workload.rate=52000 --seed 3"
    })
final class RunCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ScenarioOptions scenarioOptions = new ScenarioOptions();

  @Option(
      names = "--controls",
      paramLabel = "LIST",
      split = ",",
      hideParamSyntax = true,
      description = ControlLists.SYNTAX + " Default: off,on.")
  private List<ControlSet> controlSets = ControlSet.parseAll("off", "on");

  @Option(names = "--simulate", description = "Runs in one process on a virtual clock.")
  private boolean simulated;

  @Mixin private JobsOption jobsOption = new JobsOption();
  @Mixin private OutputOption output = new OutputOption();

  @Mixin private ServiceOptions serviceOptions = new ServiceOptions();

  @ArgGroup(exclusive = false, heading = "%nSeveral machines:%n")
  private @Nullable HostOptions hostOptions;

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    var unused = jobsOption.getJobCount();
    ScenarioDocument loaded = scenarioOptions.loadDocument();
    ScenarioDocument document =
        hostOptions != null
            ? HostOptions.addSpares(loaded)
            : simulated ? loaded : scenarioOptions.getOverrides().sizeForMachine(loaded, out);
    document.describeRateCsv().ifPresent(out::println);
    List<PlannedRun> runs = planRuns(document);
    CpuCosts cpuCosts =
        simulated ? CpuCostsSetting.readCosts(spec.commandLine()) : CpuCosts.SHIPPED;
    Scenario scenario = Variant.resolveWithVariants(document);
    try (LockedDirectory directory =
            LockedDirectory.acquire(output.createDirectory(scenario.name()));
        ConcurrentChecks checks = new ConcurrentChecks()) {
      Path path = directory.getPath();
      if (hostOptions != null) {
        printSetup(scenario, path, out);
        HostList hosts = hostOptions.createHostList(spec.commandLine(), scenario.topology());
        int status =
            new SharedRuns(hosts, runs, directory, out, spec.commandLine().getErr())
                .executeRuns(scenario, scenarioOptions.listInputFiles());
        printUnusedExpectations(runs, out);
        return status;
      }
      directory.archiveRuns(
          runs.stream().map(PlannedRun::directoryName).toList(), scenarioOptions.listInputFiles());
      OutputDirectory.writeScenario(path, scenario);
      printSetup(scenario, path, out);
      List<Path> runDirectories = executeRuns(runs, cpuCosts, checks, path, out);
      out.println();

      int status =
          simulated
              ? ResultCommands.publishRuns(runDirectories, path, out)
              : checks.publishRuns(runDirectories, path, out);
      printUnusedExpectations(runs, out);
      return status;
    }
  }

  private static void printUnusedExpectations(List<PlannedRun> runs, PrintWriter out) {
    Set<String> keys = new TreeSet<>();
    runs.forEach(run -> keys.addAll(run.scenario().expectations().keySet()));
    for (PlannedRun run : runs) {
      run.scenario().findExpectationKey(run.controls()).ifPresent(keys::remove);
    }
    keys.forEach(
        key ->
            out.printf(
                "Warning: expect.controls_%s was not checked, since no run has those controls.%n",
                key));
  }

  /** Refuses any run that cannot be made, before the first one starts. */
  private List<PlannedRun> planRuns(ScenarioDocument document) {
    if (!document.hasService()) {
      ControlLists.validateSets(spec.commandLine(), controlSets, document.resolve(), simulated);
    }
    ControlLists.requireEffect(spec.commandLine(), Variant.readVariants(document));
    List<PlannedRun> runs =
        PlannedRun.planRuns(document, serviceOptions.selectControls(document, controlSets));
    for (PlannedRun run : runs) {
      serviceOptions.checkScenario(run.scenario(), isFirstHost(run.scenario()));
      if (run.scenario().service() != null) {
        RunProxy.checkRun(run.scenario(), run.controls());
      }
      ControlLists.validateSets(
          spec.commandLine(), List.of(run.controls()), run.scenario(), simulated);
      checkHosts(run.scenario());
    }
    return runs;
  }

  private void printSetup(Scenario scenario, Path directory, PrintWriter out) {
    ServiceSpec service = scenario.service();
    out.printf(
        "%s: %,.0f requests/s on %s, scale %s, seed %d. Output: %s%n",
        scenario.name(),
        scenario.workload().rateProfile().getMaxRate(),
        service != null
            ? StringUtils.join(service.urls(), ", ")
            : scenario.topology().countNodes()
                + (simulated ? " simulated nodes" : " node processes"),
        scenario.scale(),
        scenario.seed(),
        directory);
    if (!simulated && hostOptions == null && service == null) {
      MachineSizing.describeShortage(scenario, Machine.detectLocal()).ifPresent(out::println);
    }
  }

  private List<Path> executeRuns(
      List<PlannedRun> runs,
      CpuCosts cpuCosts,
      ConcurrentChecks checks,
      Path directory,
      PrintWriter out)
      throws IOException, InterruptedException {
    if (runs.stream().allMatch(run -> run.scenario().service() != null)) {
      return new RunSeries(new ProcessRunner(), directory, out, spec.commandLine().getErr())
          .executeRuns(runs);
    }
    if (!simulated) {
      return ConcurrentRuns.forProcesses(runs, jobsOption.getJobCount())
          .executeRuns(runs, directory, out, checks::startCheck);
    }
    ChainRunner runner = new CpuMarginRunner(cpuCosts, /* testsExpectedFailure= */ true);
    return runs.get(0).notes().variant() != null
        ? simulateVariants(runner, runs, directory, out)
        : new ConcurrentRuns(runner, jobsOption.getJobCount())
            .executeRuns(runs, directory, out, finished -> {});
  }

  private List<Path> simulateVariants(
      ChainRunner runner, List<PlannedRun> runs, Path directory, PrintWriter out)
      throws IOException, InterruptedException {
    int jobCount = Math.min(runs.size(), jobsOption.getJobCount());
    out.printf("%nSimulating %d variants, %d at a time%n", runs.size(), jobCount);
    try (JobPool jobs = new JobPool(jobCount)) {
      List<CompletableFuture<Path>> runDirectories = new ArrayList<>();
      for (PlannedRun run : runs) {
        runDirectories.add(
            jobs.submitJob(() -> run.execute(runner, directory, ProgressListener.SILENT))
                .whenComplete(
                    (path, failure) -> out.println("  " + run.getTitle() + ": finished")));
      }
      return jobs.awaitResult(JobPool.collectAll(runDirectories));
    }
  }

  private boolean isFirstHost(Scenario scenario) {
    if (hostOptions == null || simulated) {
      return true;
    }
    HostList hosts = hostOptions.createHostList(spec.commandLine(), scenario.topology());
    return hosts.getRank(hosts.localIndex()) == 0;
  }

  private void checkHosts(Scenario scenario) {
    if (hostOptions == null) {
      Fault.External.checkHosts(scenario.faults(), simulated ? 0 : 1);
      return;
    }
    if (simulated) {
      throw new ParameterException(spec.commandLine(), "--hosts cannot be used with --simulate");
    }

    HostList hosts = hostOptions.createHostList(spec.commandLine(), scenario.topology());
    Fault.External.checkHosts(scenario.faults(), hosts.names().size());
  }
}
