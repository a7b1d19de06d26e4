package dev.marisol.testbed.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class VariantTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "workload.rate_csv.rate_column: peak rps",
        "workload: {rate_csv: {speedup: 2}}",
        "workload.rate_csv.file: null, workload.rate: 700",
        "seed: 7",
        "random_faults: {types: [slowdown], min_duration: 8s, max_duration: 8s}",
        "random_faults.count: 0",
        "faults.1: {at: 5s, type: flush, target: booking}",
        "faults: []",
        "expect.controls_on.max_lost_requests: 10, cache.ttl: 1m",
        "expect.controls_on: null, control_parameters.netflix.algorithm: aimd",
        ""
      })
  void effectiveScenarioRepeatsTheVariant(String changes) throws IOException {
    ScenarioDocument document = loadDocument(changes);

    String yaml = Variant.resolveWithVariants(document).yaml();

    assertThat(resolveVariant(ScenarioDocument.parse(yaml, "scenario.yaml")))
        .usingRecursiveComparison()
        .ignoringFields("text")
        .isEqualTo(resolveVariant(document));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "workload.rate | workload.rate: 90000",
        "workload.rate | workload: {rate: 90000}",
        "workload.rate_csv.speedup | workload.rate_csv: {file: null, speedup: 2}",
        "random_faults.start | random_faults: {count: 0, start: 5s}"
      })
  void refusesAChangeThatHasNoEffect(String key, String changes) {
    assertThatThrownBy(() -> resolveVariant(loadDocument(changes)))
        .isInstanceOf(ScenarioException.class)
        .hasMessageContaining("test.yaml:6: " + key + " has no effect");
  }

  private static Scenario resolveVariant(ScenarioDocument document) {
    return Variant.readVariants(document).get(0).document().resolve();
  }

  private ScenarioDocument loadDocument(String changes) throws IOException {
    Files.writeString(
        directory.resolve("rates.csv"),
        "time (s),expected rps,peak rps\n0,500,1500\n200,600,1600\n");
    String yaml =
        """
        inventory: {trains: 60, days: 10}
        workload: {rate_csv: {file: rates.csv, rate_column: expected rps}}
        faults: [{at: 4s, type: flush, target: cache}]
        random_faults: {count: 2}
        expect: {controls_on: {max_lost_requests: 100}}
        variants: [{name: changed, set: {%s}}]
        """
            .formatted(changes);
    return ScenarioDocument.load(
        Files.writeString(directory.resolve("test.yaml"), yaml).toString());
  }
}
