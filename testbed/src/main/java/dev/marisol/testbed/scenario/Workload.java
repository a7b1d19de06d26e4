package dev.marisol.testbed.scenario;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * The rider traffic, after scaling.
 *
 * @param bookingShare the share of all requests of a healthy run that are bookings; the rest are
 *     availability reads
 * @param trainSkew Zipf exponent over trains
 * @param daySkew Zipf exponent over days
 * @param populations empty if all riders are alike, anonymous, and send single requests
 */
public record Workload(
    int riders,
    RateProfile rateProfile,
    double bookingShare,
    double trainSkew,
    double daySkew,
    List<Population> populations) {

  /** Creates a workload without populations. */
  public Workload(
      int riders, RateProfile rateProfile, double bookingShare, double trainSkew, double daySkew) {
    this(riders, rateProfile, bookingShare, trainSkew, daySkew, List.of());
  }

  /** Returns this workload divided into {@code newPopulations}, which decide its booking share. */
  Workload withPopulations(List<Population> newPopulations) {
    if (newPopulations.isEmpty()) {
      return this;
    }
    double sum =
        newPopulations.stream().mapToDouble(each -> each.share() * each.bookingShare()).sum();
    return new Workload(riders, rateProfile, Math.min(1, sum), trainSkew, daySkew, newPopulations);
  }

  /** Returns the longest time that the think times of any journey can add up to. */
  public Duration getMaxJourneyDuration() {
    return populations.stream()
        .map(Population::journey)
        .filter(Objects::nonNull)
        .map(Journey::getMaxDuration)
        .max(Comparator.naturalOrder())
        .orElse(Duration.ZERO);
  }

  /** Returns whether any population has a journey. */
  public boolean hasJourneys() {
    return populations.stream().anyMatch(population -> population.journey() != null);
  }
}
