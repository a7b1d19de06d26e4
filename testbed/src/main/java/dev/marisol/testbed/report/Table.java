package dev.marisol.testbed.report;

import dev.marisol.checker.result.RunResult;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/** A table of formatted figures with one column for each run. */
record Table(String title, List<Row> rows) {

  record Row(String label, List<String> cells) {}

  /** Builds a table, leaving out each row for which no run has data. */
  static final class Builder {
    private final List<LabelledRun> runs;
    private final List<Row> rows = new ArrayList<>();

    private final Predicate<RunResult> hasData;

    Builder(List<LabelledRun> runs) {
      this(runs, result -> true);
    }

    /** Every cell of a run that fails {@code hasData} is {@link Formats#NO_DATA}. */
    Builder(List<LabelledRun> runs, Predicate<RunResult> hasData) {
      this.hasData = hasData;
      this.runs = runs;
    }

    void addRow(String label, Function<RunResult, String> format) {
      List<String> cells =
          runs.stream()
              .map(LabelledRun::result)
              .map(result -> hasData.test(result) ? format.apply(result) : Formats.NO_DATA)
              .toList();
      if (!cells.stream().allMatch(Formats.NO_DATA::equals)) {
        rows.add(new Row(label, cells));
      }
    }

    Table build(String title) {
      return new Table(title, List.copyOf(rows));
    }
  }
}
