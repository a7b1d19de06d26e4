package dev.marisol.testbed.scenario.csv;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.commons.lang3.StringUtils;

/**
 * Checks the texts outside a file's series, such as titles, comments and footers. No list of
 * phrases covers every way to state a unit or a multiplier, so any number or unknown word in a note
 * needs {@code rate_unit}. Other notes are read as a header would be, and must not contradict the
 * rates.
 */
final class Notes {
  /** A date or a clock time, such as an export's time stamp. */
  private static final Pattern TIME_STAMP =
      Pattern.compile(
          "(?i)(?<![0-9])(?:[0-9]{4}([-/.])[0-9]{1,2}\\1[0-9]{1,2}T?"
              + "|[0-9]{1,2}([-/.])[0-9]{1,2}\\2[0-9]{4}"
              + "|(?:[0-9]{1,2}\\.? )?(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)\\p{L}{0,6}\\.?(?: [0-9]{1,2},?)? [12][0-9]{3}(?![0-9])"
              + "|[0-9]{1,2}:[0-5][0-9](?::[0-9]{2}(?:\\.[0-9]{1,9})?)?(?![0-9]))");

  /**
   * A number with any suffix, such as {@code 1e3}, {@code 5m} or {@code x60}. The digits of a name,
   * such as {@code m1}, {@code us-east-1} or {@code 50dc6c}, are no number.
   */
  private static final Pattern NUMBER =
      Pattern.compile(
          "(?i)(?<![\\p{L}0-9_]|\\p{L}-)(?:x|pt)?[0-9]++(?:e[0-9]++)?\\p{L}*+(?![0-9])|\\p{No}");

  /** The symbols of a query language. */
  private static final Pattern QUERY_SYMBOL = Pattern.compile("[\\[$*]");

  /** Excel's first line, which names the delimiter, and a text without letters. */
  private static final Pattern NO_WORDS = Pattern.compile("sep=|\\P{L}*");

  /** Words that name a part of the file or its date, and say nothing about the rates. */
  private static final Set<String> LAYOUT_WORDS =
      Set.of("comment", "exported", "for", "note", "notes", "series", "unit");

  private static final String ADVICE =
      ", which may describe the rates; set workload.rate_csv.rate_unit (per_second for"
          + " requests/s), and workload.rate_factor if they need a multiplier";

  private Notes() {}

  /** Refuses {@code note} if it may mean that the rates are not in {@code scales}. */
  static void requireNoUnit(Cell note, Set<RateColumn.Scale> scales) {
    Optional<RateUnit> queryUnit = findQueryUnit(note);
    RateLabel label = RateLabel.parseNote(note.text());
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
        .containsAll(queryUnit.isPresent() ? List.of(queryUnit) : label.periods())) {
      throw new RateCsvException(
          note,
          "has another unit than the rates; move it into their header, or set workload.rate_csv.rate_unit");
    }
    if (queryUnit.isPresent()) {
      return;
    }
    if (NUMBER.matcher(removeTimeStamps(note)).find()) {
      throw new RateCsvException(note, "has a number outside the table" + ADVICE);
    }
    if (label.namesLongerPeriod() || QUERY_SYMBOL.matcher(note.text()).find()) {
      throw new RateCsvException(note, "has a query or a unit of time" + ADVICE);
    }
  }

  /**
   * Refuses free text in a file whose header and cells state no unit, unless one of {@code notes}
   * is wholly a unit.
   */
  static void requireNoFreeText(List<Cell> notes) {
    if (notes.stream().anyMatch(Notes::isUnit)) {
      return;
    }
    for (Cell note : notes) {
      if (!RateColumn.isMissing(note) && !NO_WORDS.matcher(removeTimeStamps(note)).matches()) {
        throw new RateCsvException(note, "is free text beside a header without a unit" + ADVICE);
      }
    }
  }

  /** Refuses {@code note} if it has an unknown word, which could be a unit or a multiplier. */
  static void requireKnownWords(Cell note) {
    String text = removeTimeStamps(note);
    if (RateColumn.isMissing(note) || NO_WORDS.matcher(text).matches() || isUnit(note)) {
      return;
    }
    for (String word : RateLabel.parseNote(text).unknownWords()) {
      if (!NO_WORDS.matcher(word).matches() && !LAYOUT_WORDS.contains(word)) {
        throw new RateCsvException(note, "has the unknown word \"%.40s\"".formatted(word) + ADVICE);
      }
    }
  }

  private static boolean isUnit(Cell note) {
    return findQueryUnit(note).or(() -> RateLabel.parseNote(note.text()).findUnit()).isPresent();
  }

  private static Optional<RateUnit> findQueryUnit(Cell note) {
    return QueryUnit.findUnit(StringUtils.stripStart(note.text(), "# "));
  }

  private static String removeTimeStamps(Cell note) {
    return TIME_STAMP.matcher(note.text()).replaceAll(" ");
  }
}
