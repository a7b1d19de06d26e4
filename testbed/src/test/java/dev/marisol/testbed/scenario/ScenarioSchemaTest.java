package dev.marisol.testbed.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.networknt.schema.InputFormat;
import com.networknt.schema.Schema;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.yaml.snakeyaml.Yaml;

/** Keeps scenarios/scenario.schema.json in step with the loader. */
class ScenarioSchemaTest {
  private static final Path DIRECTORY = Path.of("..", "scenarios");
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private final JsonNode schemaTree =
      MAPPER.readTree(DIRECTORY.resolve("scenario.schema.json").toFile());
  private final Schema schema =
      SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12).getSchema(schemaTree);

  ScenarioSchemaTest() throws IOException {}

  @Test
  void hasExactlyTheLoadersKeysAndDefaults() {
    JsonNode expected =
        MAPPER.valueToTree(new Yaml().load(Scenario.class.getResourceAsStream("defaults.yaml")));

    assertThat(collectDefaults(schemaTree)).isEqualTo(expected);
  }

  @Test
  void hasTheKeysOfEveryFaultType() {
    Map<String, List<String>> keysByType = new TreeMap<>();
    for (JsonNode variant : schemaTree.at("/$defs/fault/oneOf")) {
      keysByType.put(
          variant.at("/properties/type/const").asText(),
          variant.at("/propertyNames/enum").valueStream().map(JsonNode::asText).toList());
    }

    assertThat(keysByType)
        .isEqualTo(
            FaultReader.TYPES.stream()
                .collect(Collectors.toMap(Fault::formatType, FaultReader::listKeys)));
  }

  @Test
  void loaderRefusesNumbersOutsideTheSchemasRanges() {
    Map<String, JsonNode> ranges = new TreeMap<>();
    collectRanges(schemaTree, "", ranges);
    ScenarioDocument document = ScenarioDocument.parse("", "test.yaml");

    assertThat(ranges).hasSizeGreaterThan(20);
    ranges.forEach(
        (path, range) -> {
          BigDecimal min = range.get("minimum").decimalValue();
          BigDecimal max = range.get("maximum").decimalValue();
          assertThatCode(() -> document.withAssignment(path + "=" + min).resolve())
              .doesNotThrowAnyException();
          assertThatThrownBy(
                  () -> document.withAssignment(path + "=" + max.add(BigDecimal.ONE)).resolve())
              .hasMessageContaining(path + " must be")
              .hasMessageContaining("from %s to %s,", min.toPlainString(), max.toPlainString());
        });
  }

  @Test
  void acceptsEveryShippedScenarioAndItsEffectiveForm() throws IOException {
    assertThat(ShippedScenarios.listNames()).containsAll(ShippedScenarios.REFERENCE_NAMES);
    for (String name : ShippedScenarios.listNames()) {
      String shipped = Files.readString(DIRECTORY.resolve(name + ".yaml"));
      assertThat(schema.validate(shipped, InputFormat.YAML)).as(name).isEmpty();
      assertThat(schema.validate(ScenarioDocument.load(name).resolve().yaml(), InputFormat.YAML))
          .as(name)
          .isEmpty();
    }
  }

  @Test
  void rejectsAKeyOfAnotherFaultType() {
    assertThat(
            schema.validate(
                "faults: [{at: 9s, type: kill, target: cache, duration: 1s}]", InputFormat.YAML))
        .isNotEmpty();
  }

  private static JsonNode collectDefaults(JsonNode node) {
    if (node.has("default")) {
      return node.get("default");
    }
    ObjectNode defaults = MAPPER.createObjectNode();
    node.get("properties").forEachEntry((key, child) -> defaults.set(key, collectDefaults(child)));
    return defaults;
  }

  private static void collectRanges(JsonNode node, String prefix, Map<String, JsonNode> ranges) {
    node.path("properties")
        .forEachEntry(
            (key, child) -> {
              if (child.has("maximum")) {
                ranges.put(prefix + key, child);
              }
              collectRanges(child, prefix + key + ".", ranges);
            });
  }
}
