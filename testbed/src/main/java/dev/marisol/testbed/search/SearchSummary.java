package dev.marisol.testbed.search;

import dev.marisol.services.settings.ControlSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The contents of {@code search.json}. {@code incidents} has the worst first. */
record SearchSummary(
    int formatVersion,
    String controls,
    @Nullable String baseline,
    IncidentResult.Counts totals,
    List<IncidentResult> incidents) {
  private static final int FORMAT_VERSION = 2;

  static SearchSummary fromResults(
      ControlSet controls, @Nullable ControlSet baseline, List<IncidentResult> results) {
    return new SearchSummary(
        FORMAT_VERSION,
        controls.name(),
        baseline == null ? null : baseline.name(),
        results.stream()
            .map(IncidentResult::counts)
            .reduce(IncidentResult.Counts.ZERO, IncidentResult.Counts::plus),
        results);
  }
}
