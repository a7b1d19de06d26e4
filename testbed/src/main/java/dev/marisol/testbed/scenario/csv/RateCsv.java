package dev.marisol.testbed.scenario.csv;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;

import dev.marisol.testbed.scenario.Durations;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a series of time and request rate as Grafana or a spreadsheet exports it.
 *
 * <p>Times may be dates, clock, epoch or elapsed times, in either order. Rates may be {@code
 * 45,200} or {@code 45.2K req/s}. The header or the cells state the unit, as in {@code rps}, {@code
 * K requests per minute} or {@code time (s)}. So does a series that is named {@code
 * sum(rate(...))}, {@code sum:metric{...}.as_rate()} or {@code RequestCount}. The header {@code
 * rate} means requests/s. UTF-16, semicolons and tabs are accepted.
 *
 * <p>Titles, comments, footers and text columns are skipped, unless {@link Notes} finds that they
 * may give the rates another unit or multiplier. Then {@code rate_unit} is needed, which must agree
 * with the header.
 */
public final class RateCsv {
  /** The keys of {@code workload.rate_csv}; the file itself must settle each null option. */
  public record Options(
      @Nullable String timeColumn,
      @Nullable String rateColumn,
      @Nullable String timeFormat,
      @Nullable RateUnit rateUnit,
      @Nullable Character decimalSeparator,
      int maxRows) {}

  /** {@code rate} requests/s at {@code elapsed} after the earliest row. */
  public record Row(Duration elapsed, double rate) {}

  /**
   * What a file holds.
   *
   * @param rows the rows that have a rate, in ascending time order
   * @param skippedRows the text of each other row by its number, except the header and empty rows
   */
  public record Contents(List<Row> rows, SortedMap<Long, String> skippedRows) {}

  private RateCsv() {}

  /**
   * Reads {@code file}.
   *
   * @throws RateCsvException if the file is malformed or can be read in two ways
   */
  public static Contents readFile(Path file, Options options) throws IOException {
    Table table = Table.read(file, options.maxRows());
    int timeIndex = findTimeColumn(table, options.timeColumn());
    int rateIndex = findRateColumn(table, options.rateColumn(), timeIndex);
    // Grafana exports a missed scrape as an empty cell; the profile interpolates across it.
    Predicate<List<Cell>> hasRate = row -> !RateColumn.isMissing(row.get(rateIndex));
    Predicate<List<Cell>> hasTime = row -> Table.isNumeric(row.get(timeIndex));
    int footerIndex = table.rows().size();
    while (footerIndex > 0 && !hasTime.test(table.rows().get(footerIndex - 1))) {
      footerIndex--;
    }
    // Without any time the column is wrong, and its first cell must be reported.
    List<List<Cell>> body = footerIndex == 0 ? table.rows() : table.rows().subList(0, footerIndex);
    List<List<Cell>> footer = table.rows().subList(body.size(), table.rows().size());
    List<List<Cell>> rows = body.stream().filter(hasRate.or(hasTime)).toList();
    List<Cell> rateCells = rows.stream().filter(hasRate).map(row -> row.get(rateIndex)).toList();
    if (rateCells.size() < 2) {
      throw new RateCsvException(
          "needs at least 2 rows with a time and a rate, has " + rateCells.size());
    }
    List<Cell> timeCells = rows.stream().map(row -> row.get(timeIndex)).toList();
    List<Duration> times = TimeColumn.parseTimes(table.header().get(timeIndex), timeCells, options);
    requireMonotonic(timeCells, times);
    Duration start = Collections.min(times);
    Iterator<Double> rates =
        new RateColumn(
                table
                    .withRows(rows)
                    .listNotes(
                        timeIndex,
                        rateIndex,
                        body.stream().filter(hasRate.or(hasTime).negate()).flatMap(List::stream)),
                table.withRows(rows).listRowRemarks(timeIndex, rateIndex),
                footer.stream()
                    .map(row -> new RateColumn.FooterRow(row, row.get(rateIndex)))
                    .toList(),
                table.header().get(rateIndex),
                options,
                () -> getBucketSeconds(timeCells, times))
            .parseRates(rateCells)
            .iterator();
    List<Row> result = new ArrayList<>();
    for (int index = 0; index < rows.size(); index++) {
      if (hasRate.test(rows.get(index))) {
        result.add(new Row(times.get(index).minus(start), rates.next()));
      }
    }
    result.sort(Comparator.comparing(Row::elapsed));
    Stream<List<Cell>> skippedCells =
        Stream.of(
                Stream.of(table.titleCells(), table.commentCells()),
                body.stream().filter(hasRate.negate()),
                footer.stream())
            .flatMap(cells -> cells);
    return new Contents(result, joinCellsByRow(skippedCells.flatMap(List::stream)));
  }

  private static SortedMap<Long, String> joinCellsByRow(Stream<Cell> cells) {
    return cells
        .filter(cell -> !cell.text().isEmpty())
        .collect(groupingBy(Cell::rowNumber, TreeMap::new, mapping(Cell::text, joining(", "))));
  }

  /** Accepts ascending and descending files, but no repeated time or change of direction. */
  private static void requireMonotonic(List<Cell> cells, List<Duration> times) {
    int direction = Integer.signum(times.get(1).compareTo(times.get(0)));
    for (int index = 1; index < times.size(); index++) {
      if (times.get(index).compareTo(times.get(index - 1)) * direction <= 0) {
        throw new RateCsvException(
            cells.get(index),
            "repeats or reverses the time of row %d; sort the rows and keep one series"
                .formatted(cells.get(index - 1).rowNumber()));
      }
    }
  }

  /** Refuses a gap, which could be a longer bucket as well as a missing one. */
  private static double getBucketSeconds(List<Cell> cells, List<Duration> times) {
    Duration bucket = times.get(1).minus(times.get(0));
    for (int index = 2; index < times.size(); index++) {
      if (!times.get(index).minus(times.get(index - 1)).equals(bucket)) {
        throw new RateCsvException(
            cells.get(index),
            "is not %s from the row above; rate_unit per_row needs evenly spaced rows"
                .formatted(Durations.format(bucket.abs())));
      }
    }
    return bucket.abs().toMillis() / 1000.0;
  }

  private static int findTimeColumn(Table table, @Nullable String name) {
    if (name != null) {
      return table.findColumn(name, "time_column");
    }
    List<Integer> columns = table.listFilledColumns();
    List<Integer> named =
        columns.stream().filter(i -> TimeColumn.isTimeHeader(table.header().get(i))).toList();
    return named.isEmpty() ? columns.get(0) : requireOneColumn(table, named, "time_column");
  }

  private static int findRateColumn(Table table, @Nullable String name, int timeIndex) {
    if (name != null) {
      return table.findColumn(name, "rate_column");
    }
    List<Integer> candidates =
        table.listFilledColumns().stream()
            .filter(index -> index != timeIndex)
            .filter(index -> table.rows().stream().anyMatch(row -> Table.isNumeric(row.get(index))))
            .toList();
    return requireOneColumn(table, candidates, "rate_column");
  }

  private static int requireOneColumn(Table table, List<Integer> candidates, String option) {
    if (candidates.size() != 1) {
      throw new RateCsvException(
          "%d columns %s could be the %s; set workload.rate_csv.%s to a name or a number from 1"
              .formatted(
                  candidates.size(),
                  candidates.stream().map(table.header()::get).toList(),
                  option.replace('_', ' '),
                  option));
    }
    return candidates.get(0);
  }
}
