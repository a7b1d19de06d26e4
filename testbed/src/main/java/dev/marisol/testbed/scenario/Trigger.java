package dev.marisol.testbed.scenario;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The scenario's {@code trigger}, or else the span of the ramps and spikes of its rate profile.
 *
 * @param explicit whether this is the whole trigger, whatever faults the scenario has
 */
public record Trigger(Duration start, Duration end, boolean explicit) {
  /** A rate within this share of the first or the last rate is noise, and no ramp. */
  private static final double NOISE_SHARE = 0.1;

  /** Reads the {@code trigger} section, or returns null if it is absent and the rate is steady. */
  static @Nullable Trigger readTrigger(Field section, RateProfile profile, boolean hasFaults) {
    Field at = section.get("at");
    Field duration = section.get("duration");
    if (!at.isAbsent() || !duration.isAbsent()) {
      Duration start = at.readDuration(FaultScheduleReader.MIN_START);
      return new Trigger(
          start,
          duration.isAbsent() ? start : start.plus(duration.readDuration(Duration.ZERO)),
          true);
    }
    Trigger changes = findRateChanges(profile.points(), NOISE_SHARE);
    return changes != null || hasFaults ? changes : findRateChanges(profile.points(), 0);
  }

  /** Returns the span from where the rate leaves its first level to where it reaches its last. */
  private static @Nullable Trigger findRateChanges(
      List<RateProfile.Point> points, double tolerance) {
    int lastIndex = points.size() - 1;
    int startIndex = findEndOfLevel(points, 0, 1, tolerance);
    int endIndex = findEndOfLevel(points, lastIndex, -1, tolerance);
    if (startIndex == lastIndex && endIndex == 0) {
      return null;
    }
    // The two levels overlap if the rate changes slowly and little.
    return new Trigger(
        getTime(points.get(Math.min(startIndex, endIndex))),
        getTime(points.get(Math.max(startIndex, endIndex))),
        false);
  }

  private static int findEndOfLevel(
      List<RateProfile.Point> points, int firstIndex, int step, double tolerance) {
    double level = points.get(firstIndex).rate();
    int index = firstIndex;
    while (index + step >= 0
        && index + step < points.size()
        && Math.abs(points.get(index + step).rate() - level) <= tolerance * level) {
      index += step;
    }
    return index;
  }

  private static Duration getTime(RateProfile.Point point) {
    return Collections.max(List.of(point.at(), FaultScheduleReader.MIN_START));
  }
}
