package dev.marisol.testbed.scenario.csv;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.commons.lang3.StringUtils;

/**
 * Checks the texts outside a file's series, such as titles, comments and footers. A note needs
 * {@code rate_unit} if it may give the rates another unit or multiplier: by a number, by a unit or
 * multiplier that a header could have, or by a phrase such as {@code per node} or {@code in lakh}.
 * If the header states no unit, any free text needs it.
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

  /** A text that only names a part of the file, such as a column. */
  private static final Pattern LAYOUT_WORD =
      Pattern.compile("(?i)annotations?|comments?|descriptions?|events?|notes?|remarks?|series");

  /** The forms in which a word that the reader does not know is a unit or a multiplier. */
  private static final Pattern SCALE_PHRASE =
      Pattern.compile(
          "(?iU)\\b(?:per|pro|par|por|je) \\w|\\b(?:units?|scale|factor) ?[:=]"
              + "|\\b(?:scaled|multipl(?:y|ied)|divided?) by\\b"
              + "|(?:^\\W*|\\(|\\b(?:figures|values|numbers|rates|requests) )(?:in|en|em) \\w+\\W*$");

  /** Words for powers of ten, and some units, that {@link RateLabel} does not convert. */
  private static final Pattern MAGNITUDE =
      Pattern.compile(
          "(?iU)\\b(?:tens|dozens?|lakhs?|lacs?|crores?|kilo|mega|tausende?n?|tsd|mrd|duizend\\w*"
              + "|mill?(?:e|es|iers?|hares|i[oa]\\w+|ones|hões|joen\\w*)|migliaia|tusen|tys|mln|тыс\\w*|млн"
              + "|tp[mh])\\b|[百千万萬億亿]");

  private Notes() {}

  /** Refuses {@code note} if it may mean that the rates are not in {@code scales}. */
  static void requireNoUnit(Cell note, Set<RateColumn.Scale> scales) {
    requireSameScale(note, scales);
    if (findQueryUnit(note).isPresent()) {
      return;
    }
    if (NUMBER.matcher(removeTimeStamps(note)).find()) {
      throw createError(note, "has a number outside the table", scales);
    }
    if (RateLabel.parseNote(note.text()).namesLongerPeriod()
        || QUERY_SYMBOL.matcher(note.text()).find()) {
      throw createError(note, "has a query or a unit of time", scales);
    }
  }

  /** Refuses {@code note} if it states a multiplier or a unit that {@code scales} lack. */
  static void requireSameScale(Cell note, Set<RateColumn.Scale> scales) {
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
  }

  /**
   * Refuses free text in a file whose header and cells state no unit, unless one of {@code notes}
   * is wholly a unit.
   */
  static void requireNoFreeText(List<Cell> notes, Set<RateColumn.Scale> scales) {
    if (notes.stream().anyMatch(Notes::isUnit)) {
      return;
    }
    for (Cell note : notes) {
      if (!RateColumn.isMissing(note)
          && !NO_WORDS.matcher(removeTimeStamps(note)).matches()
          && !LAYOUT_WORD.matcher(note.text()).matches()) {
        throw createError(note, "is free text beside a header without a unit", scales);
      }
    }
  }

  /** Refuses {@code note} if it has a word for a power of ten that no header could have. */
  static void requireNoMagnitude(Cell note, Set<RateColumn.Scale> scales) {
    if (MAGNITUDE
        .matcher(String.join(" ", RateLabel.parseNote(note.text()).unknownWords()))
        .find()) {
      throw createError(note, "has an unknown unit or multiplier", scales);
    }
  }

  /** Refuses {@code note} if it seems to state a unit or a multiplier in unknown words. */
  static void requireNoScalePhrase(Cell note, Set<RateColumn.Scale> scales) {
    String text = removeTimeStamps(note);
    RateLabel label = RateLabel.parseNote(text);
    // requireSameScale has compared a known unit or multiplier with that of the rates.
    String unknownText = String.join(" ", label.unknownWords());
    boolean hasKnownScale = label.multiplier() != 1 || !label.periods().isEmpty();
    if (!unknownText.isEmpty() && SCALE_PHRASE.matcher(hasKnownScale ? unknownText : text).find()) {
      throw createError(note, "has an unknown unit or multiplier", scales);
    }
  }

  /** The advice names the unit that the header or the cells state. */
  private static RateCsvException createError(
      Cell note, String cause, Set<RateColumn.Scale> scales) {
    return new RateCsvException(
        note,
        "%s, which may describe the rates; set workload.rate_csv.rate_unit (they read as %s), and workload.rate_factor if they need a multiplier"
            .formatted(
                cause,
                scales.stream()
                    .map(scale -> scale.unit().getKeyValue())
                    .distinct()
                    .collect(Collectors.joining(" and "))));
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
