package dev.marisol.testbed.phase;

import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.RunDescription;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.Control;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import dev.marisol.services.tier.Metric;
import dev.marisol.testbed.scenario.Expectation;
import dev.marisol.testbed.scenario.Journey;
import dev.marisol.testbed.scenario.JudgedTraffic;
import dev.marisol.testbed.scenario.Population;
import dev.marisol.testbed.scenario.Prediction;
import dev.marisol.testbed.scenario.RateProfile;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ServiceSpec;
import dev.marisol.testbed.scenario.Trigger;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Translates a scenario into the checker's terms. */
public final class RunDescriptions {
  private RunDescriptions() {}

  /** Describes a run with {@code controls}; counts are over all hosts. */
  public static RunDescription describeRun(
      Scenario scenario,
      ControlSet controls,
      boolean simulated,
      int hostCount,
      int generatorCount) {
    Expectation expectation = scenario.findExpectation(controls);
    Trigger trigger = scenario.trigger();
    Topology topology = scenario.topology();
    boolean isRescue = controls.equals(ControlSet.RESCUE);

    ChainSettings settings = scenario.toChainSettings(controls);
    // A service has only its URLs, which stand where the gateways do.
    boolean isChain = scenario.service() == null;
    // Riders keep the behavior of the first control set when the nodes switch to another.
    boolean ridersCanCooperate =
        controls.hasCooperativeRiders() || !scenario.switchesControls(controls);
    return new RunDescription(
        scenario.name(),
        controls.name(),
        listFinalControls(scenario, controls),
        scenario.seed(),
        scenario.scale(),
        simulated,
        expectation.verdict(),
        expectation.limits(),
        trigger == null
            ? null
            : new RunDescription.ScheduledTrigger(
                trigger.start().toNanos(), trigger.end().toNanos(), trigger.explicit()),
        hostCount,
        generatorCount,
        scenario.faults().size(),
        scenario.actions().size() + (isRescue ? 1 : 0),
        scenario.inventory().seats(),
        settings.riderTimeoutNanos(),
        scenario.rider().cooperative() && ridersCanCooperate,
        settings.cache().maxStalenessNanos(),
        scenario.recoveryWindow().toNanos(),
        predictFinalQueryRatio(scenario),
        IntStream.range(0, isChain ? topology.countSlots() : topology.gateways())
            .mapToObj(node -> describeNode(topology, node))
            .toList(),
        isChain
            ? Arrays.stream(Tier.values())
                .map(tier -> describeTier(settings, tier, scenario.getCapacity(tier)))
                .toList()
            : List.of(),
        isChain ? Arrays.stream(Metric.values()).map(Metric::name).toList() : List.of(),
        describeKinds(scenario.service()),
        scenario.workload().populations().stream()
            .map(population -> describePopulation(population, ridersCanCooperate))
            .toList());
  }

  /** Describes what the verdict and the exemptions need beyond {@link RunDescription}. */
  static Event describeScenario(
      long timeNanos, Scenario scenario, ControlSet controls, Duration relapseDelay) {
    List<Population> populations = scenario.workload().populations();
    List<Scenario.Rider> riders =
        populations.isEmpty()
            ? List.of(scenario.rider())
            : populations.stream().map(Population::rider).toList();
    return new Event.ScenarioDescribed(
        timeNanos,
        relapseDelay.toNanos(),
        riders.stream().mapToInt(rider -> rider.calls().retries()).max().orElseThrow(),
        riders.stream().anyMatch(Scenario.Rider::cooperative)
            && controls.hasCooperativeRiders()
            && controls.hasRiderFailover());
  }

  /** Lists the kinds and populations that must have a sample before the run can be recovered. */
  static Event describeWorkload(long timeNanos, Scenario scenario) {
    return new Event.WorkloadDescribed(
        timeNanos,
        List.copyOf(JudgedTraffic.computeKindShares(scenario).keySet()),
        JudgedTraffic.listPopulations(scenario).stream().map(Population::name).toList());
  }

  private static RunDescription.Population describePopulation(
      Population population, boolean canCooperate) {
    Journey journey = population.journey();
    return new RunDescription.Population(
        population.name(),
        population.unwelcome(),
        population.rider().calls().timeout().toNanos(),
        population.rider().cooperative() && canCooperate,
        population.rider().calls().retries(),
        journey == null
            ? List.of()
            : journey.steps().stream()
                .map(step -> new RunDescription.Step(step.request(), step.repeat()))
                .toList());
  }

  private static List<RunDescription.RequestKind> describeKinds(@Nullable ServiceSpec service) {
    return service == null
        ? List.of()
        : service.requests().stream()
            .map(kind -> new RunDescription.RequestKind(kind.name(), kind.critical()))
            .toList();
  }

  /** A peer's limiter counts as {@code admission}. */
  private static List<String> listFinalControls(Scenario scenario, ControlSet controls) {
    ControlSet last =
        scenario
            .streamSwitchedControls()
            .reduce(
                controls.equals(ControlSet.RESCUE) ? ControlSet.ON : controls,
                (earlier, later) -> later);
    return Arrays.stream(Control.values())
        .filter(
            control -> last.has(control) || (control == Control.ADMISSION && last.peer() != null))
        .map(Control::getName)
        .toList();
  }

  /** The result is rounded, since the descriptions of all hosts must be equal. */
  private static double predictFinalQueryRatio(Scenario scenario) {
    RateProfile profile = scenario.workload().rateProfile();
    double rateBefore = profile.getRate(scenario.getTriggerStart().toNanos());
    double finalRate =
        profile.getRate(scenario.getMeasuredDuration(scenario.getTriggerEnd()).toNanos());
    if (finalRate == rateBefore || finalRate == 0 || rateBefore == 0) {
      return 1;
    }
    double ratio =
        Prediction.of(scenario, finalRate).storeUtilization()
            / Prediction.of(scenario).storeUtilization()
            * rateBefore
            / finalRate;
    return Math.round(1000 * ratio) / 1000.0;
  }

  private static RunDescription.Node describeNode(Topology topology, int node) {
    Tier tier = topology.getTier(node);
    return new RunDescription.Node(
        topology.getNodeName(node),
        RunDescription.Tier.valueOf(tier.name()),
        tier == Tier.STORE ? topology.getShard(node) : topology.getTierIndex(node),
        topology.isSpare(node));
  }

  private static RunDescription.TierSettings describeTier(
      ChainSettings settings, Tier tier, double capacity) {
    long callerTimeoutNanos =
        switch (tier) {
          case GATEWAY -> settings.riderTimeoutNanos();
          case BOOKING -> settings.gatewayCalls().timeoutNanos();
          case CACHE, STORE -> settings.bookingCalls().timeoutNanos();
        };
    return new RunDescription.TierSettings(
        RunDescription.Tier.valueOf(tier.name()),
        capacity,
        capacity > 0 ? settings.getStage(tier).serviceTimeNanos() : 0,
        callerTimeoutNanos);
  }
}
