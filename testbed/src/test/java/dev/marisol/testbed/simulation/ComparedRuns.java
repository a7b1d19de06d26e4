package dev.marisol.testbed.simulation;

import dev.marisol.testbed.run.JsonFiles;
import java.io.IOException;

/** The real runs in journal/cpu-limits.md and journal/backlog-cost.md, with which tests compare. */
final class ComparedRuns {
  private ComparedRuns() {}

  /** Returns the calibration of the nodes that made those runs. Later nodes use less CPU. */
  static CpuCosts readCosts() throws IOException {
    return JsonFiles.readResource(CpuCosts.class, "/cpu-costs-of-compared-runs.json");
  }
}
