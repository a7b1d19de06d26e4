package dev.marisol.testbed.scenario;

import dev.marisol.node.assembly.ControlParameters;
import java.util.List;

/**
 * Refuses the keys that would have no effect in {@code document}, which has its defaults filled in.
 */
record IneffectiveKeys(Field document) {
  /** The scenario's {@code rider.timeout} is absent, since it also sets the gateways' deadline. */
  private static final List<String> INHERITED_RIDER_KEYS =
      List.of("retries", "backoff", "cooperative");

  /** Throws a {@link ScenarioException} if the value at {@code path} has no effect. */
  void rejectKey(String path) {
    if (path.startsWith("control_parameters")) {
      rejectReplacedParameters();
      return;
    }
    Field field = KeyPaths.findField(document, path);
    if (field.isAbsent()) {
      return;
    }
    Field workload = document.get("workload");
    boolean hasCsv = !workload.get("rate_csv").get("file").isAbsent();
    if (path.equals("workload.rate")
        && (hasCsv || !workload.get("rate_profile").readList().isEmpty())) {
      throw field.createError(
          "has no effect with a rate profile; set workload.rate_factor instead");
    }
    if (path.startsWith("workload.rate_csv.") && !hasCsv) {
      throw field.createError("has no effect without workload.rate_csv.file");
    }
    Field count = document.get("random_faults").get("count");
    if (path.startsWith("random_faults.")
        && !path.equals(count.path())
        && count.readInt(0, FaultScheduleReader.MAX_FAULTS) == 0) {
      throw field.createError("has no effect while random_faults.count is 0");
    }
    rejectKeyOfPopulations(field, path);
  }

  private void rejectKeyOfPopulations(Field field, String path) {
    List<Field> populations = document.get("populations").readList();
    if (populations.isEmpty()) {
      return;
    }
    if (path.equals("workload.booking_share")
        && populations.stream()
            .noneMatch(
                each -> each.get("journey").isAbsent() && each.get("booking_share").isAbsent())) {
      throw field.createError(
          "has no effect while every population has a journey or its own booking_share");
    }
    for (String key : INHERITED_RIDER_KEYS) {
      Field inherited = document.get("rider").get(key);
      boolean isSet =
          path.startsWith(inherited.path())
              || (path.equals("rider") && !ScenarioDocument.isDefault(inherited));
      if (isSet && populations.stream().noneMatch(each -> each.get("rider").get(key).isAbsent())) {
        throw inherited.createError(
            "has no effect while every population has its own; set populations.N.rider." + key);
      }
    }
  }

  private void rejectReplacedParameters() {
    Field section = document.get("control_parameters");
    for (String key : ControlKeysReader.readParameters(section).keySet()) {
      if (ControlParameters.REPLACED_KEYS.contains(key)) {
        throw new ScenarioException(
            ("%s: control_parameters.%s has no effect, since the control edge-cache has replaced it;"
                    + " remove the key, and use --controls on-without-edge-cache for no gateway cache")
                .formatted(section.value().origin(), key));
      }
    }
  }
}
