package dev.marisol.testbed.report;

import dev.marisol.checker.result.Figures;
import java.util.ArrayList;
import java.util.List;

/**
 * The charts of a page, on one time axis.
 *
 * @param firstSecond the start of the second that the first value of each series describes
 * @param bands the faults and actions of all runs, which the page numbers from 1
 */
record Timelines(long firstSecond, int secondCount, List<Band> bands, List<Chart> charts) {

  /** The input from one run: its figures for each second. */
  record Source(String label, List<Figures> timeline, List<Band> bands) {}

  record Chart(String title, String note, ChartDefinition.Axis axis, List<Series> series) {}

  /** {@code lineIndex} selects the dash pattern. */
  record Series(String label, int runIndex, int lineIndex, List<Double> values) {}

  /** Charts {@code sources}, leaving out each series and chart that has no data. */
  static Timelines create(
      List<ChartDefinition> definitions, long firstSecond, List<Source> sources) {
    return new Timelines(
        firstSecond,
        sources.stream().mapToInt(source -> source.timeline().size()).max().orElse(0),
        Band.mergeRuns(sources.stream().flatMap(source -> source.bands().stream()).toList()),
        definitions.stream()
            .map(definition -> createChart(definition, sources))
            .filter(chart -> !chart.series().isEmpty())
            .toList());
  }

  private static Chart createChart(ChartDefinition definition, List<Source> sources) {
    List<Series> series = new ArrayList<>();
    for (int runIndex = 0; runIndex < sources.size(); runIndex++) {
      Source source = sources.get(runIndex);
      for (ChartDefinition.Line line : definition.lines()) {
        List<Double> values =
            source.timeline().stream()
                .map(row -> NoAnswer.toFileValue(row.get(line.figure())))
                .toList();
        if (values.stream().anyMatch(line::hasData)) {
          String label =
              line.label().isEmpty() ? source.label() : source.label() + ": " + line.label();
          series.add(new Series(label, runIndex, definition.lines().indexOf(line), values));
        }
      }
    }
    return new Chart(definition.title(), definition.note(), definition.axis(), series);
  }
}
