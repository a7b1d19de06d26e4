package dev.marisol.testbed.scenario;

import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.yaml.snakeyaml.reader.UnicodeReader;

/**
 * The keys of a scenario file and of its overrides, before validation and scaling. Immutable. Every
 * method throws {@link ScenarioException} for bad input.
 */
public final class ScenarioDocument {
  private static final String DEFAULTS_ORIGIN = "defaults";
  private static final String ASSIGNMENT_ORIGIN = "--set";
  private static final Value DEFAULTS = readResource("defaults.yaml", DEFAULTS_ORIGIN);

  private final Value.Mapping root;
  private final String defaultName;

  private final RateCsvImport csvImport;

  /** The YAML text of each value that was set after loading, by path. */
  private final Map<String, String> overrides;

  private ScenarioDocument(Value root, String defaultName, RateCsvImport csvImport) {
    this(root, defaultName, csvImport, Map.of());
  }

  private ScenarioDocument(
      Value root, String defaultName, RateCsvImport csvImport, Map<String, String> overrides) {
    this.overrides = overrides;
    this.root = new Field("", root).readMapping();
    this.defaultName = defaultName;
    this.csvImport = csvImport;
  }

  /** Loads the file {@code pathOrName} if there is one, else the shipped scenario of that name. */
  public static ScenarioDocument load(String pathOrName) {
    Path file = Path.of(pathOrName);
    boolean isFile = Files.exists(file) && !Files.isDirectory(file);
    try (InputStream input =
        isFile ? Files.newInputStream(file) : ShippedScenarios.openScenario(pathOrName)) {
      Value root = YamlCodec.parse(new UnicodeReader(input), line -> pathOrName + ":" + line);
      if (root instanceof Value.Absent) {
        throw new ScenarioException(
            pathOrName + ": has no keys; write {} for the default scenario");
      }
      String name = file.getFileName().toString().replaceFirst("(?<=.)\\.(ya?ml|json)$", "");
      return new ScenarioDocument(root, name, new RateCsvImport(file.resolveSibling("")));
    } catch (IOException e) {
      throw new ScenarioException(pathOrName + ": cannot be read: " + e, e);
    }
  }

  /** Parses {@code yaml} as if it were a file called {@code name} in the working directory. */
  public static ScenarioDocument parse(String yaml, String name) {
    return parse(yaml, name, Path.of(""));
  }

  static ScenarioDocument parse(String yaml, String name, Path directory) {
    Value root = YamlCodec.parse(new StringReader(yaml), line -> name + ":" + line);
    return new ScenarioDocument(root, name, new RateCsvImport(directory));
  }

  /** Parses one fault, given as the keys of a {@code faults} entry, for a running scenario. */
  public static Fault parseFault(Map<String, String> keys, Scenario scenario) {
    Map<String, Value> entries = new LinkedHashMap<>();
    entries.put("at", new Value.Scalar("fault", "0s"));
    keys.forEach((key, yaml) -> entries.put(key, parseValue(yaml, "fault")));
    Field entry = new Field("", new Value.Mapping("fault", entries));
    Fault fault = new FaultReader(scenario).readFault(entry);
    FaultScheduleReader.rejectDamagedMajority(entry, List.of(fault), scenario.topology());
    return fault;
  }

  /** Applies {@code KEY=VALUE}, where KEY is a dotted path and VALUE is YAML. */
  public ScenarioDocument withAssignment(String assignment) {
    String[] parts = assignment.split("=", 2);
    if (parts.length != 2 || parts[0].isBlank()) {
      throw new ScenarioException("--set must be KEY=VALUE, got \"" + assignment + '"');
    }
    return withValue(parts[0].strip(), parts[1], ASSIGNMENT_ORIGIN);
  }

  /**
   * Sets {@code path}, such as {@code faults.0.duration}. A list's length is the index that
   * appends.
   *
   * @param origin the source that an error about this value names
   */
  public ScenarioDocument withValue(String path, String yaml, String origin) {
    return withValue(path, parseValue(yaml, origin));
  }

  ScenarioDocument withValue(String path, Value value) {
    Map<String, String> changedOverrides = new LinkedHashMap<>(overrides);
    changedOverrides.remove(path);
    changedOverrides.put(path, YamlCodec.formatInline(value));
    return new ScenarioDocument(
        KeyPaths.replaceValue(root, path, value), defaultName, csvImport, changedOverrides);
  }

  ScenarioDocument withoutVariants() {
    Value none = new Value.Sequence(DEFAULTS_ORIGIN, List.of());
    return new ScenarioDocument(
        root.withEntry("variants", none), defaultName, csvImport, overrides);
  }

  public boolean hasService() {
    return !getRootField().get("service").isAbsent();
  }

  /** Returns each change since loading as {@code KEY=VALUE}, in the order of the changes. */
  public List<String> listOverrides() {
    return overrides.entrySet().stream()
        .map(entry -> entry.getKey() + "=" + entry.getValue())
        .toList();
  }

  /** States the rows, span and peak of {@code workload.rate_csv}; empty without one. */
  public Optional<String> describeRateCsv() {
    return csvImport.describeFile(getRootField());
  }

  /** Returns the document without its listed and random faults, and without its actions. */
  public ScenarioDocument withoutFaults() {
    return withValue("faults", "[]", DEFAULTS_ORIGIN)
        .withValue("actions", "[]", DEFAULTS_ORIGIN)
        .withValue("random_faults", "{}", DEFAULTS_ORIGIN);
  }

  /** Returns the text of the scalar at {@code path}, or its default; empty if there is neither. */
  public Optional<String> findText(String path) {
    return KeyPaths.findField(getRootField(), path).value() instanceof Value.Scalar scalar
        ? Optional.of(scalar.text())
        : Optional.empty();
  }

  /** Validates the document and returns the effective scenario. */
  public Scenario resolve() {
    Field document =
        ServiceKeys.resolveFile(csvImport.inlineProfile(getRootField()), csvImport.getDirectory());
    if (isAssigned(document.get("workload").get("rate"))) {
      rejectIneffectiveKey("workload.rate");
    }
    Scenario withoutRandomFaults = ScenarioReader.readScenario(document);
    Field withRandomFaults = RandomFaults.inlineFaults(document, withoutRandomFaults);
    return withRandomFaults.get("faults").readList().size() == withoutRandomFaults.faults().size()
        ? withoutRandomFaults
        : ScenarioReader.readScenario(withRandomFaults);
  }

  /** Returns the document that {@link Scenario#yaml} loads to. */
  ScenarioDocument toEffectiveDocument() {
    return new ScenarioDocument(resolve().text().getDocument(), defaultName, csvImport);
  }

  /** Refuses a value at {@code path} that other keys make irrelevant. */
  public void rejectIneffectiveKey(String path) {
    new IneffectiveKeys(getRootField()).rejectKey(path);
  }

  /**
   * Refuses each override that has no effect, and each parameter that no longer has one. With
   * variants, one of them may give an override its effect.
   */
  public void rejectIneffectiveOverrides() {
    rejectIneffectiveKey("control_parameters");
    if (getRootField().get("variants").readList().isEmpty()) {
      overrides.keySet().forEach(this::rejectIneffectiveKey);
    }
  }

  /** Returns the whole document with its defaults filled in. */
  Field getRootField() {
    Value.Mapping merged = (Value.Mapping) applyDefaults(new Field("", root), DEFAULTS);
    return new Field(
        "",
        merged.get("name") instanceof Value.Absent
            ? merged.withEntry("name", new Value.Scalar(root.origin(), defaultName))
            : merged);
  }

  static boolean isDefault(Field field) {
    return field.value().origin().equals(DEFAULTS_ORIGIN);
  }

  static boolean isAssigned(Field field) {
    return field.value().origin().equals(ASSIGNMENT_ORIGIN);
  }

  private static Value parseValue(String yaml, String origin) {
    return YamlCodec.parse(new StringReader(yaml), line -> origin);
  }

  private static Value applyDefaults(Field field, Value defaults) {
    if (!(defaults instanceof Value.Mapping defaultMapping) || defaultMapping.entries().isEmpty()) {
      return field.value();
    }
    field.rejectUnknownKeys(defaultMapping.entries().keySet());
    Map<String, Value> entries = new LinkedHashMap<>(defaultMapping.entries());
    for (String key : field.listKeys()) {
      entries.put(key, applyDefaults(field.get(key), defaultMapping.get(key)));
    }
    return new Value.Mapping(field.value().origin(), entries);
  }

  /** Parses a YAML resource of this package, whose values get {@code origin}. */
  static Value readResource(String fileName, String origin) {
    try (InputStream input =
        Objects.requireNonNull(ScenarioDocument.class.getResourceAsStream(fileName))) {
      return YamlCodec.parse(new UnicodeReader(input), line -> origin);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
