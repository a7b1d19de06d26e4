package dev.marisol.testbed.scenario;

import dev.marisol.services.settings.Inventory;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Key popularity: independent Zipf distributions over trains and days. Immutable. */
public final class KeyDistribution {
  private final Inventory inventory;
  private final RankDistribution trains;
  private final double daySkew;
  private final RankDistribution days;

  /** Creates a distribution in which the keys of {@code excludedDays} have the probability 0. */
  public KeyDistribution(
      Inventory inventory, double trainSkew, double daySkew, Set<Integer> excludedDays) {
    this(
        inventory,
        new Zipf(inventory.trains(), trainSkew, Set.of()),
        daySkew,
        new Zipf(inventory.days(), daySkew, excludedDays));
  }

  private KeyDistribution(
      Inventory inventory, RankDistribution trains, double daySkew, RankDistribution days) {
    this.inventory = inventory;
    this.trains = trains;
    this.daySkew = daySkew;
    this.days = days;
  }

  /** Returns this distribution with other excluded days. It shares the table of the trains. */
  public KeyDistribution withExcludedDays(Set<Integer> excludedDays) {
    return new KeyDistribution(
        inventory, trains, daySkew, new Zipf(inventory.days(), daySkew, excludedDays));
  }

  KeyDistribution withFixedTrain(int train) {
    return new KeyDistribution(inventory, new FixedRank(train), daySkew, days);
  }

  KeyDistribution withFixedDay(int day) {
    return new KeyDistribution(inventory, trains, daySkew, new FixedRank(day));
  }

  /** Returns a random key of {@code group}, whose probability must not be 0. */
  public int sampleKey(KeyGroup group, RandomGenerator random) {
    int train = trains.sampleRank(group.trains(), random);
    return inventory.getKey(train, days.sampleRank(group.days(), random));
  }

  /** Returns the share of requests that are for {@code key}. */
  public double getProbability(int key) {
    int train = inventory.getTrain(key);
    int day = inventory.getDay(key);
    return trains.getProbability(train, train + 1) * days.getProbability(day, day + 1);
  }

  /** Returns the share of requests that are for the keys of {@code group}. */
  public double getProbability(KeyGroup group) {
    return trains.getProbability(group.trains().start(), group.trains().end())
        * days.getProbability(group.days().start(), group.days().end());
  }

  /** A distribution over the trains or over the days. */
  private interface RankDistribution {
    double getProbability(int startRank, int endRank);

    /** Samples on the condition that the rank is in {@code range}. */
    int sampleRank(KeyGroup.Range range, RandomGenerator random);
  }

  private record FixedRank(int rank) implements RankDistribution {
    @Override
    public double getProbability(int startRank, int endRank) {
      return rank >= startRank && rank < endRank ? 1 : 0;
    }

    @Override
    public int sampleRank(KeyGroup.Range range, RandomGenerator random) {
      return rank;
    }
  }

  /** Inverse-transform sampling in constant expected time, with Chen and Asau's guide table. */
  private static final class Zipf implements RankDistribution {
    /** Element {@code rank} is the probability of all lower ranks; the last element is 1. */
    private final double[] cumulative;

    /** Element {@code i} is the rank at the quantile {@code i / guide.length}. */
    private final int[] guide;

    Zipf(int count, double exponent, Set<Integer> excludedRanks) {
      cumulative = new double[count + 1];
      for (int rank = 1; rank <= count; rank++) {
        cumulative[rank] =
            cumulative[rank - 1]
                + (excludedRanks.contains(rank - 1) ? 0 : StrictMath.pow(rank, -exponent));
      }
      for (int rank = 1; rank <= count; rank++) {
        cumulative[rank] /= cumulative[count];
      }
      // A power of two makes quantile * guide.length exact.
      guide = new int[Integer.highestOneBit(count) * 4];
      for (int index = 1; index < guide.length; index++) {
        guide[index] = scanFrom(guide[index - 1], (double) index / guide.length);
      }
    }

    @Override
    public double getProbability(int startRank, int endRank) {
      return cumulative[endRank] - cumulative[startRank];
    }

    @Override
    public int sampleRank(KeyGroup.Range range, RandomGenerator random) {
      double min = cumulative[range.start()];
      double max = cumulative[range.end()];
      double quantile = Math.min(min + random.nextDouble() * (max - min), Math.nextDown(max));
      return scanFrom(Math.max(range.start(), guide[(int) (quantile * guide.length)]), quantile);
    }

    private int scanFrom(int firstRank, double quantile) {
      int rank = firstRank;
      while (cumulative[rank + 1] <= quantile) {
        rank++;
      }
      return rank;
    }
  }
}
