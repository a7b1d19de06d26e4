package dev.marisol.testbed.scenario;

import java.time.Duration;
import java.util.List;

/**
 * The arrival rate of original requests over time, without surges: linear between {@code points},
 * which are in ascending time order, and constant before the first and after the last.
 */
public record RateProfile(List<Point> points) {
  /** {@code rate} is in requests/s. */
  public record Point(Duration at, double rate) {}

  public static RateProfile constant(double rate) {
    return new RateProfile(List.of(new Point(Duration.ZERO, rate)));
  }

  /** Returns the requests/s at {@code elapsedNanos} after the start of the measured period. */
  public double getRate(long elapsedNanos) {
    int low = 0;
    int high = points.size() - 1;
    if (elapsedNanos >= points.get(high).at().toNanos()) {
      return points.get(high).rate();
    }
    if (elapsedNanos <= points.get(low).at().toNanos()) {
      return points.get(low).rate();
    }
    while (high - low > 1) {
      int middle = (low + high) >>> 1;
      if (points.get(middle).at().toNanos() <= elapsedNanos) {
        low = middle;
      } else {
        high = middle;
      }
    }
    Point before = points.get(low);
    Point after = points.get(high);
    long startNanos = before.at().toNanos();
    double fraction = (double) (elapsedNanos - startNanos) / (after.at().toNanos() - startNanos);
    return before.rate() + fraction * (after.rate() - before.rate());
  }

  /** Returns whether the rate is the same at all times from {@code start} to {@code end}. */
  public boolean isConstantBetween(Duration start, Duration end) {
    double rate = getRate(end.toNanos());
    return getRate(start.toNanos()) == rate
        && points.stream()
            .filter(point -> point.at().compareTo(start) > 0 && point.at().compareTo(end) < 0)
            .allMatch(point -> point.rate() == rate);
  }

  public double getMaxRate() {
    return points.stream().mapToDouble(Point::rate).max().orElseThrow();
  }
}
