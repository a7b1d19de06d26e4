package dev.marisol.testbed.search;

import dev.marisol.checker.events.FaultType;
import dev.marisol.testbed.scenario.MinimalYaml;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** Draws incidents on one scenario's chain. An incident depends on its seed and on nothing else. */
public final class IncidentGenerator {
  /** The types that a search can draw. A further one would change the incident of every seed. */
  public static final Set<FaultType> FAULT_TYPES =
      Collections.unmodifiableSet(
          EnumSet.complementOf(
              EnumSet.of(
                  FaultType.COMMAND,
                  FaultType.EXTERNAL,
                  FaultType.DRAIN,
                  FaultType.PACKET_LOSS,
                  FaultType.PACKET_LIMIT)));

  /** The keys that describe one particular incident instead of the chain. */
  private static final Set<String> INCIDENT_KEYS =
      Set.of("description", "faults", "random_faults", "trigger", "actions", "variants", "expect");

  private final ScenarioDocument base;
  private final Set<Variation> variations;
  private final Set<FaultType> faultTypes;
  private final Set<FaultPattern> patterns;

  /** Takes the chain of {@code scenario}, at the constant peak rate of its profile. */
  public IncidentGenerator(
      Scenario scenario,
      Set<Variation> variations,
      Set<FaultType> faultTypes,
      Set<FaultPattern> patterns) {
    this.variations = Set.copyOf(variations);
    this.faultTypes = Set.copyOf(faultTypes);
    this.patterns = Set.copyOf(patterns);
    ScenarioDocument chain =
        ScenarioDocument.parse(
            MinimalYaml.formatScenario(scenario, INCIDENT_KEYS), scenario.name());
    chain = YamlValues.setValue(chain, "workload.rate_profile", List.of());
    chain = YamlValues.setValue(chain, "workload.rate_factor", 1);
    chain =
        YamlValues.setValue(
            chain,
            "workload.rate",
            scenario.workload().rateProfile().getMaxRate() / scenario.scale());
    // A run is extended to the end of its recovery window.
    base = YamlValues.setValue(chain, "duration", Duration.ofSeconds(1));
  }

  Incident drawIncident(long seed) {
    Scenario chain = ChainGenerator.drawChain(base, seed, variations).resolve();
    List<FaultEntry> faults =
        new ArrayList<>(new ScheduleGenerator(chain, seed, faultTypes).drawSchedule(patterns));
    if (variations.contains(Variation.SCALING)) {
      RandomStream random = new RandomStream(seed, Variation.SCALING.getName());
      faults.addAll(new ScalingGenerator(chain, random).drawChanges());
    }
    return new Incident(seed, variations, List.copyOf(faults));
  }

  ScenarioDocument createDocument(Incident incident) {
    ScenarioDocument document =
        ChainGenerator.drawChain(base, incident.seed(), incident.variations());
    document = YamlValues.setValue(document, "name", "incident-" + incident.seed());
    document = YamlValues.setValue(document, "seed", incident.seed());
    for (boolean isAction : new boolean[] {false, true}) {
      List<String> entries =
          incident.faults().stream()
              .filter(entry -> entry.isAction() == isAction)
              .map(FaultEntry::formatYaml)
              .toList();
      document = YamlValues.setValue(document, isAction ? "actions" : "faults", entries);
    }
    return ChainGenerator.relieveCpu(document, incident.variations());
  }
}
