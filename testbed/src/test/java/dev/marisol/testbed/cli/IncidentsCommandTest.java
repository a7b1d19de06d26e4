package dev.marisol.testbed.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.testbed.benchmark.IncidentArchive;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testing.SlowSimulation;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@SlowSimulation
class IncidentsCommandTest {
  private static final String INCIDENT =
      """
      ---
      seed: %d
      duration: 1s
      recovery_window: 2s
      topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
      inventory: {trains: 10, days: 10}
      workload: {rate: 100, booking_share: 0.1}
      faults: [{at: 2s, type: pause, target: gateway, duration: 2s}]
      """;

  @TempDir private Path directory;
  private StringWriter terminal = new StringWriter();

  @BeforeEach
  void writeArchive() throws IOException {
    try (OutputStream output =
        new GZIPOutputStream(Files.newOutputStream(directory.resolve("incidents.yaml.gz")))) {
      for (int seed = 1; seed <= 4; seed++) {
        output.write(INCIDENT.formatted(seed).getBytes(UTF_8));
      }
    }
  }

  @Test
  void comparesSliceWithRecordedResults() throws IOException {
    String recorded = directory.resolve("first/results.csv").toString();
    assertThat(runIncidents("first", "--seeds", "1..2,4")).isZero();
    assertThat(Files.readAllLines(Path.of(recorded)))
        .map(line -> line.substring(0, line.indexOf(',')))
        .containsExactly("seed", "1", "2", "4");
    assertThat(
            ScenarioDocument.load(directory.resolve("first/incidents/4.yaml").toString())
                .resolve()
                .seed())
        .isEqualTo(4);

    assertThat(runIncidents("same", "--seeds", "2..3", "--compare", recorded)).isZero();
    assertThat(terminal.toString())
        .contains("Compared 1 incidents. Left out 1")
        .containsPattern("lost requests +([1-9][0-9.]+) +\\1 +\\+0.0 ");

    runIncidents("worse", "--seeds", "2", "--compare", recorded, "--set", "faults.0.duration=4s");
    assertThat(terminal.toString())
        .containsPattern("lost requests +[0-9.]+ +[0-9.]+ +\\+[12][0-9][0-9]")
        .containsPattern("largest increases.*\\Rseed 2 ");
  }

  @ParameterizedTest
  @CsvSource({
    "--seeds, 5..9, incidents 1..4",
    "--seeds, 3..2, 3..2",
    "--seeds, first, first",
    "--set, seed=7, must keep its seed",
    "--set, expect.controls_on=collapsed, must have no expect",
    "--set, variants.0.name=a, no variants",
    "--set, random_faults.start=5s, has no effect",
    "--compare, pom.xml, pom.xml must be the results.csv"
  })
  void refusesBadArgumentBeforeAnyRun(String option, String value, String expected) {
    assertThat(runIncidents("refused", option, value)).isEqualTo(2);
    assertThat(terminal.toString()).contains(expected);
    assertThat(directory.resolve("refused")).doesNotExist();
  }

  @Test
  void doesNotPassAnIncidentWhoseBookingsCannotBeReadBack() throws IOException {
    int exitStatus =
        runIncidents("killed", "--seeds=1", "--set=faults.0={at: 2s, type: kill, target: gateway}");

    assertThat(exitStatus).as(terminal.toString()).isEqualTo(3);
    assertThat(Files.readAllLines(directory.resolve("killed/results.csv")).get(1))
        .contains(",durability");
  }

  @Test
  void opensPublishedIncidents() {
    Map<Long, ScenarioDocument> incidents =
        IncidentArchive.readIncidents(Path.of("../benchmarks/incidents/incidents.yaml.gz"));

    assertThat(incidents).hasSize(2016);
    incidents.forEach((seed, incident) -> assertThat(incident.resolve().faults()).isNotEmpty());
  }

  private int runIncidents(String outputName, String... options) {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "incidents",
                directory.resolve("incidents.yaml.gz").toString(),
                "--output",
                directory.resolve(outputName).toString()));
    arguments.addAll(List.of(options));
    terminal = new StringWriter();
    PrintWriter out = new PrintWriter(terminal, true);
    return MarisolCommand.execute(out, out, arguments.toArray(String[]::new));
  }
}
