package dev.marisol.testbed.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.events.FaultType;
import dev.marisol.testbed.scenario.Fault;
import dev.marisol.testbed.scenario.MinimalYaml;
import dev.marisol.testbed.scenario.Prediction;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class IncidentGeneratorTest {
  private static final Set<FaultType> TYPES = EnumSet.complementOf(EnumSet.of(FaultType.COMMAND));

  @Property(seed = "1", tries = 60)
  void drawsAValidHealthyChainThatItsFileReproduces(@ForAll long seed) {
    IncidentGenerator generator = createGenerator("scale: 0.05", EnumSet.allOf(Variation.class));

    Scenario scenario = generator.createDocument(generator.drawIncident(seed)).resolve();

    assertThat(scenario.faults()).hasSizeBetween(1, 3);
    assertThat(scenario.rider().calls().timeout())
        .isBetween(Duration.ofMillis(100), Duration.ofSeconds(30));
    assertThat(scenario.workload().rateProfile().getMaxRate()).isBetween(100.0, 2300.0);
    assertThat(Prediction.of(scenario).maxShardUtilization()).isLessThan(0.8);
    assertThat(generator.createDocument(generator.drawIncident(seed)).resolve())
        .isEqualTo(scenario);
    assertThat(
            ScenarioDocument.parse(MinimalYaml.formatScenario(scenario, Set.of()), "file")
                .resolve())
        .isEqualTo(scenario);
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
        .containsOnly(FaultType.KILL, FaultType.RELEASE, FaultType.COMMAND);
  }

  private static IncidentGenerator createGenerator(String yaml, Set<Variation> variations) {
    return new IncidentGenerator(ScenarioDocument.parse(yaml, "test").resolve(), variations, TYPES);
  }
}
