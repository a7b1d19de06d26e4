package dev.marisol.testbed.search;

import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.run.ReplayCommands;
import dev.marisol.testbed.scenario.Durations;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Prints the results of a search for a terminal. */
record SearchPrinter(ControlSet controls, @Nullable ControlSet baseline, PrintWriter out) {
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
        "The least possible loss is %,d (%,d bookings). Mean loss above it: %,.1f (%,.1f bookings).%n",
        totals.minLostRequests(),
        totals.minLostBookings(),
        (double) totals.computeAvoidableLoss() / summary.incidents().size(),
        (double) (totals.lostBookings() - totals.minLostBookings()) / summary.incidents().size());
    out.printf(
        "Lost after over 50 ms: %,d. Late failures: %,d, and %,d exempt.%n",
        totals.slowLostRequests(), totals.lateFailures(), totals.exemptLateFailures());
    out.printf(
        "Incidents that did not recover: %,d.%n",
        summary.incidents().stream().filter(IncidentResult::failsToRecover).count());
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
          "   %s lost %,d requests (%,d bookings), %,d above the least possible loss%s%n",
          controls,
          result.counts().lostRequests(),
          result.counts().lostBookings(),
          result.counts().computeAvoidableLoss(),
          formatBaselineLoss(result));
    }
    result.problems().forEach(problem -> out.println("   " + problem));
    result.faults().forEach(fault -> out.println("   - " + fault));
    out.println(
        "   "
            + ReplayCommands.formatCommand(
                scenarioFile, baseline == null ? List.of(controls) : List.of(baseline, controls)));
  }

  private String formatBaselineLoss(IncidentResult result) {
    Long loss = result.minBaselineLostRequests();
    return loss == null
        ? ""
        : "; %s lost %s%,d"
            .formatted(baseline, loss < result.counts().lostRequests() ? "" : "at least ", loss);
  }
}
