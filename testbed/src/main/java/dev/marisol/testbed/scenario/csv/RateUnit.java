package dev.marisol.testbed.scenario.csv;

/** The period over which the numbers of a rate column count requests. */
public enum RateUnit {
  PER_SECOND,
  PER_MINUTE,
  PER_HOUR,
  /** Each number counts the requests of one bucket, which lasts from its row to the next. */
  PER_ROW
}
