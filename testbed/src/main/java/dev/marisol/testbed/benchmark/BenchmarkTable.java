package dev.marisol.testbed.benchmark;

import dev.marisol.testbed.report.NoAnswer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;

/** Formats runs as a Markdown table with one row per scenario and control set: its worst values. */
public final class BenchmarkTable {
  private static final String NO_DATA = "-";

  /** Runs that differ in any of these are never merged into one row. */
  private record RowKey(
      String scenario, boolean simulated, double scale, int nodeCount, String controls) {}

  private record Column(
      String title, boolean isNumeric, Function<List<RunRecord>, String> formatter) {}

  private static final List<Column> COLUMNS =
      List.of(
          new Column("scenario", false, runs -> escapeMarkdown(runs.get(0).scenario())),
          new Column("setup", false, runs -> describeSetup(runs.get(0))),
          new Column("controls", false, runs -> escapeMarkdown(runs.get(0).controls())),
          new Column("seeds", false, BenchmarkTable::listSeeds),
          new Column("verdicts", false, BenchmarkTable::countVerdicts),
          createMaxColumn("lost requests", "%,.0f", RunRecord::lostRequests),
          createMaxColumn("lost bookings", "%,.0f", RunRecord::lostBookings),
          createMaxColumn("lost after 50 ms", "%,.0f", RunRecord::slowLostRequests),
          createLatencyColumn("worst p99 ms", RunRecord::maxP99LatencyMs),
          createMaxColumn("recovery s", "%.1f", RunRecord::recoverySeconds),
          createMaxColumn("late failures", "%,.0f", RunRecord::lateFailures),
          createMaxColumn("exempt", "%,.0f", RunRecord::exemptLateFailures),
          createMaxColumn("slowest refusal ms", "%,.1f", RunRecord::maxShedLatencyMs),
          createLatencyColumn("pre-trigger p99 ms", run -> run.preTrigger().p99LatencyMs()),
          createMaxColumn("CPU us/request", "%.1f", run -> run.preTrigger().cpuUsPerRequest()),
          new Column("promises not kept", false, BenchmarkTable::listUnkeptPromises));

  /** Reads a figure that a run may lack. */
  private interface FigureReader {
    @Nullable Double readFigure(RunRecord run);
  }

  private BenchmarkTable() {}

  public static String formatTable(List<RunRecord> runs) {
    Map<RowKey, List<RunRecord>> groups =
        new TreeMap<>(
            Comparator.comparing(RowKey::scenario)
                .thenComparing(RowKey::simulated)
                .thenComparing(RowKey::scale)
                .thenComparing(RowKey::nodeCount)
                .thenComparing(key -> !key.controls().matches("(off|on)(-.*)?"))
                .thenComparing(RowKey::controls));
    for (RunRecord run : runs) {
      RowKey key =
          new RowKey(run.scenario(), run.simulated(), run.scale(), run.nodeCount(), run.controls());
      groups.computeIfAbsent(key, absent -> new ArrayList<>()).add(run);
    }
    List<List<String>> columns =
        COLUMNS.stream().map(column -> formatColumn(column, groups.values())).toList();
    return IntStream.range(0, groups.size() + 2)
        .mapToObj(
            row ->
                columns.stream()
                    .map(cells -> cells.get(row))
                    .collect(Collectors.joining(" | ", "| ", " |\n")))
        .collect(Collectors.joining());
  }

  /** Returns the title, the separator and one cell per group, all of one width. */
  private static List<String> formatColumn(Column column, Collection<List<RunRecord>> groups) {
    List<String> cells = new ArrayList<>(List.of(column.title()));
    groups.forEach(group -> cells.add(column.formatter().apply(group)));
    int width = cells.stream().mapToInt(String::length).max().orElseThrow();
    cells.add(1, "-".repeat(width - 1) + (column.isNumeric() ? ":" : "-"));
    cells.replaceAll(
        cell ->
            column.isNumeric()
                ? StringUtils.leftPad(cell, width)
                : StringUtils.rightPad(cell, width));
    return cells;
  }

  private static Column createMaxColumn(String title, String format, FigureReader reader) {
    return new Column(
        title,
        true,
        runs ->
            findMaximum(runs, reader)
                .map(value -> String.format(Locale.ROOT, format, value))
                .orElse(NO_DATA));
  }

  private static Column createLatencyColumn(String title, FigureReader reader) {
    return new Column(
        title,
        true,
        runs ->
            findMaximum(runs, reader).map(millis -> formatLatency(millis, runs)).orElse(NO_DATA));
  }

  private static String formatLatency(double millis, List<RunRecord> runs) {
    boolean isLowerBound = runs.stream().anyMatch(RunRecord::omitsUnanswered);
    return NoAnswer.matchesLatency(millis)
        ? NoAnswer.TEXT
        : String.format(Locale.ROOT, isLowerBound ? "at least %,.1f" : "%,.1f", millis);
  }

  /** A figure that any run lacks has no worst value. */
  private static Optional<Double> findMaximum(List<RunRecord> runs, FigureReader reader) {
    List<Double> values = runs.stream().map(reader::readFigure).filter(Objects::nonNull).toList();
    return values.size() < runs.size() ? Optional.empty() : Optional.of(Collections.max(values));
  }

  /** Escapes what starts markup, a link or a cell in CommonMark and its GitHub extensions. */
  private static String escapeMarkdown(String text) {
    return text.replaceAll("[\\\\`*_\\[\\]<>&|~$@:]", "\\\\$0").replaceAll("\\p{Cc}", " ");
  }

  private static String describeSetup(RunRecord run) {
    return "%s, %d nodes, scale %s"
        .formatted(run.simulated() ? "simulated" : "real", run.nodeCount(), run.scale());
  }

  private static String listSeeds(List<RunRecord> runs) {
    return runs.stream()
        .map(RunRecord::seed)
        .sorted()
        .map(String::valueOf)
        .collect(Collectors.joining(","));
  }

  private static String countVerdicts(List<RunRecord> runs) {
    Map<String, Long> counts =
        runs.stream()
            .collect(
                Collectors.groupingBy(RunRecord::verdict, TreeMap::new, Collectors.counting()));
    return counts.entrySet().stream()
        .map(entry -> entry.getValue() + " " + entry.getKey())
        .collect(Collectors.joining(", "));
  }

  private static String listUnkeptPromises(List<RunRecord> runs) {
    Stream<String> promises =
        runs.stream()
            .flatMap(run -> run.promises().entrySet().stream())
            .filter(promise -> List.of("fail", "unknown").contains(promise.getValue()))
            .map(
                promise ->
                    promise.getKey() + (promise.getValue().equals("unknown") ? " (unknown)" : ""));
    Stream<String> expectations =
        runs.stream()
            .flatMap(run -> run.unmet().stream().filter(name -> !run.promises().containsKey(name)));
    return Stream.concat(promises, expectations)
        .distinct()
        .sorted()
        .collect(Collectors.joining(", "));
  }
}
