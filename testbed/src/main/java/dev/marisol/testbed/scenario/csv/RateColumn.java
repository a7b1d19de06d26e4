package dev.marisol.testbed.scenario.csv;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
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
import java.util.stream.IntStream;

/**
 * Converts the cells of a rate column to requests/s.
 *
 * @param notes the cells outside the column that may state its unit or multiplier
 * @param bucketSeconds supplies the time between two rows, for {@link RateUnit#PER_ROW}
 */
record RateColumn(
    List<Cell> notes, String header, RateCsv.Options options, DoubleSupplier bucketSeconds) {
  private static final Set<String> MISSING_VALUES =
      Set.of("", "null", "nan", "undefined", "n/a", "na", "#n/a", "-");

  /** Group 1 is the number, and group 2 its multiplier and unit. */
  private static final Pattern RATE = Pattern.compile("(.*[0-9]) ?([A-Za-z/ ]*)");

  private static final String MALFORMED_CAUSE = "is not a rate such as 45000, 45.2K or 45.2K req/s";

  /** How the number of a cell is read. */
  private record Scale(RateUnit unit, double multiplier) {}

  static boolean isMissing(Cell cell) {
    return MISSING_VALUES.contains(cell.text().toLowerCase(Locale.ROOT));
  }

  List<Double> parseRates(List<Cell> cells) {
    // The header "rate" means what the scenario key of that name does.
    boolean hasDefaultUnit = header.equalsIgnoreCase("rate");
    RateLabel label = RateLabel.parseLabel(hasDefaultUnit ? "req/s" : header);
    Set<Scale> scales = new LinkedHashSet<>();
    Optional<RateUnit> columnUnit = Optional.ofNullable(options.rateUnit()).or(label::findUnit);
    double secondsPerRow = options.rateUnit() == RateUnit.PER_ROW ? bucketSeconds.getAsDouble() : 1;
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
      double unitSeconds =
          switch (unit) {
            case PER_SECOND -> 1;
            case PER_MINUTE -> 60;
            case PER_HOUR -> 3600;
            case PER_ROW -> secondsPerRow;
          };
      scales.add(new Scale(unit, label.multiplier() * cellLabel.multiplier()));
      numberCells.add(new Cell(cell.rowNumber(), matcher.group(1)));
      multipliers.add(label.multiplier() * cellLabel.multiplier() / unitSeconds);
    }
    if (options.rateUnit() == null) {
      boolean isUnitAssumed =
          hasDefaultUnit
              && cellLabels.values().stream().anyMatch(cellLabel -> cellLabel.findUnit().isEmpty());
      notes.forEach(note -> rejectConflict(note, scales, isUnitAssumed));
    }
    List<BigDecimal> numbers = NumberColumn.parseNumbers(numberCells, options.decimalSeparator());
    return IntStream.range(0, numbers.size())
        .mapToObj(index -> numbers.get(index).multiply(BigDecimal.valueOf(multipliers.get(index))))
        .map(rate -> rate.setScale(6, RoundingMode.HALF_UP).doubleValue())
        .toList();
  }

  /** A note such as {@code Figures in thousands} may or may not describe the rate column. */
  private static void rejectConflict(Cell note, Set<Scale> scales, boolean isUnitAssumed) {
    RateNote parsedNote = RateNote.parseNote(note.text());
    RateLabel label = parsedNote.label();
    if (label.multiplier() != 1
        && scales.stream().noneMatch(scale -> scale.multiplier() == label.multiplier())) {
      throw new RateCsvException(
          note,
          "has a multiplier above, below or beside the rates; move it into their header, or set"
              + " workload.rate_csv.rate_unit, and workload.rate_factor if the multiplier applies");
    }
    if (!scales.stream()
        .map(scale -> Optional.of(scale.unit()))
        .toList()
        .containsAll(label.periods())) {
      throw new RateCsvException(
          note,
          "has another unit than the rates; move it into their header, or set workload.rate_csv.rate_unit");
    }
    if ((isUnitAssumed ? parsedNote.mayStateUnit() : parsedNote.mayCountOverPeriod())
        || (parsedNote.hasUnknownMultiplier()
            && scales.stream().allMatch(scale -> scale.multiplier() == 1))) {
      throw new RateCsvException(
          note,
          "has a duration, count or unit that may describe the rates; set"
              + " workload.rate_csv.rate_unit, and workload.rate_factor if they need a multiplier");
    }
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
