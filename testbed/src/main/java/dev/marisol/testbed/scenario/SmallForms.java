package dev.marisol.testbed.scenario;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The fixed smaller versions of the shipped scenarios, from {@code small-forms.yaml}. No rule can
 * reduce an arbitrary scenario and keep its verdicts, so each form is written out and compared with
 * its full scenario by simulation. See journal/fixed-small-forms.md.
 */
public final class SmallForms {
  private static final String ORIGIN = "small form";
  private static final List<Field> ENTRIES =
      new Field("", ScenarioDocument.readResource("small-forms.yaml", ORIGIN)).readList();

  private SmallForms() {}

  /** Returns the scenarios that have forms, as paths under {@code scenarios/} without extension. */
  public static List<String> listScenarioPaths() {
    return ENTRIES.stream().flatMap(SmallForms::streamPaths).distinct().sorted().toList();
  }

  /**
   * Returns the forms of {@code document}, in descending order of their cores. It has none unless
   * it equals a shipped scenario, apart from its name, description and seed, and from omitting all
   * variants.
   */
  public static List<ScenarioDocument> listForms(ScenarioDocument document) {
    String chain = formatChain(document);
    return listScenarioPaths().stream()
        .filter(
            path -> {
              ScenarioDocument shipped = ShippedScenarios.loadEffectiveDocument(path);
              return formatChain(shipped).equals(chain) && hasOnlyVariantsOf(shipped, document);
            })
        .limit(1)
        .flatMap(
            path -> ENTRIES.stream().filter(entry -> streamPaths(entry).anyMatch(path::equals)))
        .map(entry -> applyChanges(document, entry.get("set")))
        .sorted(Comparator.comparingDouble(form -> -ResourceEstimate.of(form.resolve()).cores()))
        .toList();
  }

  /** Returns the smallest form of {@code document} that has all its nodes. */
  public static Optional<ScenarioDocument> findFormWithAllNodes(ScenarioDocument document) {
    return listForms(document).stream()
        .filter(form -> form.resolve().topology().equals(document.resolve().topology()))
        .reduce((larger, smaller) -> smaller);
  }

  private static Stream<String> streamPaths(Field entry) {
    return entry.get("scenarios").readList().stream().map(Field::readText);
  }

  /** Returns the effective text of the keys for which a form was verified. */
  private static String formatChain(ScenarioDocument document) {
    return document
        .withoutVariants()
        .withValue("name", "chain", ORIGIN)
        .withValue("description", "null", ORIGIN)
        .withValue("seed", "1", ORIGIN)
        .resolve()
        .yaml();
  }

  private static boolean hasOnlyVariantsOf(ScenarioDocument shipped, ScenarioDocument document) {
    Field variants = document.getRootField().get("variants");
    return variants.readList().isEmpty()
        || YamlCodec.formatInline(variants.value())
            .equals(YamlCodec.formatInline(shipped.getRootField().get("variants").value()));
  }

  private static ScenarioDocument applyChanges(ScenarioDocument document, Field changes) {
    ScenarioDocument form = document;
    for (String path : changes.listKeys()) {
      form = form.withValue(path, changes.get(path).value());
    }
    return form;
  }
}
