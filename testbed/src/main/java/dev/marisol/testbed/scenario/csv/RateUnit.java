package dev.marisol.testbed.scenario.csv;

import java.util.Locale;
import java.util.function.DoubleSupplier;

/** The period over which the numbers of a rate column count requests. */
public enum RateUnit {
  PER_SECOND,
  PER_MINUTE,
  PER_HOUR,
  /** Each number counts the requests of one bucket, which lasts from its row to the next. */
  PER_ROW;

  /** Returns the length of the period; only {@link #PER_ROW} calls {@code bucketSeconds}. */
  double getSeconds(DoubleSupplier bucketSeconds) {
    return switch (this) {
      case PER_SECOND -> 1;
      case PER_MINUTE -> 60;
      case PER_HOUR -> 3600;
      case PER_ROW -> bucketSeconds.getAsDouble();
    };
  }

  /** Returns the value of {@code rate_unit} that selects this unit. */
  String getKeyValue() {
    return name().toLowerCase(Locale.ROOT);
  }
}
