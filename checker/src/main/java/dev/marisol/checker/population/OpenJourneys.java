package dev.marisol.checker.population;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/** The open journeys of one history by their id. There can be hundreds of thousands. */
@SuppressWarnings("serial") // It is never serialized.
final class OpenJourneys extends Long2ObjectOpenHashMap<OpenJourney> {
  /** Keeps the compiler from removing the loads of {@link #prefetchJourneys}. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchedSum;

  /**
   * Loads the journeys of the first {@code count} of {@code ids} into the CPU cache: first their
   * slots, and then the objects. No load of a loop waits for another, so their misses overlap.
   */
  void prefetchJourneys(long[] ids, int count) {
    Object[] journeys = value;
    long sum = 0;
    for (int index = 0; index < count; index++) {
      int slot = (int) HashCommon.mix(ids[index]) & mask;
      sum += key[slot] + (journeys[slot] == null ? 0 : 1);
    }
    Object[] found = new Object[count];
    for (int index = 0; index < count; index++) {
      found[index] = ((Long2ObjectOpenHashMap<?>) this).get(ids[index]);
    }
    for (Object journey : found) {
      sum += journey instanceof OpenJourney open ? open.startNanos + open.firstStep : 0;
    }
    prefetchedSum = sum;
  }
}
