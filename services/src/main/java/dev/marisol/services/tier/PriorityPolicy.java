package dev.marisol.services.tier;

import dev.marisol.controls.Priority;
import dev.marisol.controls.cache.PopularityEstimator;
import java.util.random.RandomGenerator;

/** Assigns priorities to cache fills. */
public interface PriorityPolicy {
  /** Without {@code priority}: all work is equal. */
  PriorityPolicy EQUAL =
      new PriorityPolicy() {

        @Override
        public int recordRead(int key) {
          return 0;
        }

        @Override
        public Priority classifyFill(int readCount) {
          return Priority.NORMAL;
        }
      };

  /** Counts a read of {@code key}, and returns the count to give to {@link #classifyFill}. */
  int recordRead(int key);

  Priority classifyFill(int readCount);

  /** The {@code priority} control: bookings first, then fills by their key's popularity. */
  record ByPopularity(PopularityEstimator estimator, RandomGenerator random)
      implements PriorityPolicy {
    /** One fill in this many gets the highest rank, so that no key is starved. */
    private static final int PROMOTION_ODDS = 64;

    @Override
    public int recordRead(int key) {
      return estimator.recordRequest(key);
    }

    @Override
    public Priority classifyFill(int readCount) {
      return random.nextInt(PROMOTION_ODDS) == 0
          ? Priority.ofRank(1)
          : PopularityEstimator.toPriority(readCount);
    }
  }
}
