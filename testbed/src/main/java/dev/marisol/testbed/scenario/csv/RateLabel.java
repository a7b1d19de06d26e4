package dev.marisol.testbed.scenario.csv;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a rate column's header, or the text after a cell's number, says about the numbers.
 *
 * @param multiplier such as 1,000 for {@code K req/s}; 1 if the text has none
 * @param unknownWords the words that are neither a multiplier, a unit nor a name for traffic
 */
record RateLabel(double multiplier, @Nullable RateUnit statedUnit, List<String> unknownWords) {
  private static final String REQUESTS = "(?:reqs?|requests?|ops|queries|calls)";

  /** One letter is a multiplier only beside a word for requests, and {@code m} never is. */
  private static final String LETTER =
      "(?<![\\w/])(?:%1$s)(?= ?(?i:%2$s|[rq]p[smh]|per)\\b)|\\((?:%1$s)\\)";

  private static final Map<Pattern, Double> MULTIPLIERS =
      Map.of(
          compileMultiplier("[kK]", "thousands?|['’]?000'?s?|1,?000'?s|[x×] ?1,?000"), 1e3,
          compileMultiplier("M", "millions?|mil|mio|mn"), 1e6);

  /** A slash needs a word for requests before it, since {@code GET /api/m} has no unit. */
  private static final Pattern UNIT =
      Pattern.compile(
          "(?<!\\S)(?:(?:per |"
              + REQUESTS
              + " ?/ ?)(s|sec|second|m|min|minute|h|hr|hour)"
              + "|(?:r|q|req)p([smh]))(?!\\S)");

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

  static RateLabel parseLabel(String text) {
    double multiplier = 1;
    String remainder = text.replace('_', ' ').replaceAll("(?<=[a-z])(?=[A-Z])", " ");
    for (Map.Entry<Pattern, Double> entry : MULTIPLIERS.entrySet()) {
      Matcher matcher = entry.getKey().matcher(remainder);
      multiplier *= Math.pow(entry.getValue(), (double) matcher.results().count());
      remainder = matcher.replaceAll(" ");
    }
    Matcher matcher = UNIT.matcher(Table.splitWords(remainder));
    RateUnit unit = matcher.find() ? readUnit(matcher) : null;
    return new RateLabel(
        multiplier,
        unit,
        Arrays.stream(matcher.replaceFirst("").split(" "))
            .filter(word -> !word.isEmpty() && !NEUTRAL_WORDS.contains(word))
            .toList());
  }

  private static RateUnit readUnit(Matcher matcher) {
    return switch (Objects.requireNonNullElse(matcher.group(1), matcher.group(2)).charAt(0)) {
      case 's' -> RateUnit.PER_SECOND;
      case 'm' -> RateUnit.PER_MINUTE;
      default -> RateUnit.PER_HOUR;
    };
  }

  /** Returns the unit, unless an unknown word could change its meaning. */
  Optional<RateUnit> findUnit() {
    return unknownWords.isEmpty() ? Optional.ofNullable(statedUnit) : Optional.empty();
  }
}
