package dev.marisol.testbed.scenario;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The arrival rate over time: a rate profile and the faults that multiply it.
 *
 * @param population null for the requests of all riders in a healthy run; otherwise the rate is
 *     that of the starts of this population
 */
public record OfferedLoad(
    RateProfile profile, List<Fault.LoadChange> changes, @Nullable Population population) {
  /** The load at one time. {@code rate} is in requests/s. */
  public record Level(double rate, Mix mix) {}

  /**
   * What decides the keys of the requests.
   *
   * @param excludedDays the days whose release has not ended, which get no requests but those of
   *     the release
   * @param population null for all riders
   */
  public record Mix(
      List<Fault.LoadChange> activeChanges,
      Set<Integer> excludedDays,
      @Nullable Population population) {}

  public static OfferedLoad fromScenario(Scenario scenario) {
    return new OfferedLoad(
        scenario.workload().rateProfile(),
        scenario.faults().stream()
            .filter(Fault.LoadChange.class::isInstance)
            .map(Fault.LoadChange.class::cast)
            .toList(),
        null);
  }

  public static OfferedLoad fromConstantRate(double rate) {
    return new OfferedLoad(RateProfile.constant(rate), List.of(), null);
  }

  /** Returns the starts of the journeys, or the single requests, of {@code selected}. */
  public OfferedLoad selectStarts(Population selected) {
    return new OfferedLoad(
        profile,
        changes.stream()
            .filter(change -> change.population() == null || selected.equals(change.population()))
            .toList(),
        selected);
  }

  /** Returns the rate of all riders that {@code activeChanges} make of {@code rate}. */
  static double applyChanges(double rate, List<Fault.LoadChange> activeChanges) {
    double commonRate = rate;
    Map<Population, Double> factors = new LinkedHashMap<>();
    for (Fault.LoadChange change : activeChanges) {
      Population surging = change.population();
      if (surging == null) {
        commonRate *= change.factor();
      } else {
        factors.merge(surging, change.factor(), (first, second) -> first * second);
      }
    }
    double addedShare = 0;
    for (Map.Entry<Population, Double> entry : factors.entrySet()) {
      addedShare += entry.getKey().share() * (entry.getValue() - 1);
    }
    return commonRate * Math.max(0, 1 + addedShare);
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
        activeChanges.add(change);
      }
    }
    if (population == null) {
      rate = applyChanges(rate, activeChanges);
    } else {
      rate *= population.share() / population.countRequestsPerStart();
      for (Fault.LoadChange change : activeChanges) {
        rate *= change.factor();
      }
    }
    return new Level(rate, new Mix(activeChanges, excludedDays, population));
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
