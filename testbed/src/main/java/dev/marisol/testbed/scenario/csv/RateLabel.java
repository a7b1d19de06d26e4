package dev.marisol.testbed.scenario.csv;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a rate column's header, a note, or the text after a cell's number says about the numbers.
 *
 * @param multiplier such as 1,000 for {@code K req/s}; 1 if the text has none
 * @param periods each period over which the text counts; empty for one without a {@link RateUnit}
 * @param unknownWords the words that are neither a multiplier, a unit nor a name for traffic
 */
record RateLabel(double multiplier, List<Optional<RateUnit>> periods, List<String> unknownWords) {
  private static final String REQUESTS = "(?:reqs?|requests?|ops|queries|calls)";

  /** One letter is a multiplier only beside a word for requests, and {@code m} never is. */
  private static final String LETTER =
      "(?<![\\w/])(?:%1$s)(?= ?(?i:%2$s|[rq]p[smh]|per)\\b)|\\((?:%1$s)\\)";

  private static final Map<Pattern, Double> MULTIPLIERS =
      Map.of(
          compileMultiplier("(?!)", "hundreds?|[x×] ?100"), 1e2,
          compileMultiplier("[kK]", "thousands?|['’]?000'?s?|1,?000'?s|[x×] ?1,?000"), 1e3,
          compileMultiplier("M", "millions?|mil|mio|mn|[x×] ?1,?000,?000"), 1e6,
          compileMultiplier("(?!)", "billions?|bn"), 1e9);

  private static final Map<RateUnit, String> UNIT_NAMES =
      Map.of(
          RateUnit.PER_SECOND, "s|secs?|seconds?|sekunden?|secondes?|segundos?",
          RateUnit.PER_MINUTE, "m|mins?|minute[sn]?|minutos?",
          RateUnit.PER_HOUR, "h|hrs?|hours?|hourly|stunden?|heures?|horas?");

  /** Such as {@code min} or {@code 5 minutes}. Group 1 is the count, and group 2 the unit. */
  static final String PERIOD =
      "((?:[0-9]{1,9} ?){1,2}|(?:half|quarter|one|two|three|four|five|six|ten|twelve|fifteen|twenty|thirty|sixty) )?("
          + String.join("|", UNIT_NAMES.values())
          + "|ms|millis|milliseconds?|d|days?|tag|jour|weeks?|months?|years?|row|bucket|interval|bin"
          + "|sample|period)";

  private static final String COUNTS = "(?:" + REQUESTS + "|hits|counts?|totals?|sums?)";

  /** The forms in which only known words state a period. */
  private static final List<Pattern> EXACT_FORMS =
      List.of(
          compileWords("(?:per |" + REQUESTS + " ?/ ?)" + PERIOD),
          compileWords("(?:r|q|req)p()([smhd])"));

  /** The other forms. A second slash marks a path, such as {@code /api/m}. */
  private static final List<Pattern> LOOSE_FORMS =
      List.of(
          compileWords("(?:[^\\s/]{0,40}/ ?|(?:pro|je|par|por) )" + PERIOD),
          compileWords(COUNTS + " (?:an?|each|every|in|over) " + PERIOD),
          compileWords(PERIOD + "(?:⁻¹|\\^ ?1)"),
          compileWords("(?=[0-9])" + PERIOD + " " + COUNTS),
          compileWords("()(hourly|daily|weekly|monthly) " + COUNTS));

  private static final Pattern NOTE_PUNCTUATION = Pattern.compile("[#*:;\"!]|,(?![0-9])");

  /** The groups are a word that announces a scale, a number and its multiplier. */
  private static final Pattern NUMBER_WITH_MULTIPLIER =
      Pattern.compile(
          "(?i)((?:\\b(?:units?(?: of| is)?|multiples of|scale|represents|equals|by|in|x)|[×=]) *)?"
              + "(?<![\\d.,])([1-9][\\d.,]{0,20}) ?(hundred|thousand|million|billion|k|(?-i:M)|mil|mio|mn|bn)\\b");

  /**
   * A rate of something that cannot be requests, such as {@code 1400 trains per day}, or a text
   * such as {@code n/d}. Any other noun may name the requests.
   */
  private static final Pattern OTHER_RATE =
      Pattern.compile(
          "(?i)(?<![^\\s#])(?:(?:[0-9][0-9.,]{0,20}|one) (?:trains?|samples?|rows?|[kmgt]i?b)(?: per |/)"
              + PERIOD
              + "|n/d|y/m)(?!\\S)");

  /** A PromQL or LogQL count. The groups are the length and the unit of its range, if literal. */
  private static final Pattern RANGE_COUNT =
      Pattern.compile(
          "(?i)\\b(?:increase|i?delta|(?:count|sum)_over_time)\\((?:[^\\[]{0,1000}\\[([0-9]+)((?-i:[smh]))[\\]:])?");

  /** A query whose period is unknown: Datadog's count per bucket, or a scaled function. */
  private static final Pattern SCALED_QUERY =
      Pattern.compile(
          "(?i)\\bas_count\\(|\\b(?:i?rate|sum) ?(?:by ?)?\\(.{0,1000}\\) *[*/] *[0-9]|[0-9] *\\* *(?:sum|avg|max|min|i?rate)\\b");

  /** A note that is only such a rate, as in {@code Unit: 1000 req/s}, states a multiplier. */
  private static final Pattern THOUSAND_AS_UNIT =
      Pattern.compile("(?i)(?:^ *|\\b(?:units?|in) +|= *)1,?000(?= ?(?:" + REQUESTS + "|rps|/))");

  private static final Set<String> NEUTRAL_WORDS =
      Set.of(
          ("actual all api average avg calls client count expected forecast gateway http https in"
                  + " inbound incoming load max mean number observed of offered ops peak planned"
                  + " predicted projected queries rate req reqs request requests rider throughput"
                  + " total traffic user")
              .split(" "));

  private static Pattern compileMultiplier(String letter, String words) {
    return Pattern.compile(
        LETTER.formatted(letter, REQUESTS) + "|(?<![\\w/,.])(?i:" + words + ")(?![\\w,])");
  }

  private static Pattern compileWords(String regex) {
    return Pattern.compile("(?<!\\S)" + regex + "(?!\\S)");
  }

  /** Parses free text, in which a quantity such as {@code 2 million riders} is no multiplier. */
  static RateLabel parseNote(String text) {
    String words =
        RANGE_COUNT
            .matcher(text + (SCALED_QUERY.matcher(text).find() ? " per interval" : ""))
            .replaceAll(match -> match.group(1) == null ? " per interval " : " per $1 $2 ");
    words = removeOtherRates(NOTE_PUNCTUATION.matcher(words).replaceAll(" "));
    words =
        NUMBER_WITH_MULTIPLIER.matcher(words).replaceAll(match -> isQuantity(match) ? " " : " $3 ");
    return parseLabel(THOUSAND_AS_UNIT.matcher(words).replaceAll(" thousand ").replace('=', ' '));
  }

  static String removeOtherRates(String text) {
    return OTHER_RATE.matcher(text).replaceAll(" ");
  }

  /** A power of ten may be a scale whatever surrounds it. */
  private static boolean isQuantity(MatchResult match) {
    return match.group(1) == null && !match.group(2).matches("1[0,]*");
  }

  static RateLabel parseLabel(String text) {
    double multiplier = 1;
    String remainder = text.replace('_', ' ').replaceAll("(?<=[a-z])(?=[A-Z])", " ");
    for (Map.Entry<Pattern, Double> entry : MULTIPLIERS.entrySet()) {
      Matcher matcher = entry.getKey().matcher(remainder);
      multiplier *= StrictMath.pow(entry.getValue(), (double) matcher.results().count());
      remainder = matcher.replaceAll(" ");
    }
    remainder = Table.splitWords(remainder);
    List<Optional<RateUnit>> periods = new ArrayList<>();
    for (Pattern form : EXACT_FORMS) {
      form.matcher(remainder).results().map(RateLabel::readPeriod).forEach(periods::add);
      remainder =
          form.matcher(remainder).replaceAll(match -> readPeriod(match).isPresent() ? "" : "$0");
    }
    for (Pattern form : LOOSE_FORMS) {
      form.matcher(remainder).results().map(RateLabel::readPeriod).forEach(periods::add);
    }
    return new RateLabel(
        multiplier,
        periods.stream().distinct().toList(),
        Arrays.stream(remainder.split(" "))
            .filter(word -> !word.isEmpty() && !NEUTRAL_WORDS.contains(word))
            .toList());
  }

  private static Optional<RateUnit> readPeriod(MatchResult match) {
    boolean isSingle = Objects.requireNonNullElse(match.group(1), "").matches("|1 ?|one ");
    return UNIT_NAMES.entrySet().stream()
        .filter(entry -> isSingle && match.group(2).matches(entry.getValue()))
        .map(Map.Entry::getKey)
        .findFirst();
  }

  /** Returns the unit, unless an unknown word or a second period could change its meaning. */
  Optional<RateUnit> findUnit() {
    return unknownWords.isEmpty() && periods.size() == 1 ? periods.get(0) : Optional.empty();
  }
}
