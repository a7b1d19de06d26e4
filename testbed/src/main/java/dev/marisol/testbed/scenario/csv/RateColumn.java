package dev.marisol.testbed.scenario.csv;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.DoubleSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Converts the cells of a rate column to requests/s.
 *
 * @param notes the cells outside the column that may state its unit or multiplier
 * @param rowRemarks the texts of the columns that describe single rows
 * @param footerRows the rows below the last time
 * @param bucketSeconds supplies the time between two rows, for {@link RateUnit#PER_ROW}
 */
record RateColumn(
    List<Cell> notes,
    List<Cell> rowRemarks,
    List<FooterRow> footerRows,
    String header,
    RateCsv.Options options,
    DoubleSupplier bucketSeconds) {
  private static final Set<String> MISSING_VALUES =
      Set.of("", "null", "nan", "undefined", "n/a", "na", "#n/a", "-");

  /** Group 1 is the number, and group 2 its multiplier and unit. */
  private static final Pattern RATE = Pattern.compile("(.*[0-9]) ?([A-Za-z/ ]*)");

  private static final String MALFORMED_CAUSE = "is not a rate such as 45000, 45.2K or 45.2K req/s";

  /** The share by which a spreadsheet's rounded total or mean may differ from the exact one. */
  private static final double SUMMARY_TOLERANCE = 0.005;

  /** How the number of a cell is read. */
  record Scale(RateUnit unit, double multiplier) {}

  /** A row without a time, such as {@code Total,63000}, and its cell in the rate column. */
  record FooterRow(List<Cell> cells, Cell rateCell) {}

  static boolean isMissing(Cell cell) {
    return MISSING_VALUES.contains(cell.text().toLowerCase(Locale.ROOT));
  }

  List<Double> parseRates(List<Cell> cells) {
    Optional<RateUnit> queryUnit = findQueryUnit();
    // The header "rate" means what the scenario key of that name does.
    boolean hasDefaultUnit = header.equalsIgnoreCase("rate");
    RateLabel label =
        RateLabel.parseLabel(hasDefaultUnit || queryUnit.isPresent() ? "req/s" : header);
    if (options.rateUnit() != null && !hasDefaultUnit) {
      requireUnitOfHeader(
          options.rateUnit(), queryUnit.isPresent() ? List.of(queryUnit) : label.periods());
    }
    Set<Scale> scales = new LinkedHashSet<>();
    Optional<RateUnit> columnUnit =
        Optional.ofNullable(options.rateUnit()).or(() -> queryUnit).or(label::findUnit);
    double secondsPerRow =
        columnUnit.equals(Optional.of(RateUnit.PER_ROW)) ? bucketSeconds.getAsDouble() : 1;
    Map<String, RateLabel> cellLabels = new HashMap<>();
    List<Cell> numberCells = new ArrayList<>();
    List<Double> multipliers = new ArrayList<>();
    for (Cell cell : cells) {
      Matcher matcher = RATE.matcher(cell.text());
      if (!matcher.matches()) {
        throw new RateCsvException(cell, MALFORMED_CAUSE);
      }
      String suffix = matcher.group(2);
      RateLabel cellLabel = cellLabels.computeIfAbsent(suffix, RateColumn::parseSuffix);
      if (!cellLabel.unknownWords().isEmpty()) {
        throw new RateCsvException(cell, MALFORMED_CAUSE);
      }
      if (!suffix.isEmpty() && label.multiplier() != 1) {
        throw new RateCsvException(
            cell,
            "has its own unit or multiplier below the multiplier of the header \"%.80s\"; remove one"
                .formatted(header));
      }
      RateUnit unit =
          cellLabel
              .findUnit()
              .or(() -> columnUnit)
              .orElseThrow(() -> createMissingUnitError(cell, label));
      if (options.rateUnit() != null && options.rateUnit() != unit) {
        throw new RateCsvException(cell, "has another unit than workload.rate_csv.rate_unit");
      }
      double unitSeconds = unit.getSeconds(() -> secondsPerRow);
      scales.add(new Scale(unit, label.multiplier() * cellLabel.multiplier()));
      numberCells.add(new Cell(cell.rowNumber(), matcher.group(1)));
      multipliers.add(label.multiplier() * cellLabel.multiplier() / unitSeconds);
    }
    List<BigDecimal> numbers = NumberColumn.parseNumbers(numberCells, options.decimalSeparator());
    if (options.rateUnit() == null) {
      checkNotes(
          cells,
          scales,
          hasDefaultUnit
              && cellLabels.values().stream().anyMatch(suffix -> suffix.findUnit().isEmpty()));
    }
    return IntStream.range(0, numbers.size())
        .mapToObj(index -> numbers.get(index).multiply(BigDecimal.valueOf(multipliers.get(index))))
        .map(rate -> rate.setScale(6, RoundingMode.HALF_UP).doubleValue())
        .toList();
  }

  /** {@code rate_unit} settles what a file leaves open, and cannot overrule its header. */
  private void requireUnitOfHeader(RateUnit option, List<Optional<RateUnit>> headerPeriods) {
    if (headerPeriods.size() != 1 || headerPeriods.get(0).isEmpty()) {
      return;
    }
    RateUnit stated = headerPeriods.get(0).orElseThrow();
    if (stated.getSeconds(bucketSeconds) != option.getSeconds(bucketSeconds)) {
      throw new RateCsvException(
          "workload.rate_csv.rate_unit is %s, but the header \"%.80s\" means %s; set it to that, or correct the header"
              .formatted(option.getKeyValue(), header, stated.getKeyValue()));
    }
  }

  /** Refuses a note or a footer that may give {@code cells} another unit than {@code scales}. */
  private void checkNotes(List<Cell> cells, Set<Scale> scales, boolean isUnitAssumed) {
    List<Cell> freeTexts = new ArrayList<>(notes);
    List<Cell> statisticNames = new ArrayList<>();
    for (FooterRow row : footerRows) {
      boolean isSummary = isSummary(row.rateCell(), cells);
      // A single word beside a summary is the name of its statistic, in any language.
      row.cells().stream()
          .filter(cell -> !(isSummary && Table.isValue(cell)))
          .forEach(
              cell ->
                  (isSummary && !cell.text().contains(" ") ? statisticNames : freeTexts).add(cell));
    }
    Stream.concat(freeTexts.stream(), statisticNames.stream())
        .forEach(note -> Notes.requireNoUnit(note, scales));
    rowRemarks.forEach(remark -> Notes.requireSameScale(remark, scales));
    if (isUnitAssumed) {
      Notes.requireNoFreeText(freeTexts, scales);
    }
    // A query defines its result, and its export has the tool's own labels around the series.
    if (findQueryUnit().isEmpty()) {
      Stream.concat(freeTexts.stream(), rowRemarks.stream())
          .forEach(note -> Notes.requireNoMagnitude(note, scales));
      freeTexts.forEach(note -> Notes.requireNoScalePhrase(note, scales));
    }
  }

  /** A column called {@code value} is named by the query beside it, as Datadog exports it. */
  private Optional<RateUnit> findQueryUnit() {
    Stream<String> names =
        header.equalsIgnoreCase("value") ? notes.stream().map(Cell::text) : Stream.of(header);
    return names.flatMap(name -> QueryUnit.findUnit(name).stream()).findFirst();
  }

  /**
   * Returns whether {@code candidate} is the sum, mean, minimum or maximum of {@code cells}. Such a
   * number says nothing about the unit, whatever its label and its language.
   */
  private boolean isSummary(Cell candidate, List<Cell> cells) {
    List<Double> rates;
    try {
      rates =
          new RateColumn(notes, rowRemarks, List.of(), header, options, bucketSeconds)
              .parseRates(Stream.concat(cells.stream(), Stream.of(candidate)).toList());
    } catch (RateCsvException e) {
      // The candidate is not written as the rates are, so it remains a note.
      return false;
    }
    double value = rates.get(cells.size());
    DoubleSummaryStatistics series =
        rates.stream().limit(cells.size()).mapToDouble(rate -> rate).summaryStatistics();
    return DoubleStream.of(series.getSum(), series.getAverage(), series.getMin(), series.getMax())
        .anyMatch(summary -> Math.abs(value - summary) <= SUMMARY_TOLERANCE * summary);
  }

  /** A cell may leave out the word for requests, as {@code 45K} and {@code 900/s} do. */
  private static RateLabel parseSuffix(String suffix) {
    return RateLabel.parseLabel(suffix.replaceFirst("^(K|k|Mil|M)? ?(?=/|$)", "$1 requests"));
  }

  private RateCsvException createMissingUnitError(Cell cell, RateLabel label) {
    return new RateCsvException(
        cell,
        (label.periods().isEmpty() || label.unknownWords().isEmpty()
                ? "has no unit, nor has its header \"%.80s\"".formatted(header)
                : "has no unit, and its header \"%.80s\" has the unknown word \"%.40s\""
                    .formatted(header, label.unknownWords().get(0)))
            + "; set workload.rate_csv.rate_unit to per_second, per_minute, per_hour, or per_row for"
            + " a count per bucket, and workload.rate_factor if the numbers need a multiplier");
  }
}
