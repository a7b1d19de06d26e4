package dev.marisol.testbed.scenario;

import dev.marisol.services.settings.Inventory;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Key popularity: independent Zipf distributions over trains and days. Immutable. */
public final class KeyDistribution {
  private final Inventory inventory;
  private final Zipf trains;
  private final double daySkew;
  private final Zipf days;

  /** Creates a distribution in which the keys of {@code excludedDays} have the probability 0. */
  public KeyDistribution(
      Inventory inventory, double trainSkew, double daySkew, Set<Integer> excludedDays) {
    this(inventory, new Zipf(inventory.trains(), trainSkew, Set.of()), daySkew, excludedDays);
  }

  private KeyDistribution(
      Inventory inventory, Zipf trains, double daySkew, Set<Integer> excludedDays) {
    this.inventory = inventory;
    this.trains = trains;
    this.daySkew = daySkew;
    days = new Zipf(inventory.days(), daySkew, excludedDays);
  }

  /** Returns this distribution with other excluded days. It shares the table of the trains. */
  public KeyDistribution withExcludedDays(Set<Integer> excludedDays) {
    return new KeyDistribution(inventory, trains, daySkew, excludedDays);
  }

  /** Returns a random key, consuming exactly two doubles of {@code random}. */
  public int sampleKey(RandomGenerator random) {
    int train = trains.findRank(random.nextDouble());
    return inventory.getKey(train, days.findRank(random.nextDouble()));
  }

  /** Returns the share of requests that are for {@code key}. */
  public double getProbability(int key) {
    return trains.getProbability(inventory.getTrain(key))
        * days.getProbability(inventory.getDay(key));
  }

  /** Inverse-transform sampling in constant expected time, with Chen and Asau's guide table. */
  private static final class Zipf {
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

    int findRank(double quantile) {
      return scanFrom(guide[(int) (quantile * guide.length)], quantile);
    }

    double getProbability(int rank) {
      return cumulative[rank + 1] - cumulative[rank];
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
