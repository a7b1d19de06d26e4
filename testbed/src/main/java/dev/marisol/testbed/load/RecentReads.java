package dev.marisol.testbed.load;

import dev.marisol.services.settings.Inventory;
import dev.marisol.testbed.scenario.Journey;
import dev.marisol.testbed.scenario.KeyDistribution;
import dev.marisol.testbed.scenario.KeyGroup;
import dev.marisol.testbed.scenario.KeyTables;
import dev.marisol.testbed.scenario.OfferedLoad;
import dev.marisol.testbed.scenario.Population;
import dev.marisol.testbed.scenario.ReadPattern;
import dev.marisol.testbed.scenario.Scenario;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.floats.FloatList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;

/**
 * The latest reads of each key before time zero: those of the journeys that the generators resume,
 * and before them those of random journeys. Times are in seconds, and negative. Immutable.
 *
 * <p>The keys are divided into segments of consecutive trains. Segments are drawn in parallel, and
 * the tables of one fit a core's cache. See journal/start-up-time.md.
 */
final class RecentReads {
  /**
   * A key's period has at most this many expected reads. A key with more is nearly always cached.
   */
  private static final double MAX_READ_COUNT = 48;

  /** Each segment steps through every millisecond of the longest journey, so none may be small. */
  private static final int MIN_SEGMENT_KEY_COUNT = 1 << 17;

  /** {@code startRate} counts the starts per second, over all keys, that have a read. */
  private record Readers(PopulationDraws draws, double startRate) {}

  /** The keys from {@code start} up to {@code end} that are needed. They make whole key groups. */
  private record KeyRange(Inventory inventory, int start, int end, IntPredicate isNeeded)
      implements KeySelection {
    @Override
    public boolean hasKeysOf(KeyGroup group) {
      int firstKey = inventory.getKey(group.trains().start(), group.days().start());
      return firstKey >= start && firstKey < end;
    }

    @Override
    public IntPredicate createFilter(KeyGroup group) {
      return isNeeded;
    }
  }

  /**
   * The times of key {@code firstKey + i} are at {@code offsets[i]} up to {@code offsets[i + 1]}.
   */
  @SuppressWarnings("ArrayRecordComponent") // Segments are never compared.
  private record Segment(int firstKey, int[] offsets, FloatArrayList times) {}

  private final Scenario scenario;
  private final KeyTables tables;
  private final KeyDistribution distribution;
  private final double readRate;
  private final double lifetimeSeconds;
  private final long seed;
  private final List<Readers> readers = new ArrayList<>();
  private final List<Segment> segments;
  private final int[] firstKeysBySegment;

  /** Draws the reads of the keys for which {@code isNeeded} holds. It must be thread-safe. */
  RecentReads(Scenario scenario, KeyDistribution distribution, IntPredicate isNeeded) {
    this(scenario, distribution, isNeeded, MIN_SEGMENT_KEY_COUNT);
  }

  RecentReads(
      Scenario scenario,
      KeyDistribution distribution,
      IntPredicate isNeeded,
      int minSegmentKeyCount) {
    double rate = scenario.workload().rateProfile().getRate(0);
    this.scenario = scenario;
    this.distribution = distribution;
    tables = new KeyTables(scenario);
    readRate = ReadPattern.fromScenario(scenario, rate).readRate();
    lifetimeSeconds = scenario.cache().getEntryLifetime().toNanos() / 1e9;
    seed = LoadSeeds.getPreloadSeed(scenario);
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
    }
    segments =
        divideKeys(scenario.inventory(), isNeeded, minSegmentKeyCount).parallelStream()
            .map(this::drawSegment)
            .toList();
    firstKeysBySegment = segments.stream().mapToInt(Segment::firstKey).toArray();
  }

  /**
   * Returns the times of the reads of {@code key} within its {@link #getPeriodSeconds}, in order.
   */
  FloatList getTimes(int key) {
    int match = Arrays.binarySearch(firstKeysBySegment, key);
    Segment segment = segments.get(match >= 0 ? match : -match - 2);
    int index = key - segment.firstKey();
    return segment.times().subList(segment.offsets()[index], segment.offsets()[index + 1]);
  }

  /**
   * Returns one to two TTLs. The error of the state before that period causes extra fills, which
   * repeat every TTL. A length that differs by key keeps them from coinciding.
   */
  double getPeriodSeconds(int key) {
    return Math.min(
        lifetimeSeconds * (1 + Integer.toUnsignedLong(HashCommon.mix(key)) * 0x1p-32),
        MAX_READ_COUNT / (readRate * distribution.getProbability(key)));
  }

  private static List<KeyRange> divideKeys(
      Inventory inventory, IntPredicate isNeeded, int minKeyCount) {
    List<KeyRange> ranges = new ArrayList<>();
    int start = 0;
    for (KeyGroup group : KeyGroup.listGroups(inventory)) {
      int end = inventory.getKey(group.trains().end(), 0);
      if (end > start && (end - start >= minKeyCount || end == inventory.countKeys())) {
        ranges.add(new KeyRange(inventory, start, end, isNeeded));
        start = end;
      }
    }
    return ranges;
  }

  private Segment drawSegment(KeyRange range) {
    Segment resumed = drawResumedReads(range);
    int[] offsets = new int[resumed.offsets().length];
    FloatArrayList times = new FloatArrayList();
    for (int index = 0; index < offsets.length - 1; index++) {
      if (range.isNeeded().test(range.start() + index)) {
        int offset = resumed.offsets()[index];
        times.addElements(
            times.size(),
            resumed.times().elements(),
            offset,
            resumed.offsets()[index + 1] - offset);
        addEarlierReads(range.start() + index, times);
        Arrays.sort(times.elements(), offsets[index], times.size());
      }
      offsets[index + 1] = times.size();
    }
    times.trim();
    return new Segment(range.start(), offsets, times);
  }

  /** Returns the reads of the generators' journeys, grouped by key with a counting sort. */
  private Segment drawResumedReads(KeyRange range) {
    ArrivalSources sources = new ArrivalSources(scenario, tables, range, LoopShare.ALL_REQUESTS);
    IntArrayList keyIndexes = new IntArrayList();
    FloatArrayList times = new FloatArrayList();
    int[] offsets = new int[range.end() - range.start() + 1];
    for (Readers each : readers) {
      PopulationDraws draws = each.draws();
      ArrivalStream starts =
          draws.createStarts(
              sources, OfferedLoad.fromScenario(scenario), draws.getMaxDurationNanos());
      for (Arrival start = starts.findNext(0); start != null; start = starts.findNext(0)) {
        addReads(draws, draws.createRider(start), getPeriodSeconds(start.key()), times);
        while (keyIndexes.size() < times.size()) {
          keyIndexes.add(start.key() - range.start());
          offsets[start.key() - range.start()]++;
        }
      }
    }
    // Each offset begins as the end of its key's times, and moves down to their start.
    for (int index = 1; index < offsets.length; index++) {
      offsets[index] += offsets[index - 1];
    }
    float[] groupedTimes = new float[times.size()];
    for (int index = 0; index < groupedTimes.length; index++) {
      groupedTimes[--offsets[keyIndexes.getInt(index)]] = times.getFloat(index);
    }
    return new Segment(range.start(), offsets, FloatArrayList.wrap(groupedTimes));
  }

  /** Adds the reads of random journeys for {@code key} that began before the generators' ones. */
  private void addEarlierReads(int key, FloatArrayList times) {
    SplittableRandom random = new SplittableRandom(LoadSeeds.deriveSeed(seed, key));
    double periodSeconds = getPeriodSeconds(key);
    double probability = distribution.getProbability(key);
    for (Readers each : readers) {
      double startRate = each.startRate() * probability;
      for (double seconds = random.nextExponential() / startRate;
          seconds < periodSeconds;
          seconds += random.nextExponential() / startRate) {
        RiderState rider = new RiderState();
        rider.journeyId = random.nextLong();
        rider.dueNanos = -each.draws().getMaxDurationNanos() - (long) (seconds * 1e9) - 1;
        addReads(each.draws(), rider, periodSeconds, times);
      }
    }
  }

  /** Adds the reads of {@code rider} in the last {@code periodSeconds} to {@code times}. */
  private static void addReads(
      PopulationDraws draws, RiderState rider, double periodSeconds, FloatArrayList times) {
    while (rider.dueNanos < 0) {
      Journey.Step step = draws.findStep(rider);
      if ((step == null || !step.critical()) && rider.dueNanos > -periodSeconds * 1e9) {
        times.add((float) (rider.dueNanos / 1e9));
      }
      if (rider.requestIndex == draws.countRequests() - 1) {
        return;
      }
      draws.skipRequest(rider);
    }
  }
}
