package dev.marisol.testbed.scenario;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The arrival rate over time: a rate profile and the faults that multiply it. */
public record OfferedLoad(RateProfile profile, List<Fault.LoadChange> changes) {
  /** The load at one time. {@code rate} is in requests/s. */
  public record Level(double rate, Mix mix) {}

  /**
   * What decides the keys of the requests.
   *
   * @param excludedDays the days whose release has not ended, which get no requests but those of
   *     the release
   */
  public record Mix(List<Fault.LoadChange> activeChanges, Set<Integer> excludedDays) {}

  public static OfferedLoad fromScenario(Scenario scenario) {
    return new OfferedLoad(
        scenario.workload().rateProfile(),
        scenario.faults().stream()
            .filter(Fault.LoadChange.class::isInstance)
            .map(Fault.LoadChange.class::cast)
            .toList());
  }

  public static OfferedLoad fromConstantRate(double rate) {
    return new OfferedLoad(RateProfile.constant(rate), List.of());
  }

  public Level getLevel(long timeNanos) {
    double rate = profile.getRate(timeNanos);
    List<Fault.LoadChange> activeChanges = new ArrayList<>();
    Set<Integer> excludedDays = new HashSet<>();
    for (Fault.LoadChange change : changes) {
      long activeNanos = timeNanos - change.at().toNanos();
      if (change instanceof Fault.Release release && activeNanos < release.duration().toNanos()) {
        excludedDays.add(release.day());
      }
      if (activeNanos >= 0 && activeNanos < change.duration().toNanos()) {
        rate *= change.factor();
        activeChanges.add(change);
      }
    }
    return new Level(rate, new Mix(activeChanges, excludedDays));
  }

  /** Returns the highest rate at any time, in requests/s. */
  public double getPeakRate() {
    return listExtremeLevels().stream().mapToDouble(Level::rate).max().orElseThrow();
  }

  /** Returns the levels at the corners of the profile and on both sides of each change. */
  public List<Level> listExtremeLevels() {
    List<Long> timesNanos = new ArrayList<>();
    profile.points().forEach(point -> timesNanos.add(point.at().toNanos()));
    for (Fault.LoadChange change : changes) {
      long startNanos = change.at().toNanos();
      long endNanos = change.getEnd().toNanos();
      timesNanos.addAll(List.of(startNanos - 1, startNanos, endNanos - 1, endNanos));
    }
    return timesNanos.stream().map(this::getLevel).toList();
  }
}
