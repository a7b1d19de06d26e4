package dev.marisol.testbed.load;

import dev.marisol.testbed.scenario.OfferedLoad;
import dev.marisol.testbed.scenario.Population;
import dev.marisol.testbed.scenario.Scenario;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * The seeded, open-loop part of one period on one loop.
 *
 * @param streams the starts of each population, or the one stream of a scenario without any
 * @param populations in the order of {@code streams}; empty for a scenario without any
 * @param schedule at first, the riders whose journeys are in progress at time zero
 */
record PeriodArrivals(
    List<ArrivalStream> streams, List<PopulationDraws> populations, RiderSchedule schedule) {

  /**
   * Creates the arrivals of {@code load}. With many riders this takes seconds.
   *
   * @param maxJourneyDuration a longer journey has its think times shortened in proportion
   * @param resumesJourneys whether the period starts with the journeys that a healthy chain would
   *     have in progress, each at the step that its think times give
   */
  static PeriodArrivals create(
      ArrivalSources sources,
      OfferedLoad load,
      long seed,
      Duration maxJourneyDuration,
      boolean resumesJourneys) {
    Scenario scenario = sources.getScenario();
    RiderSchedule schedule = new RiderSchedule(0);
    if (scenario.workload().populations().isEmpty()) {
      return new PeriodArrivals(
          List.of(new ArrivalStream(sources, load, seed)), List.of(), schedule);
    }
    List<ArrivalStream> streams = new ArrayList<>();
    List<PopulationDraws> populations = new ArrayList<>();
    for (Population population : scenario.workload().populations()) {
      PopulationDraws draws = new PopulationDraws(scenario, population, seed, maxJourneyDuration);
      ArrivalStream stream =
          draws.createStarts(sources, load, resumesJourneys ? draws.getMaxDurationNanos() : 0);
      for (Arrival start = stream.findNext(0); start != null; start = stream.findNext(0)) {
        resumeJourney(draws, draws.createRider(start), schedule);
      }
      streams.add(stream);
      populations.add(draws);
    }
    return new PeriodArrivals(streams, populations, schedule);
  }

  /** Skips the requests of {@code rider} before time zero, and schedules the next if it has one. */
  private static void resumeJourney(
      PopulationDraws draws, RiderState rider, RiderSchedule schedule) {
    rider.isResumed = true;
    while (rider.dueNanos < 0 && rider.requestIndex < draws.countRequests() - 1) {
      draws.skipRequest(rider);
    }
    if (rider.dueNanos >= 0) {
      schedule.addRider(rider);
    }
  }
}
