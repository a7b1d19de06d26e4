package dev.marisol.testbed.load;

import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.testbed.scenario.Demand;
import dev.marisol.testbed.scenario.KeyGroup;
import dev.marisol.testbed.scenario.Scenario;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;

/**
 * A seeded Poisson process of the requests of one {@link Demand} for one {@link KeyGroup}. It draws
 * them for one block of an {@link ArrivalStream} at a time.
 */
final class ArrivalSource {
  /** The highest mean number of arrivals of a source in a block. */
  static final int MAX_MEAN_COUNT = 4;

  /** The request ids that a source has in each block. It needs more with a probability of 1e-19. */
  static final int ID_COUNT = 32;

  private final Demand demand;
  private final KeyGroup group;
  private final IntPredicate isOwnKey;
  private final int index;
  private final double emptyBlockProbability;
  private final SplittableRandom random;

  /**
   * Creates a source.
   *
   * @param isOwnKey whether this generator sends a key. Others that have keys of {@code group} draw
   *     the same arrivals, and keep the rest
   * @param index the position of this source among the sources of all generators
   * @param emptyBlockProbability {@code exp(-m)}, where m is the mean number of arrivals in a block
   */
  ArrivalSource(
      Demand demand,
      KeyGroup group,
      IntPredicate isOwnKey,
      int index,
      double emptyBlockProbability,
      long seed) {
    this.demand = demand;
    this.group = group;
    this.isOwnKey = isOwnKey;
    this.index = index;
    this.emptyBlockProbability = emptyBlockProbability;
    random = new SplittableRandom(seed);
  }

  /** Adds the arrivals of the next block. {@code positions} has room for {@link #ID_COUNT}. */
  void drawArrivals(Scenario scenario, ArrivalBlock block, long[] positions) {
    int count = drawArrivalCount();
    for (int rank = 0; rank < count; rank++) {
      positions[rank] = Integer.toUnsignedLong(random.nextInt());
    }
    if (count > 1) {
      Arrays.sort(positions, 0, count);
    }
    for (int rank = 0; rank < count; rank++) {
      int key = demand.keys().sampleKey(group, random);
      int gateway = random.nextInt(scenario.topology().gateways());
      boolean booking = random.nextDouble() < demand.bookingShare();
      int rider = booking ? random.nextInt(scenario.workload().riders()) : ArrivalBlock.NO_RIDER;
      int seat =
          booking && random.nextBoolean()
              ? random.nextInt(scenario.inventory().seats())
              : BookSeat.ANY_SEAT;
      if (isOwnKey.test(key)) {
        block.addArrival(positions[rank], index * ID_COUNT + rank, key, gateway, rider, seat);
      }
    }
  }

  /** Draws from the Poisson distribution, by Knuth's method. */
  private int drawArrivalCount() {
    int count = 0;
    for (double product = random.nextDouble();
        product > emptyBlockProbability && count < ID_COUNT;
        product *= random.nextDouble()) {
      count++;
    }
    return count;
  }
}
