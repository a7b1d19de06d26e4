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
          RateUnit.PER_MINUTE, "m|mins?|minute(?:s|n|ly)?|minutos?",
          RateUnit.PER_HOUR, "h|hrs?|hours?|hourly|stunden?|heures?|horas?");

  /** Such as {@code min} or {@code 5 minutes}. Group 1 is the count, and group 2 the unit. */
  private static final String PERIOD =
      "((?:[0-9]{1,9} ?){1,2}|(?:half|quarter|one|two|three|four|five|six|ten|twelve|fifteen|twenty|thirty|sixty) )?("
          + String.join("|", UNIT_NAMES.values())
          + "|ms|millis|milliseconds?|d|days?|tag|jour|weeks?|months?|years?|row|bucket|interval|bin"
          + "|sample|period)";

  /** The forms in which only known words state a period. */
  private static final List<Pattern> EXACT_FORMS =
      List.of(
          compileWords("(?:per |" + REQUESTS + " ?/ ?)" + PERIOD),
          compileWords("(?:r|q|req)p()([smhd])"));

  /**
   * A period of anything, such as {@code hits/min}. A second slash marks a path: {@code /api/m}.
   */
  private static final Pattern LOOSE_FORM =
      compileWords("(?:[^\\s/]{0,40}/ ?|(?:pro|je|par|por) )" + PERIOD);

  private static final Pattern NOTE_PUNCTUATION = Pattern.compile("[#*:;=\"!]|,(?![0-9])");

  /** A prefix that is a word of a note. */
  private static final Pattern LONE_PREFIX = Pattern.compile("(?<!\\S)[kKM](?![^\\s/])");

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

  /** Parses free text, such as a title. */
  static RateLabel parseNote(String text) {
    return parseLabel(
        LONE_PREFIX
            .matcher(NOTE_PUNCTUATION.matcher(text).replaceAll(" "))
            .replaceAll(match -> match.group().contains("M") ? " million " : " thousand "));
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
    LOOSE_FORM.matcher(remainder).results().map(RateLabel::readPeriod).forEach(periods::add);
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

  /** Returns whether any word is the name of a minute or an hour. */
  boolean namesLongerPeriod() {
    String names = UNIT_NAMES.get(RateUnit.PER_MINUTE) + "|" + UNIT_NAMES.get(RateUnit.PER_HOUR);
    return unknownWords.stream().anyMatch(word -> word.matches(names));
  }

  /** Returns the unit, unless an unknown word or a second period could change its meaning. */
  Optional<RateUnit> findUnit() {
    return unknownWords.isEmpty() && periods.size() == 1 ? periods.get(0) : Optional.empty();
  }
}
