package dev.marisol.testbed.scenario.csv;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.DoubleSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Converts the cells of a rate column to requests/s.
 *
 * @param bucketSeconds supplies the time between two rows, for {@link RateUnit#PER_ROW}
 */
record RateColumn(String header, RateCsv.Options options, DoubleSupplier bucketSeconds) {
  private static final Set<String> MISSING_VALUES =
      Set.of("", "null", "nan", "undefined", "n/a", "na", "#n/a", "-");

  /** Group 1 is the number, group 2 an SI prefix and group 3 the unit. */
  private static final Pattern RATE = Pattern.compile("(.*[0-9]) ?(K|k|Mil|M)? ?([a-z/ ]+)?");

  private static final String MALFORMED_CAUSE = "is not a rate such as 45000, 45.2K or 45.2K req/s";

  static boolean isMissing(Cell cell) {
    return MISSING_VALUES.contains(cell.text().toLowerCase(Locale.ROOT));
  }

  List<Double> parseRates(List<Cell> cells) {
    Optional<RateUnit> columnUnit =
        Optional.ofNullable(options.rateUnit()).or(this::findHeaderUnit);
    double secondsPerRow = options.rateUnit() == RateUnit.PER_ROW ? bucketSeconds.getAsDouble() : 1;
    List<Cell> numberCells = new ArrayList<>();
    List<Double> multipliers = new ArrayList<>();
    for (Cell cell : cells) {
      Matcher matcher = RATE.matcher(cell.text());
      if (!matcher.matches()) {
        throw new RateCsvException(cell, MALFORMED_CAUSE);
      }
      RateUnit unit =
          matcher.group(3) == null
              ? columnUnit.orElseThrow(() -> createMissingUnitError(cell))
              : readCellUnit(cell, matcher.group(3));
      double unitSeconds =
          switch (unit) {
            case PER_SECOND -> 1;
            case PER_MINUTE -> 60;
            case PER_HOUR -> 3600;
            case PER_ROW -> secondsPerRow;
          };
      String prefix = matcher.group(2);
      numberCells.add(new Cell(cell.rowNumber(), matcher.group(1)));
      multipliers.add((prefix == null ? 1 : prefix.startsWith("M") ? 1e6 : 1e3) / unitSeconds);
    }
    List<BigDecimal> numbers = NumberColumn.parseNumbers(numberCells, options.decimalSeparator());
    return IntStream.range(0, numbers.size())
        .mapToObj(index -> numbers.get(index).multiply(BigDecimal.valueOf(multipliers.get(index))))
        .map(rate -> rate.setScale(6, RoundingMode.HALF_UP).doubleValue())
        .toList();
  }

  /** The header {@code rate} means what the scenario key of that name does. */
  private Optional<RateUnit> findHeaderUnit() {
    return header.equalsIgnoreCase("rate")
        ? Optional.of(RateUnit.PER_SECOND)
        : RateUnit.findUnit(header);
  }

  private RateUnit readCellUnit(Cell cell, String text) {
    RateUnit unit =
        RateUnit.findUnit(text.startsWith("/") ? "requests" + text : text)
            .orElseThrow(() -> new RateCsvException(cell, MALFORMED_CAUSE));
    if (options.rateUnit() != null && options.rateUnit() != unit) {
      throw new RateCsvException(cell, "has another unit than workload.rate_csv.rate_unit");
    }
    return unit;
  }

  private RateCsvException createMissingUnitError(Cell cell) {
    return new RateCsvException(
        cell,
        "has no unit, nor has its header \"%.80s\"; set workload.rate_csv.rate_unit to"
                .formatted(header)
            + " per_second, per_minute, per_hour, or per_row for a count per bucket");
  }
}
