package dev.marisol.services.availability;

import java.util.function.IntPredicate;

/** Chooses the keys that a bounded table keeps. */
public interface EvictionPolicy {
  /** What {@link #addKey} returns while there is room. No key is negative. */
  int NO_KEY = -1;

  /** Notes a read of {@code key}, which the table may or may not hold. */
  void recordRead(int key);

  /** Adds a key that the table lacks, and returns the key to evict, which may be {@code key}. */
  int addKey(int key);

  /** Forgets the keys that match {@code isRemoved}. */
  void removeKeys(IntPredicate isRemoved);

  void clear();
}
