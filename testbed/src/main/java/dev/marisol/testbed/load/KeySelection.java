package dev.marisol.testbed.load;

import dev.marisol.testbed.scenario.KeyGroup;
import java.util.function.IntPredicate;

/**
 * The keys whose arrivals an {@link ArrivalStream} returns. No arrival depends on the selection.
 */
interface KeySelection {
  /** Returns false if no key of {@code group} is selected, so that its arrivals need no drawing. */
  boolean hasKeysOf(KeyGroup group);

  /** Returns the test of whether a key of {@code group} is selected. */
  IntPredicate createFilter(KeyGroup group);
}
