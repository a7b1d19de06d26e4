package dev.marisol.testbed.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.events.FaultType;
import dev.marisol.testbed.scenario.Fault;
import dev.marisol.testbed.scenario.MinimalYaml;
import dev.marisol.testbed.scenario.Prediction;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class IncidentGeneratorTest {
  private static final Set<FaultType> TYPES = IncidentGenerator.FAULT_TYPES;

  @Property(seed = "1", tries = 60)
  void drawsAValidHealthyChainThatItsFileReproduces(@ForAll long seed) {
    IncidentGenerator generator =
        createGenerator("scale: 0.05", EnumSet.complementOf(EnumSet.of(Variation.SCALING)));

    Scenario scenario = generator.createDocument(generator.drawIncident(seed)).resolve();

    assertThat(scenario.faults()).hasSizeBetween(1, 7);
    assertThat(scenario.rider().calls().timeout())
        .isBetween(Duration.ofMillis(100), Duration.ofSeconds(30));
    assertThat(scenario.workload().rateProfile().getMaxRate()).isBetween(100.0, 2300.0);
    assertThat(Prediction.of(scenario).maxShardUtilization()).isLessThan(0.92);
    assertThat(generator.createDocument(generator.drawIncident(seed)).resolve())
        .isEqualTo(scenario);
    assertThat(
            ScenarioDocument.parse(MinimalYaml.formatScenario(scenario, Set.of()), "file")
                .resolve())
        .isEqualTo(scenario);
  }

  @Property(seed = "1", tries = 60)
  void drawsShardsUnderEightyPercentBusyWithoutABottleneck(@ForAll long seed) {
    IncidentGenerator generator =
        createGenerator("scale: 0.05", EnumSet.complementOf(EnumSet.of(Variation.BOTTLENECK)));

    Scenario scenario = generator.createDocument(generator.drawIncident(seed)).resolve();

    assertThat(Prediction.of(scenario).maxShardUtilization()).isLessThan(0.8);
  }

  @Test
  void drawsEveryPossibleTypeOnTheSmallestChain() {
    IncidentGenerator generator =
        createGenerator(
            """
        topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
        inventory: {trains: 1, days: 1}
        """,
            Set.of());

    Set<FaultType> drawnTypes =
        LongStream.range(0, 100)
            .mapToObj(generator::drawIncident)
            .flatMap(incident -> generator.createDocument(incident).resolve().faults().stream())
            .map(Fault::type)
            .collect(Collectors.toSet());

    assertThat(EnumSet.complementOf(EnumSet.copyOf(drawnTypes)))
        .containsOnly(
            FaultType.KILL,
            FaultType.RELEASE,
            FaultType.COMMAND,
            FaultType.EXTERNAL,
            FaultType.DRAIN,
            FaultType.PACKET_LOSS,
            FaultType.PACKET_LIMIT);
  }

  @ParameterizedTest
  @EnumSource(FaultPattern.class)
  void drawsOnlyTheRequestedTypeInEveryPattern(FaultPattern pattern) {
    Scenario chain = ScenarioDocument.parse("scale: 0.01", "test").resolve();
    for (FaultType type : TYPES) {
      IncidentGenerator generator =
          new IncidentGenerator(chain, Set.of(), Set.of(type), Set.of(pattern));
      for (long seed = 0; seed < 5; seed++) {
        assertThat(generator.createDocument(generator.drawIncident(seed)).resolve().faults())
            .extracting(Fault::type)
            .containsOnly(type);
      }
    }
  }

  @Test
  void drawsEveryKindOfRiderAndBusyTiers() {
    IncidentGenerator generator =
        createGenerator("scale: 0.01", EnumSet.of(Variation.BOTTLENECK, Variation.RIDERS));

    List<Scenario> scenarios =
        LongStream.range(0, 40)
            .mapToObj(seed -> generator.createDocument(generator.drawIncident(seed)).resolve())
            .toList();

    assertThat(scenarios.stream().map(Scenario::rider).distinct()).hasSize(4);
    assertThat(scenarios).anyMatch(scenario -> scenario.gateway().capacity() > 0);
  }

  @Test
  void scalingAddsDrainsAndResizesToTheSameFaults() {
    IncidentGenerator plain = createGenerator("scale: 0.01", Set.of(Variation.CAPACITIES));
    IncidentGenerator scaling =
        createGenerator("scale: 0.01", Set.of(Variation.CAPACITIES, Variation.SCALING));

    List<Scenario> scenarios = new ArrayList<>();
    for (long seed = 0; seed < 40; seed++) {
      Incident incident = scaling.drawIncident(seed);
      assertThat(incident.faults())
          .startsWith(plain.drawIncident(seed).faults().toArray(FaultEntry[]::new));
      scenarios.add(scaling.createDocument(incident).resolve());
    }

    assertThat(scenarios.stream().flatMap(scenario -> scenario.faults().stream()).map(Fault::type))
        .contains(FaultType.DRAIN);
    assertThat(scenarios)
        .filteredOn(scenario -> !scenario.actions().isEmpty())
        .isNotEmpty()
        .allMatch(scenario -> scenario.getRelapseDelay().toMinutes() <= 5);
  }

  private static IncidentGenerator createGenerator(String yaml, Set<Variation> variations) {
    return new IncidentGenerator(
        ScenarioDocument.parse(yaml, "test").resolve(),
        variations,
        TYPES,
        EnumSet.allOf(FaultPattern.class));
  }
}
