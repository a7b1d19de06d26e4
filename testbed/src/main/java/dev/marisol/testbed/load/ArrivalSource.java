package dev.marisol.testbed.load;

import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.testbed.scenario.Demand;
import dev.marisol.testbed.scenario.KeyGroup;
import dev.marisol.testbed.scenario.Scenario;
import java.util.SplittableRandom;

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
  private final int index;
  private final double emptyBlockProbability;
  private final SplittableRandom random;
  private int usedIdCount;

  /**
   * Creates a source.
   *
   * @param index the position of this source among the sources of all generators
   * @param emptyBlockProbability {@code exp(-m)}, where m is the mean number of arrivals in a block
   */
  ArrivalSource(Demand demand, KeyGroup group, int index, double emptyBlockProbability, long seed) {
    this.demand = demand;
    this.group = group;
    this.index = index;
    this.emptyBlockProbability = emptyBlockProbability;
    random = new SplittableRandom(seed);
  }

  /** Starts a block, and returns the number of arrivals in it, by Knuth's method. */
  int drawArrivalCount() {
    usedIdCount = 0;
    int count = 0;
    for (double product = random.nextDouble();
        product > emptyBlockProbability && count < ID_COUNT;
        product *= random.nextDouble()) {
      count++;
    }
    return count;
  }

  /** Returns the position of an arrival in its block, as a uniform unsigned 32-bit value. */
  long drawPosition() {
    return Integer.toUnsignedLong(random.nextInt());
  }

  /** Draws the next arrival of the block whose request ids begin at {@code firstBlockId}. */
  Arrival drawArrival(Scenario scenario, long firstBlockId, long timeNanos) {
    int key = demand.keys().sampleKey(group, random);
    int gateway = random.nextInt(scenario.topology().gateways());
    boolean booking = random.nextDouble() < demand.bookingShare();
    int rider = booking ? random.nextInt(scenario.workload().riders()) : 0;
    int seat =
        booking && random.nextBoolean()
            ? random.nextInt(scenario.inventory().seats())
            : BookSeat.ANY_SEAT;
    long requestId = firstBlockId + (long) index * ID_COUNT + usedIdCount++;
    return new Arrival(requestId, timeNanos, key, gateway, booking, rider, seat);
  }
}
