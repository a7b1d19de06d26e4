package dev.marisol.testbed.scenario.csv;

import dev.marisol.testbed.scenario.Durations;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses a column of timestamps, clock times, epoch times or elapsed times. */
final class TimeColumn {
  private static final Pattern NUMBER = Pattern.compile("[0-9][0-9.,' ]*([eE]\\+?[0-9]+)?");
  private static final Map<String, Duration> UNITS =
      Map.of(
          "nanoseconds", Duration.ofNanos(1),
          "microseconds", Duration.ofNanos(1_000),
          "milliseconds", Duration.ofMillis(1),
          "seconds", Duration.ofSeconds(1),
          "minutes", Duration.ofMinutes(1),
          "hours", Duration.ofHours(1),
          "days", Duration.ofDays(1));

  private static final Map<String, String> UNITS_BY_ABBREVIATION =
      Map.of(
          "ns",
          "nanoseconds",
          "us",
          "microseconds",
          "ms",
          "milliseconds",
          "millis",
          "milliseconds",
          "s",
          "seconds",
          "sec",
          "seconds",
          "secs",
          "seconds",
          "min",
          "minutes",
          "mins",
          "minutes",
          "h",
          "hours");

  /** Words that say only that a column holds times. */
  private static final Pattern NEUTRAL_WORDS =
      Pattern.compile("\\b(time|timestamp|date|datetime|elapsed|offset|epoch|unix|at|in|t|ts)\\b");

  /**
   * Epoch seconds of the years 2001 to 2033. Such a time starts with 1 in every unit, so no date
   * without separators, such as 20270108180000, is in the range.
   */
  private static final double MIN_EPOCH_SECONDS = 1e9;

  private static final double MAX_EPOCH_SECONDS = 2e9;

  private static final List<String> DATE_PATTERNS =
      List.of(
          "uuuu-M-d",
          "uuuu/M/d",
          "M/d/uuuu",
          "d/M/uuuu",
          "M/d/uu",
          "d/M/uu",
          "d.M.uuuu",
          "d.M.uu",
          "d-M-uuuu",
          "d MMM uuuu",
          "d-MMM-uuuu",
          "d-MMM-uu",
          "d MMMM uuuu",
          "MMM d, uuuu",
          "MMMM d, uuuu");

  private TimeColumn() {}

  /** Returns whether {@code header} has only words for time, or a unit of time. */
  static boolean isTimeHeader(String header) {
    return !header.isEmpty()
        && (removeNeutralWords(header).isEmpty() || findHeaderUnit(header).isPresent());
  }

  /** Returns each time relative to the first cell. */
  static List<Duration> parseTimes(String header, List<Cell> cells, RateCsv.Options options) {
    String format = options.timeFormat();
    if (format == null
        ? NUMBER.matcher(cells.get(0).text()).matches()
        : UNITS.containsKey(format)) {
      List<BigDecimal> numbers = NumberColumn.parseNumbers(cells, options.decimalSeparator());
      Duration unit =
          format == null
              ? findHeaderUnit(header).orElseGet(() -> getEpochUnit(cells.get(0), numbers.get(0)))
              : Objects.requireNonNull(UNITS.get(format));
      // Rounded to milliseconds, since a spreadsheet's serial date is no more exact.
      return numbers.stream()
          .map(number -> toSeconds(number.subtract(numbers.get(0)), unit))
          .map(seconds -> Duration.ofMillis(Math.round(1000 * seconds)))
          .toList();
    }
    return Interpretations.selectUnique(
        cells,
        listParsers(format),
        times -> times.stream().map(time -> time.minus(times.get(0))).toList(),
        "is not a time in a known notation or in that of the rows above it; set"
            + " workload.rate_csv.time_format to a pattern such as \"dd/MM/yyyy HH:mm\"",
        "has two readings (day or month first, or hours or minutes first); set"
            + " workload.rate_csv.time_format to a pattern such as \"dd/MM/yyyy HH:mm\" or \"HH:mm\"");
  }

  private static String removeNeutralWords(String header) {
    return NEUTRAL_WORDS.matcher(Table.splitWords(header)).replaceAll("").strip();
  }

  private static Optional<Duration> findHeaderUnit(String header) {
    String word = removeNeutralWords(header);
    return Optional.ofNullable(
        UNITS.get(
            UNITS_BY_ABBREVIATION.getOrDefault(word, word.endsWith("s") ? word : word + "s")));
  }

  private static Duration getEpochUnit(Cell cell, BigDecimal number) {
    return UNITS.values().stream()
        .filter(unit -> toSeconds(number, unit) >= MIN_EPOCH_SECONDS)
        .filter(unit -> toSeconds(number, unit) < MAX_EPOCH_SECONDS)
        .findFirst()
        .orElseThrow(
            () ->
                new RateCsvException(
                    cell,
                    "has no unit, nor has its header; set workload.rate_csv.time_format to a unit such as"
                        + " seconds, minutes or days, or to a pattern such as yyyyMMddHHmmss"));
  }

  private static double toSeconds(BigDecimal count, Duration unit) {
    return count.multiply(BigDecimal.valueOf(unit.toNanos(), 9)).doubleValue();
  }

  private static List<Interpretations.Parser<Duration>> listParsers(@Nullable String pattern) {
    if (pattern != null) {
      try {
        return List.of(createParser(createBuilder().appendPattern(pattern)));
      } catch (IllegalArgumentException e) {
        throw new RateCsvException(
            "workload.rate_csv.time_format must be a unit or a DateTimeFormatter pattern, got \"%s\""
                .formatted(pattern));
      }
    }
    List<Interpretations.Parser<Duration>> parsers = new ArrayList<>();
    parsers.add(Durations::parse);
    parsers.add(
        createParser(
            createBuilder().appendPattern("m:ss").parseDefaulting(ChronoField.HOUR_OF_DAY, 0)));
    for (boolean hasAmPm : List.of(false, true)) {
      parsers.add(createParser(appendTime(createBuilder(), hasAmPm)));
      for (String date : DATE_PATTERNS) {
        parsers.add(
            createParser(appendTime(createBuilder().appendPattern(date + "['T'][,][ ]"), hasAmPm)));
      }
    }
    return parsers;
  }

  private static DateTimeFormatterBuilder createBuilder() {
    return new DateTimeFormatterBuilder().parseCaseInsensitive();
  }

  private static DateTimeFormatterBuilder appendTime(
      DateTimeFormatterBuilder builder, boolean hasAmPm) {
    return builder
        .appendPattern(hasAmPm ? "h:mm[:ss]" : "H:mm[:ss]")
        .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
        .appendPattern(hasAmPm ? "[ ]a" : "")
        .appendPattern("[ ][XXX][XX][X]['UTC']");
  }

  /** A time without a date counts from midnight, and one without a zone is taken as UTC. */
  private static Interpretations.Parser<Duration> createParser(DateTimeFormatterBuilder builder) {
    DateTimeFormatter formatter = builder.toFormatter(Locale.ENGLISH);
    return text -> {
      try {
        TemporalAccessor parsed = formatter.parse(text);
        LocalDate date = parsed.query(TemporalQueries.localDate());
        ZoneId zone = parsed.query(TemporalQueries.zone());
        ZonedDateTime time =
            ZonedDateTime.of(
                date == null ? LocalDate.EPOCH : date,
                LocalTime.from(parsed),
                zone == null ? ZoneOffset.UTC : zone);
        return Optional.of(Duration.between(Instant.EPOCH, time.toInstant()));
      } catch (DateTimeException e) {
        return Optional.empty();
      }
    };
  }
}
