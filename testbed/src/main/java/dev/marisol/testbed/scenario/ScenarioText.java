package dev.marisol.testbed.scenario;

import org.jspecify.annotations.Nullable;

/** The YAML text of a scenario, formatted on demand, since a long rate profile makes that slow. */
public final class ScenarioText {
  private final Value document;

  ScenarioText(Value document) {
    this.document = document;
  }

  Value getDocument() {
    return document;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ScenarioText text && toString().equals(text.toString());
  }

  @Override
  public int hashCode() {
    return toString().hashCode();
  }

  @Override
  public String toString() {
    return YamlCodec.format(document);
  }
}
