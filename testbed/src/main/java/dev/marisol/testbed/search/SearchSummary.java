package dev.marisol.testbed.search;

import java.util.List;

/** The contents of {@code search.json}. {@code incidents} has the worst first. */
record SearchSummary(
    int formatVersion,
    String controls,
    String baseline,
    IncidentResult.Counts totals,
    List<IncidentResult> incidents) {
  private static final int FORMAT_VERSION = 1;

  static SearchSummary fromResults(String controls, String baseline, List<IncidentResult> results) {
    return new SearchSummary(
        FORMAT_VERSION,
        controls,
        baseline,
        results.stream()
            .map(IncidentResult::counts)
            .reduce(IncidentResult.Counts.ZERO, IncidentResult.Counts::plus),
        results);
  }
}
