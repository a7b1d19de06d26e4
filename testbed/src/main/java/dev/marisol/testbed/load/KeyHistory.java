package dev.marisol.testbed.load;

import java.util.random.RandomGenerator;

/** The reads of each key before time zero, in the steady state. */
interface KeyHistory {
  /** Returns the time since the last read of {@code key}. */
  double sampleIdleSeconds(int key, RandomGenerator random);

  /**
   * Returns what remained of the TTL of {@code key} just after its last read. It follows {@link
   * #sampleIdleSeconds}.
   *
   * @param evictionSeconds the time without a read after which an entry is evicted
   */
  double sampleTtlAtLastRead(int key, double evictionSeconds, RandomGenerator random);
}
