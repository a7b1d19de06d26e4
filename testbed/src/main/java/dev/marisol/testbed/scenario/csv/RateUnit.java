package dev.marisol.testbed.scenario.csv;

import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The period over which the numbers of a rate column count requests. */
public enum RateUnit {
  PER_SECOND,
  PER_MINUTE,
  PER_HOUR,
  /** Each number counts the requests of one bucket, which lasts from its row to the next. */
  PER_ROW;

  /** Plain words only: the path or the label of a series, as in {@code /m/search}, is no unit. */
  private static final Pattern NAME =
      Pattern.compile(
          "(?:[a-z0-9 ]* )?(?:(?:per |(?:reqs?|requests|ops|queries|calls) ?/ ?)"
              + "(s|sec|second|m|min|minute|h|hr|hour)|(?:r|q|req)p([smh]))");

  /** Returns the unit that ends {@code text}, such as {@code req/s} or {@code throughput_rpm}. */
  static Optional<RateUnit> findUnit(String text) {
    Matcher matcher = NAME.matcher(Table.splitWords(text));
    if (!matcher.matches()) {
      return Optional.empty();
    }
    return Optional.of(
        switch (Objects.requireNonNullElse(matcher.group(1), matcher.group(2)).charAt(0)) {
          case 's' -> PER_SECOND;
          case 'm' -> PER_MINUTE;
          default -> PER_HOUR;
        });
  }
}
