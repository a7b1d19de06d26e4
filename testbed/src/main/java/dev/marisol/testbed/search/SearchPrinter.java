package dev.marisol.testbed.search;

import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.run.ReplayCommands;
import dev.marisol.testbed.scenario.Durations;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;

/** Prints the results of a search for a terminal. */
record SearchPrinter(ControlSet controls, ControlSet baseline, PrintWriter out) {
  void printTotals(SearchSummary summary) {
    IncidentResult.Counts totals = summary.totals();
    out.printf(
        "%nControls %s lost %,d of %,d requests (%,d bookings) in %,d incidents.%n",
        controls,
        totals.lostRequests(),
        totals.requests(),
        totals.lostBookings(),
        summary.incidents().size());
    out.printf(
        "Late failures: %,d, and %,d exempt.%n",
        totals.lateFailures(), totals.exemptLateFailures());
    for (Severity severity : Severity.values()) {
      out.printf(
          "%,7d %s%n",
          summary.incidents().stream().filter(result -> result.severity() == severity).count(),
          severity.getDescription());
    }
  }

  void printTrial(int rank, Trial trial, Path scenarioFile) {
    IncidentResult result = trial.result();
    out.printf(
        "%n%d. Seed %d, %,.0f requests/s, rider timeout %s: %s%n",
        rank,
        result.seed(),
        trial.scenario().workload().rateProfile().getMaxRate(),
        Durations.format(trial.scenario().rider().calls().timeout()),
        result.severity().getDescription());
    if (result.counts().lostRequests() > 0) {
      out.printf(
          "   %s lost %,d requests (%,d bookings); %s lost %s%,d%n",
          controls,
          result.counts().lostRequests(),
          result.counts().lostBookings(),
          baseline,
          result.getExcessLoss() > 0 ? "" : "at least ",
          result.minBaselineLostRequests());
    }
    result.problems().forEach(problem -> out.println("   " + problem));
    result.faults().forEach(fault -> out.println("   - " + fault));
    out.println("   " + ReplayCommands.formatCommand(scenarioFile, List.of(baseline, controls)));
  }
}
