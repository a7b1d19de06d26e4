package dev.marisol.testbed.report;

import static dev.marisol.testbed.report.Formats.formatLoss;
import static dev.marisol.testbed.report.Formats.formatMillis;
import static dev.marisol.testbed.report.Formats.formatName;
import static dev.marisol.testbed.report.Formats.formatNumber;
import static dev.marisol.testbed.report.Formats.formatPercent;

import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.result.Figure;
import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.Verdict;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;

/**
 * Prints the runs side by side, the verdict, each reason for a nonzero exit status, and the
 * explanations.
 */
final class TerminalSummary {
  private static final int COLUMN_GAP = 3;

  private TerminalSummary() {}

  static void printSummary(List<LabelledRun> runs, PrintWriter out) {
    List<RunDescription> descriptions = runs.stream().map(run -> run.result().run()).toList();
    List<Ranking.Row> ranking = Ranking.createRows(runs);

    List<String> lines = new ArrayList<>();
    lines.add(
        Headline.describeScenarios(descriptions)
            + " ("
            + String.join(", ", Headline.describeSettings(descriptions))
            + ")");
    lines.add("");
    lines.addAll(
        ranking.isEmpty()
            ? alignTable("controls", createTable(runs), runs)
            : alignColumns(
                ranking.stream().map(Ranking.Row::cells).toList(),
                column -> ranking.get(0).isFigureColumn(column)));
    if (ranking.isEmpty()) {
      for (Table table : PopulationReport.createTables(runs)) {
        lines.add("");
        lines.addAll(alignTable(table.title(), table, runs));
      }
    } else if (runs.stream().anyMatch(run -> !PopulationReport.listLines(run.result()).isEmpty())) {
      // A column for each of many variants would not fit a terminal.
      lines.add("");
      for (LabelledRun run : runs) {
        PopulationReport.listLines(run.result())
            .forEach(line -> lines.add(run.label() + ": " + line));
      }
    }
    for (LabelledRun run : runs) {
      lines.addAll(ServiceReport.listKindLines(run));
    }
    lines.add("");
    lines.add(Headline.describeVerdicts(runs));
    for (LabelledRun run : runs) {
      for (Assertion assertion : Assertion.assessRun(run.result())) {
        if (assertion.status().exitStatus != 0) {
          lines.add("%s: %s: %s".formatted(run.label(), assertion.name(), assertion.message()));
          assertion.examples().forEach(example -> lines.add("  " + example));
        }
      }
    }
    runs.stream()
        .flatMap(run -> run.result().warnings().stream())
        .distinct()
        .forEach(warning -> lines.add("Warning: " + warning));
    // The report explains every variant. The first is usually the baseline.
    for (LabelledRun run : ranking.isEmpty() ? runs : runs.subList(0, 1)) {
      List<String> steps = run.result().explanation().formatLines();
      if (!steps.isEmpty()) {
        lines.add("");
        lines.add(
            run.label()
                + (run.result().verdict() == Verdict.RECOVERED
                    ? ": why requests were lost"
                    : ": why it did not recover"));
        steps.forEach(step -> lines.add("  " + step));
      }
    }
    out.println();
    lines.stream().map(Formats::replaceControlCharacters).forEach(out::println);
    out.flush();
  }

  private static Table createTable(List<LabelledRun> runs) {
    Table.Builder table = new Table.Builder(runs);
    table.addRow("verdict", result -> formatName(result.verdict()));
    table.addRow(
        "recovery time from the trigger's end",
        result -> formatNumber(result.recoverySeconds(), 1, " s"));
    table.addRow(
        "recovery time from the trigger's start",
        result -> formatNumber(result.outageSeconds(), 1, " s"));
    if (runs.stream().anyMatch(run -> !run.result().actions().isEmpty())) {
      table.addRow(
          "recovery time from the first action",
          result -> formatNumber(result.actionRecoverySeconds(), 1, " s"));
    }
    table.addRow("requests", result -> formatLoss(result, result.countWelcomeRequests()));
    table.addRow("lost requests", result -> formatLoss(result, result.countWelcomeLostRequests()));

    table.addRow("lost bookings", result -> formatLoss(result, result.countWelcomeLostBookings()));
    table.addRow("lost journeys", PopulationReport::formatLostJourneys);
    table.addRow(PopulationReport.UNWELCOME_LOSS, PopulationReport::formatUnwelcomeLoss);
    table.addRow("seats sold", PopulationReport::formatSeatsSold);
    table.addRow("least possible loss (bookings)", Formats::formatMinLoss);
    table.addRow(
        "requests lost after over 50 ms",
        result -> formatLoss(result, result.loss().slowLostRequests()));
    table.addRow("p99 latency, worst second", Formats::formatMaxP99Latency);
    table.addRow("late failures", result -> formatLoss(result, result.refusals().lateFailures()));
    table.addRow(
        "exempt late failures",
        result -> formatLoss(result, result.refusals().exemptLateFailures()));
    if (runs.stream().anyMatch(run -> run.result().refusals().supersededAttempts() > 0)) {
      table.addRow(
          "superseded attempts",
          result -> formatLoss(result, result.refusals().supersededAttempts()));
    }
    table.addRow("slowest refusal, not exempt", Formats::formatSlowestRefusal);
    table.addRow(
        "store attempts per request, worst 10 s",
        result -> formatNumber(result.amplification().perRequest(), 2, ""));
    table.addRow(
        "store attempts per first attempt, worst 10 s",
        result -> formatNumber(result.amplification().perFirstAttempt(), 2, ""));
    table.addRow(
        "before: hit ratio",
        result -> formatPercent(result.periods().preTrigger().get(Figure.HIT_RATIO)));
    table.addRow(
        "before: store utilization",
        result -> formatPercent(result.periods().preTrigger().get(Figure.STORE_UTILIZATION)));
    table.addRow(
        "before: p99 latency",
        result -> formatMillis(result.periods().preTrigger().get(Figure.P99_LATENCY_MS)));
    table.addRow(
        "before: CPU per request",
        result ->
            formatNumber(result.periods().preTrigger().get(Figure.CPU_US_PER_REQUEST), 1, " us"));
    table.addRow(
        "final: goodput", result -> formatPercent(result.periods().last().get(Figure.GOODPUT)));
    table.addRow(
        "final: store utilization",
        result -> formatPercent(result.periods().last().get(Figure.STORE_UTILIZATION)));
    table.addRow(
        "final: busiest shard",
        result -> formatPercent(result.periods().last().get(Figure.BUSIEST_SHARD_UTILIZATION)));
    table.addRow(
        "final: wasted store work",
        result -> formatPercent(result.periods().last().get(Figure.STORE_WASTED_SHARE)));
    for (Promise promise : Promise.values()) {
      table.addRow(formatName(promise), result -> formatName(result.getPromise(promise).status()));
    }
    return table.build("Summary");
  }

  private static List<String> alignTable(String heading, Table table, List<LabelledRun> runs) {
    Table.Row headings = new Table.Row(heading, runs.stream().map(LabelledRun::label).toList());
    return alignColumns(
        Stream.concat(Stream.of(headings), table.rows().stream())
            .map(row -> Stream.concat(Stream.of(row.label()), row.cells().stream()).toList())
            .toList(),
        column -> column > 0);
  }

  private static List<String> alignColumns(List<List<String>> rows, IntPredicate isRightAligned) {
    return rows.stream()
        .map(
            cells ->
                IntStream.range(0, cells.size())
                    .mapToObj(
                        column -> {
                          int width =
                              rows.stream()
                                  .mapToInt(row -> row.get(column).length())
                                  .max()
                                  .orElseThrow();
                          return isRightAligned.test(column)
                              ? StringUtils.leftPad(cells.get(column), width)
                              : StringUtils.rightPad(cells.get(column), width);
                        })
                    .collect(Collectors.joining(" ".repeat(COLUMN_GAP)))
                    .stripTrailing())
        .toList();
  }
}
