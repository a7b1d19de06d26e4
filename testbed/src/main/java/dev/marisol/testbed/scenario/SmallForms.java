package dev.marisol.testbed.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * One-shard forms of the shipped scenarios that name one of five shards, which need four cores. No
 * rule can rewrite a fault without changing some verdict, so each form is written out, and a test
 * compares its verdicts with the original's.
 */
final class SmallForms {
  private static final String ORIGIN = "small form";
  private static final Map<String, Map<String, String>> VALUES_BY_SCENARIO =
      Map.of(
          "leader-failover",
          Map.of("faults.0.target", "store-0-leader"),
          "cache-flush",
          Map.of(
              "faults.0.target", "cache-0",
              "topology.cache_nodes", "1",
              "cache.max_entries", "500000"),
          "machine-loss",
          Map.of(
              "faults.0.target", "[gateway-3, booking-3, cache-3, store-0-0]",
              "topology.booking_nodes", "4",
              "booking.max_concurrency", "1024",
              "topology.cache_nodes", "4",
              "cache.max_entries", "400000"));

  private SmallForms() {}

  /** Returns the form of {@code document}, if only its seed differs from a scenario with one. */
  static Optional<ScenarioDocument> findForm(ScenarioDocument document) {
    Scenario scenario = document.resolve();
    Map<String, String> values = VALUES_BY_SCENARIO.get(scenario.name());
    if (values == null || !isShipped(scenario)) {
      return Optional.empty();
    }
    ScenarioDocument form = document.withValue("topology.store_shards", "1", ORIGIN);
    for (Map.Entry<String, String> entry : new TreeMap<>(values).entrySet()) {
      form = form.withValue(entry.getKey(), entry.getValue(), ORIGIN);
    }
    return Optional.of(form);
  }

  private static boolean isShipped(Scenario scenario) {
    try (InputStream input = ShippedScenarios.openScenario(scenario.name())) {
      return ScenarioDocument.parse(new String(input.readAllBytes(), UTF_8), scenario.name())
          .withValue("seed", Long.toString(scenario.seed()), ORIGIN)
          .resolve()
          .yaml()
          .equals(scenario.yaml());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
