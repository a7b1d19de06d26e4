package dev.marisol.testbed.cli;

import dev.marisol.testbed.run.ExitStatus;
import dev.marisol.testbed.scenario.Durations;
import dev.marisol.testbed.scenario.MachineSizing;
import dev.marisol.testbed.scenario.OfferedLoad;
import dev.marisol.testbed.scenario.OversizedScenarioException;
import dev.marisol.testbed.scenario.Population;
import dev.marisol.testbed.scenario.Prediction;
import dev.marisol.testbed.scenario.ResourceEstimate;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testbed.scenario.ServiceSpec;
import dev.marisol.testbed.scenario.Trigger;
import dev.marisol.testbed.scenario.Variant;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.apache.commons.lang3.StringUtils;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code marisol validate}. */
@Command(
    name = "validate",
    description = "Checks a scenario and predicts its hit ratio, store utilization and memory.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  marisol validate tonight.yaml",
      "  marisol validate surge --set workload.rate=52000",
      "  marisol validate random-faults --seed 7 --print"
    })
final class ValidateCommand implements Callable<Integer> {
  /** Above this, random queueing alone tends to reach the timeouts. */
  private static final double MAX_STABLE_UTILIZATION = 0.9;

  @Spec private CommandSpec spec;
  @Mixin private ScenarioOptions scenarioOptions = new ScenarioOptions();

  @Option(names = "--print", description = "Prints the scenario.yaml that a run here would use.")
  private boolean printsYaml;

  @Override
  public Integer call() {
    PrintWriter out = spec.commandLine().getOut();
    ScenarioDocument document = scenarioOptions.loadDocument();
    document.describeRateCsv().ifPresent((printsYaml ? spec.commandLine().getErr() : out)::println);
    Variant.readVariants(document).forEach(variant -> variant.document().resolve());
    if (printsYaml) {
      out.print(
          Variant.resolveWithVariants(sizeForMachine(document, spec.commandLine().getErr()))
              .yaml());
      return ExitStatus.EXPECTED;
    }
    // This reports the size that a run would have here, or refuses the scenario as a run would.
    sizeForMachine(document, out);
    Scenario scenario = document.resolve();
    ServiceSpec service = scenario.service();
    if (service != null) {
      out.printf(
          "%s is valid. It sends requests to %s:%n",
          scenario.name(), StringUtils.join(service.urls(), ", "));
      out.printf("  request rate       %,.0f/s%n", scenario.workload().rateProfile().getMaxRate());
      printSchedule(scenario, out);
      return ExitStatus.EXPECTED;
    }
    Prediction prediction = Prediction.of(scenario);
    printPrediction(scenario, prediction, out);
    printPeak(scenario, prediction, out);
    printWarnings(scenario, prediction, out);
    return ExitStatus.EXPECTED;
  }

  /** A scenario that does not fit this machine is still valid, since it can be simulated. */
  private ScenarioDocument sizeForMachine(ScenarioDocument document, PrintWriter out) {
    try {
      return scenarioOptions.getOverrides().sizeForMachine(document, out);
    } catch (OversizedScenarioException e) {
      out.println("Warning: " + e.getMessage() + ".");
      return document;
    }
  }

  private static void printPrediction(Scenario scenario, Prediction prediction, PrintWriter out) {
    ResourceEstimate resources = ResourceEstimate.of(scenario);
    out.printf(
        "%s is valid. Predicted before the trigger, at scale %s:%n",
        scenario.name(), scenario.scale());
    printLoad(prediction, out);
    out.printf("  node processes     %d%n", scenario.topology().countNodes());
    out.printf("  memory             %s%n", ResourceEstimate.formatMemory(resources.memoryBytes()));
    out.printf("  cores              %.1f%n", resources.cores());
    printSchedule(scenario, out);
  }

  private static void printPopulation(Scenario scenario, Population population, PrintWriter out) {
    OfferedLoad starts = OfferedLoad.fromScenario(scenario).selectStarts(population);
    double startRate = starts.getLevel(scenario.getFirstFaultTime().toNanos() - 1).rate();
    int requestCount = population.countRequestsPerStart();
    out.printf(
        "  population         %s: %,.0f requests/s", population.name(), startRate * requestCount);
    if (starts.getPeakRate() > startRate) {
      out.printf(" (peak %,.0f)", starts.getPeakRate() * requestCount);
    }
    if (population.journey() != null) {
      out.printf(
          ", %,.1f journeys/s, %,.0f in progress",
          startRate, population.countOpenJourneys(startRate));
    }
    out.println();
  }

  private static void printSchedule(Scenario scenario, PrintWriter out) {
    scenario.workload().populations().forEach(each -> printPopulation(scenario, each, out));
    out.printf(
        "  measured period    %s%n",
        Durations.format(scenario.getMeasuredDuration(scenario.getTriggerEnd())));
    Trigger trigger = scenario.trigger();
    if (trigger != null) {
      out.printf(
          "  %-17s  from %s to %s%n",
          trigger.explicit() ? "trigger" : "ramps and spikes",
          Durations.format(trigger.start()),
          Durations.format(trigger.end()));
    }
    scenario
        .faults()
        .forEach(fault -> printEvent("fault", fault.getLabel(), fault.at(), fault.duration(), out));
    scenario
        .actions()
        .forEach(
            action -> printEvent("action", action.getLabel(), action.at(), action.duration(), out));
  }

  private static void printEvent(
      String kind, String label, Duration at, Duration duration, PrintWriter out) {
    out.printf(
        "  %-18s %s at %s%s%n",
        kind,
        label,
        Durations.format(at),
        duration.isZero() ? "" : " for " + Durations.format(duration));
  }

  private static void printLoad(Prediction prediction, PrintWriter out) {
    out.printf("  request rate       %,.0f/s%n", prediction.requestRate());
    out.printf("  hit ratio          %.1f%%%n", 100 * prediction.hitRatio());
    out.printf(
        "  store utilization  %.1f%% (busiest shard %.1f%%)%n",
        100 * prediction.storeUtilization(), 100 * prediction.maxShardUtilization());
  }

  private static void printPeak(Scenario scenario, Prediction beforeTrigger, PrintWriter out) {
    double peakRate = scenario.workload().rateProfile().getMaxRate();
    if (peakRate <= beforeTrigger.requestRate()) {
      return;
    }
    Prediction peak = Prediction.of(scenario, peakRate);
    out.println("Predicted at the peak of the rate profile, once the cache has filled:");
    printLoad(peak, out);
    if (peak.maxShardUtilization() > 1) {
      out.println("Warning: the peak overloads a shard even with a filled cache.");
    }
  }

  private static void printWarnings(Scenario scenario, Prediction prediction, PrintWriter out) {
    if (prediction.maxShardUtilization() > MAX_STABLE_UTILIZATION) {
      out.printf(
          "Warning: a shard is over %.0f%% busy. If goodput falls before the trigger, the run is invalid.%n",
          100 * MAX_STABLE_UTILIZATION);
    }
    double shardCapacity = scenario.store().capacity() / scenario.topology().storeShards();
    if (shardCapacity < MachineSizing.MIN_SHARD_CAPACITY) {
      out.printf(
          "Warning: a shard serves %.0f queries/s. Below %.0f it can collapse with no trigger;"
              + " lower topology.store_shards.%n",
          shardCapacity, MachineSizing.MIN_SHARD_CAPACITY);
    }
  }
}
