package dev.marisol.testbed.scenario.csv;

import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The unit of a series that a dashboard names after its query. The whole text must be the query, so
 * one with arithmetic or another function has no unit.
 */
final class QueryUnit {
  private static final String GROUPING = "(?: *(?:by|without) *\\([^()]{0,200}\\))?";

  /** PromQL's {@code rate}, with its aggregations. */
  private static final String PROMETHEUS_RATE =
      "(?:(?:sum|avg|max|min)%1$s *\\( *){0,4}i?rate *\\([^()\\[]{0,1000}\\[[^\\]]{0,40}\\](?: *\\)%1$s){1,5}"
          .formatted(GROUPING);

  private static final String DATADOG_RATE =
      "(?:sum|avg|max|min):[\\w.]{1,200}\\{[^{}]{0,1000}}(?: by \\{[^{}]{0,200}})?\\.as_rate\\(\\)";

  private static final Pattern PER_SECOND =
      Pattern.compile(PROMETHEUS_RATE + "|" + DATADOG_RATE, Pattern.CASE_INSENSITIVE);

  /** CloudWatch's metric for the requests of each period. */
  private static final Pattern PER_ROW = Pattern.compile("RequestCount(?: Sum)?");

  private QueryUnit() {}

  static Optional<RateUnit> findUnit(String text) {
    if (PER_ROW.matcher(text).matches()) {
      return Optional.of(RateUnit.PER_ROW);
    }
    return PER_SECOND.matcher(text).matches() ? Optional.of(RateUnit.PER_SECOND) : Optional.empty();
  }
}
