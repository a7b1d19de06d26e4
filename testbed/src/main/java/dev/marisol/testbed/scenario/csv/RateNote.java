package dev.marisol.testbed.scenario.csv;

import java.util.Locale;
import java.util.regex.Pattern;

/**
 * A text beside the rates, such as a title, a comment or the query that produced them. No list of
 * phrases covers every language, so a term that could change the unit counts against the note
 * unless it is part of a phrase whose meaning is known.
 *
 * @param label the multiplier and the periods that the note is known to state
 * @param unexplainedText the words of the note, in lower case, outside the known phrases
 */
record RateNote(RateLabel label, String unexplainedText) {
  private static final String GROUPING = "(?: *(?:by|without) *\\([^()]{0,200}\\))?";
  private static final String AGGREGATION = "(?:sum|avg|max|min)" + GROUPING + " *\\( *";

  /** A PromQL rate with its aggregations. */
  private static final Pattern PER_SECOND_QUERY =
      Pattern.compile(
          "(?i)\\b(?:%s){0,4}i?rate *\\([^()\\[]{0,1000}\\[[^\\]]{0,40}\\](?: *offset +\\w{1,20})?(?: *\\)%s){1,5}"
              .formatted(AGGREGATION, GROUPING));

  private static final String PER_SECOND = " per second ";

  /** Arithmetic or an unknown function, in a note whose queries are replaced by their unit. */
  private static final Pattern OPERATION =
      Pattern.compile(
          "(?i)[*^×]|/(?!\\p{L})|(?<!\\p{L})/|\\b(?:x|times|(?:multiplied|divided) by) ?[0-9]|\\(.{0,1000}"
              + PER_SECOND);

  /** Phrases about the spacing of the rows, which leave the unit of their numbers unchanged. */
  private static final Pattern SAMPLING =
      Pattern.compile(
          "(?i)\\b(?:sampled every|(?:max|mean|median|avg|average) per(?= bucket)) "
              + RateLabel.PERIOD
              + "\\b");

  private static final Pattern DURATION =
      compileTerms(
          "(?!1 ?(?:s|sec|second)\\b)(?:pt?)?[0-9][0-9.]{0,20} ?(?:[smhdw]|(?:sec|sek|seg|day|tag|jour|week|wk|month)\\p{L}*)"
              + "|[0-9]{0,20}(?:ms|mins?|minut\\p{L}*|hrs?|hours?|hourly|stund\\p{L}*|heures?|horas?)"
              + "|[tco]p[mh]"
              + "|(?:bucket|interval|bin|period|step|span|window|range|rollup|resolution|granularity)s?");

  private static final Pattern COUNT =
      compileTerms("counts?|sums?|i?delta|cumulative|increase(?=.{0,1000}[\\[{])");

  private static final Pattern SCALE =
      compileTerms(
          "(?:multipl|divid|scal)\\p{L}*|factor|lakhs?|crores?|dozens?|tausend|milliers?|in k|[x×] ?[0-9]{1,9}0");

  /**
   * States a multiplier even if the header has a unit: a term for scaling with a number other than
   * 1, unless the result is said to be per second, or a prefix or an operation as the unit.
   */
  private static final Pattern EXPLICIT_SCALE =
      Pattern.compile(
          "\\b(?:multipl|divi[ds]|scal)\\p{L}*(?: factor)?(?: by| of| is| ?[:=]) ?"
              + "(?!1(?:\\.0+)?(?![0-9.,ek])|[0-9]{1,9} to (?:get|give) (?:requests )?per second)[0-9]"
              + "|\\b(?:multiply by|divide by|multiplier) (?!1(?![0-9.,ek]))[0-9]"
              + "|\\b(?:in |(?:units?|scale|multiplier) ?[:=] ?)k(?![\\p{L}0-9])"
              + "|^[# ]*(?:(?:units? ?[:=] ?)?m|k(?:/s)?|[*/] ?[0-9][0-9.,]{0,20}(?:e[ +]?[0-9]{1,2})?) *$");

  private static final Pattern UNIT_STATEMENT =
      compileTerms("units? ?[:=] ?\\p{L}+|total (?:requests|number)");

  private static Pattern compileTerms(String regex) {
    return Pattern.compile("(?<![\\p{L}0-9.])(?:" + regex + ")(?!\\p{L})");
  }

  static RateNote parseNote(String text) {
    String explained = PER_SECOND_QUERY.matcher(text).replaceAll(PER_SECOND);
    explained =
        SAMPLING.matcher(OPERATION.matcher(explained).find() ? text : explained).replaceAll(" ");
    explained = RateLabel.removeOtherRates(explained);
    return new RateNote(
        RateLabel.parseNote(explained),
        explained.replaceAll("(?<=[a-z])(?=[A-Z])|_|\\.(?![0-9])|-", " ").toLowerCase(Locale.ROOT));
  }

  /** Returns whether the note may state a count over a period that {@link #label} lacks. */
  boolean mayCountOverPeriod() {
    return label.periods().isEmpty() && hasTerm(COUNT) && hasTerm(DURATION);
  }

  /** Returns whether the note states a multiplier that {@link #label} lacks. */
  boolean hasUnknownMultiplier() {
    return label.multiplier() == 1 && hasTerm(EXPLICIT_SCALE);
  }

  /** Returns whether the note may state any unit or multiplier that {@link #label} lacks. */
  boolean mayStateUnit() {
    return hasTerm(DURATION)
        || (label.multiplier() == 1 && hasTerm(SCALE))
        || (label.periods().isEmpty() && (hasTerm(COUNT) || hasTerm(UNIT_STATEMENT)));
  }

  private boolean hasTerm(Pattern terms) {
    return terms.matcher(unexplainedText).find();
  }
}
