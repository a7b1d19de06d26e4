package dev.marisol.testbed.report;

import dev.marisol.checker.result.RunResult;
import dev.marisol.testbed.run.RunNotes;

/** A checked run, with the name that tells it from the other runs of a report. */
record LabelledRun(String label, RunResult result, RunNotes notes) {}
