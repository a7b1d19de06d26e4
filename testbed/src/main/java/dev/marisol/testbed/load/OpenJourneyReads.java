package dev.marisol.testbed.load;

import dev.marisol.testbed.scenario.Journey;
import dev.marisol.testbed.scenario.OfferedLoad;
import dev.marisol.testbed.scenario.Population;
import dev.marisol.testbed.scenario.Scenario;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * The reads before time zero of the journeys that will read their key again after it. The caches
 * must start with those keys. If they held an independent sample, all of these journeys would miss
 * within one think time.
 */
final class OpenJourneyReads {
  /** By key, the time since the latest such read. Both arrays are empty without journeys. */
  private final float[] idleSeconds;

  /** By key, the age of the entry at that read, if only that journey had read it. */
  private final float[] ageSeconds;

  private final long lifetimeNanos;

  /** Replays the journeys on the keys for which {@code isNeeded} holds. */
  OpenJourneyReads(Scenario scenario, IntPredicate isNeeded) {
    lifetimeNanos = scenario.cache().getEntryLifetime().toNanos();
    int keyCount = scenario.workload().hasJourneys() ? scenario.inventory().countKeys() : 0;
    idleSeconds = new float[keyCount];
    ageSeconds = new float[keyCount];
    Arrays.fill(idleSeconds, Float.POSITIVE_INFINITY);
    if (keyCount == 0) {
      return;
    }
    ArrivalSources sources =
        new ArrivalSources(scenario, KeyPartition.ALL_KEYS, LoopShare.ALL_REQUESTS);
    for (Population population : scenario.workload().populations()) {
      PopulationDraws draws =
          new PopulationDraws(
              scenario,
              population,
              LoadSeeds.getArrivalSeed(scenario),
              ChronoUnit.FOREVER.getDuration());
      ArrivalStream starts =
          draws.createStarts(
              sources, OfferedLoad.fromScenario(scenario), draws.getMaxDurationNanos());
      for (Arrival start = starts.findNext(0); start != null; start = starts.findNext(0)) {
        if (isNeeded.test(start.key())) {
          addJourney(draws, draws.createRider(start));
        }
      }
    }
  }

  /** Returns infinity if no such journey has read {@code key}. */
  double getIdleSeconds(int key) {
    return idleSeconds.length == 0 ? Double.POSITIVE_INFINITY : idleSeconds[key];
  }

  double getAgeSeconds(int key) {
    return ageSeconds[key];
  }

  private void addJourney(PopulationDraws draws, RiderState rider) {
    long fillNanos = 0;
    long lastReadNanos = 0;
    for (; rider.requestIndex < draws.countRequests(); draws.skipRequest(rider)) {
      Journey.Step step = draws.findStep(rider);
      if (step == null || step.critical()) {
        continue;
      }
      if (rider.dueNanos >= 0) {
        if (lastReadNanos < 0 && -lastReadNanos / 1e9 < idleSeconds[rider.key]) {
          idleSeconds[rider.key] = (float) (-lastReadNanos / 1e9);
          ageSeconds[rider.key] = (float) ((lastReadNanos - fillNanos) / 1e9);
        }
        return;
      }
      if (lastReadNanos == 0 || rider.dueNanos - fillNanos >= lifetimeNanos) {
        fillNanos = rider.dueNanos;
      }
      lastReadNanos = rider.dueNanos;
    }
  }
}
