package dev.marisol.testbed.load;

import dev.marisol.testbed.scenario.Journey;
import dev.marisol.testbed.scenario.KeyDistribution;
import dev.marisol.testbed.scenario.OfferedLoad;
import dev.marisol.testbed.scenario.Population;
import dev.marisol.testbed.scenario.ReadPattern;
import dev.marisol.testbed.scenario.Scenario;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;

/**
 * The reads of journeys, which repeat a key. The caches must hold the keys of the very journeys
 * that are resumed at time zero, or all of those would miss within one think time. So the recent
 * reads of each key are replayed: those of the journeys that the generators draw, and before them
 * those of random ones. Only the state before the replay is an approximation. Times are in seconds,
 * and negative. Not thread-safe. See journal/journeys.md.
 */
final class JourneyKeyHistory implements KeyHistory {
  /** A replay spans at most this many expected reads. A key with more is nearly always cached. */
  private static final double MAX_REPLAYED_READ_COUNT = 48;

  private static final int NO_READ = -1;

  /** {@code startRate} counts the starts per second, over all keys, that have a read. */
  private record Readers(PopulationDraws draws, double startRate) {}

  private final KeyDistribution distribution;
  private final ReadPattern pattern;
  private final PoissonKeyHistory earlierHistory;
  private final double lifetimeSeconds;
  private final long seed;
  private final List<Readers> readers = new ArrayList<>();

  // The reads of the generators' journeys, as a linked list for each key.
  private final int[] firstReadByKey;
  private final IntArrayList nextReads = new IntArrayList();
  private final FloatArrayList readTimes = new FloatArrayList();

  /** By key, a result of {@link #sampleIdleSeconds} that usually saves a second replay. */
  private final float[] ttlsWithoutEviction;

  /** The times of the reads of one key or journey. */
  private final FloatArrayList times = new FloatArrayList();

  /** Creates the history of the keys for which {@code isNeeded} holds. */
  JourneyKeyHistory(Scenario scenario, KeyDistribution distribution, IntPredicate isNeeded) {
    double rate = scenario.workload().rateProfile().getRate(0);
    this.distribution = distribution;
    pattern = ReadPattern.fromScenario(scenario, rate);
    lifetimeSeconds = scenario.cache().getEntryLifetime().toNanos() / 1e9;
    earlierHistory =
        new PoissonKeyHistory(
            key -> pattern.getIndependentRate(distribution.getProbability(key)), lifetimeSeconds);
    seed = LoadSeeds.getPreloadSeed(scenario);
    firstReadByKey = new int[scenario.inventory().countKeys()];
    ttlsWithoutEviction = new float[firstReadByKey.length];
    Arrays.fill(firstReadByKey, NO_READ);
    ArrivalSources sources =
        new ArrivalSources(scenario, KeyPartition.ALL_KEYS, LoopShare.ALL_REQUESTS);
    for (Population population : scenario.workload().populations()) {
      PopulationDraws draws =
          new PopulationDraws(
              scenario,
              population,
              LoadSeeds.getArrivalSeed(scenario),
              ChronoUnit.FOREVER.getDuration());
      double readingShare = population.journey() == null ? 1 - population.bookingShare() : 1;
      readers.add(
          new Readers(
              draws,
              rate * population.share() * readingShare / population.countRequestsPerStart()));
      ArrivalStream starts =
          draws.createStarts(
              sources, OfferedLoad.fromScenario(scenario), draws.getMaxDurationNanos());
      for (Arrival start = starts.findNext(0); start != null; start = starts.findNext(0)) {
        if (isNeeded.test(start.key())) {
          storeReads(draws, draws.createRider(start));
        }
      }
    }
  }

  @Override
  public double sampleIdleSeconds(int key, RandomGenerator random) {
    ttlsWithoutEviction[key] = (float) replayReads(key, Double.POSITIVE_INFINITY, random);
    return times.isEmpty()
        ? getReplaySeconds(key) + earlierHistory.sampleIdleSeconds(key, random)
        : -times.getFloat(times.size() - 1);
  }

  @Override
  public double sampleTtlAtLastRead(int key, double evictionSeconds, RandomGenerator random) {
    return evictionSeconds >= lifetimeSeconds
        ? ttlsWithoutEviction[key]
        : replayReads(key, evictionSeconds, random);
  }

  /** Returns the TTL of {@code key} after its last read, and leaves its reads in {@link #times}. */
  private double replayReads(int key, double evictionSeconds, RandomGenerator random) {
    listReads(key);
    double earlierTtl = earlierHistory.sampleTtlAtLastRead(key, evictionSeconds, random);
    if (times.isEmpty()) {
      return earlierTtl;
    }
    double lastRead = -getReplaySeconds(key) - earlierHistory.sampleIdleSeconds(key, random);
    double expiry = lastRead + earlierTtl;
    for (int index = 0; index < times.size(); index++) {
      double time = times.getFloat(index);
      if (time >= expiry || time - lastRead > evictionSeconds) {
        expiry = time + lifetimeSeconds;
      }
      lastRead = time;
    }
    return expiry - lastRead;
  }

  /**
   * Returns one to two TTLs. The error of the first state causes extra fills, which repeat every
   * TTL. A length that differs by key keeps them from coinciding.
   */
  private double getReplaySeconds(int key) {
    return Math.min(
        lifetimeSeconds * (1 + Integer.toUnsignedLong(HashCommon.mix(key)) * 0x1p-32),
        MAX_REPLAYED_READ_COUNT / (pattern.readRate() * distribution.getProbability(key)));
  }

  private void storeReads(PopulationDraws draws, RiderState rider) {
    times.clear();
    addReads(draws, rider, getReplaySeconds(rider.key));
    for (int index = 0; index < times.size(); index++) {
      nextReads.add(firstReadByKey[rider.key]);
      firstReadByKey[rider.key] = readTimes.size();
      readTimes.add(times.getFloat(index));
    }
  }

  /** Sets {@link #times} to the replayed reads of {@code key} in order, the same in each call. */
  private void listReads(int key) {
    times.clear();
    for (int read = firstReadByKey[key]; read != NO_READ; read = nextReads.getInt(read)) {
      times.add(readTimes.getFloat(read));
    }
    SplittableRandom random = new SplittableRandom(LoadSeeds.deriveSeed(seed, key));
    double replaySeconds = getReplaySeconds(key);
    for (Readers each : readers) {
      double startRate = each.startRate() * distribution.getProbability(key);
      for (double seconds = random.nextExponential() / startRate;
          seconds < replaySeconds;
          seconds += random.nextExponential() / startRate) {
        RiderState rider = new RiderState();
        rider.journeyId = random.nextLong();
        rider.dueNanos = -each.draws().getMaxDurationNanos() - (long) (seconds * 1e9) - 1;
        addReads(each.draws(), rider, replaySeconds);
      }
    }
    Arrays.sort(times.elements(), 0, times.size());
  }

  /** Adds the reads of {@code rider} in the last {@code replaySeconds} to {@link #times}. */
  private void addReads(PopulationDraws draws, RiderState rider, double replaySeconds) {
    while (rider.dueNanos < 0) {
      Journey.Step step = draws.findStep(rider);
      if ((step == null || !step.critical()) && rider.dueNanos > -replaySeconds * 1e9) {
        times.add((float) (rider.dueNanos / 1e9));
      }
      if (rider.requestIndex == draws.countRequests() - 1) {
        return;
      }
      draws.skipRequest(rider);
    }
  }
}
