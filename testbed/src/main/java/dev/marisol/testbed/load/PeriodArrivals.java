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
 * @param resumedCounts by population, how many those are
 */
record PeriodArrivals(
    List<ArrivalStream> streams,
    List<PopulationDraws> populations,
    RiderSchedule schedule,
    List<Integer> resumedCounts) {

  /** What becomes of the journeys that would start before time zero. */
  enum EarlyStarts {
    /** Each begins after time zero, at the request that its think times give. */
    RESUMED,

    /** They are sent on time, and their requests before time zero are not recorded. */
    SENT,

    OMITTED
  }

  /**
   * Creates the arrivals of {@code load}. With many riders this takes seconds.
   *
   * @param maxJourneyDuration a longer journey has its think times shortened in proportion
   */
  static PeriodArrivals create(
      ArrivalSources sources,
      OfferedLoad load,
      long seed,
      Duration maxJourneyDuration,
      EarlyStarts earlyStarts) {
    Scenario scenario = sources.getScenario();
    RiderSchedule schedule =
        new RiderSchedule(
            earlyStarts == EarlyStarts.SENT
                ? -scenario.workload().getMaxJourneyDuration().toNanos()
                : 0);
    if (scenario.workload().populations().isEmpty()) {
      return new PeriodArrivals(
          List.of(new ArrivalStream(sources, load, seed)), List.of(), schedule, List.of());
    }
    List<Integer> resumedCounts = new ArrayList<>();
    List<ArrivalStream> streams = new ArrayList<>();
    List<PopulationDraws> populations = new ArrayList<>();
    for (Population population : scenario.workload().populations()) {
      PopulationDraws draws = new PopulationDraws(scenario, population, seed, maxJourneyDuration);
      ArrivalStream stream =
          draws.createStarts(
              sources, load, earlyStarts == EarlyStarts.OMITTED ? 0 : draws.getMaxDurationNanos());
      int earlierCount = schedule.countRiders();
      if (earlyStarts == EarlyStarts.RESUMED) {
        for (Arrival start = stream.findNext(0); start != null; start = stream.findNext(0)) {
          resumeJourney(draws, draws.createRider(start), schedule);
        }
      }
      resumedCounts.add(schedule.countRiders() - earlierCount);
      streams.add(stream);
      populations.add(draws);
    }
    return new PeriodArrivals(streams, populations, schedule, resumedCounts);
  }

  /** Skips the requests of {@code rider} before time zero, and schedules the next if it has one. */
  private static void resumeJourney(
      PopulationDraws draws, RiderState rider, RiderSchedule schedule) {
    while (rider.dueNanos < 0 && rider.requestIndex < draws.countRequests() - 1) {
      draws.skipRequest(rider);
    }
    if (rider.dueNanos >= 0) {
      schedule.addRider(rider);
    }
  }
}
