package dev.marisol.testbed.cli;

import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testbed.scenario.ShippedScenarios;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.lang3.math.NumberUtils;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The arguments that select one scenario and override its keys. */
public final class ScenarioOptions {
  @Parameters(
      arity = "0..1",
      paramLabel = "SCENARIO",
      completionCandidates = ShippedNames.class,
      description = "A YAML file, or one of: ${COMPLETION-CANDIDATES}. Default: cache-restart.")
  private String pathOrName = "cache-restart";

  @Mixin private OverrideOptions overrides = new OverrideOptions();

  /** Returns the scenario's keys with the overrides applied, at the size that they state. */
  public ScenarioDocument loadDocument() {
    return overrides.loadDocument(pathOrName);
  }

  /** Returns the {@code scale} that the scenario has without the overrides. */
  double readFileScale() {
    return NumberUtils.toDouble(ScenarioDocument.load(pathOrName).findText("scale").orElse(""), 1);
  }

  /** Returns the scenario's file; nothing for a shipped name. */
  List<Path> listInputFiles() {
    return Stream.of(Path.of(pathOrName)).filter(Files::isRegularFile).toList();
  }

  OverrideOptions getOverrides() {
    return overrides;
  }

  /** Lists the shipped scenarios for the help text and for shell completion. */
  static final class ShippedNames implements Iterable<String> {
    @Override
    public Iterator<String> iterator() {
      return ShippedScenarios.listNames().iterator();
    }
  }
}
