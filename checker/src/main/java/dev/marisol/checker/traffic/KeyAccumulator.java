package dev.marisol.checker.traffic;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.function.LongBinaryOperator;

/**
 * Combines the values that are added for each key, such as into their sum or minimum.
 *
 * <p>A history has millions of keys, so most lookups miss the CPU cache. Unlike in a hash map, a
 * key and its value share a cache line, and lookups run in batches so that their misses overlap.
 * See journal/after-the-measured-period.md.
 */
public final class KeyAccumulator {
  /** Receives a key and its combined value. */
  public interface EntryConsumer {
    void acceptEntry(long key, long value);
  }

  private static final int BATCH_SIZE = 128;
  private static final int INITIAL_SLOT_COUNT = 4 * BATCH_SIZE;

  private final LongBinaryOperator combiner;

  /** Open addressing. A slot has the complement of its key, or 0 if it is free, and the value. */
  private long[] slots = new long[2 * INITIAL_SLOT_COUNT];

  private int keyCount;
  private final long[] pendingKeys = new long[BATCH_SIZE];
  private final long[] pendingValues = new long[BATCH_SIZE];
  private int pendingCount;

  /** Keeps the compiler from removing the loads that only fill the CPU cache. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchedSum;

  public KeyAccumulator(LongBinaryOperator combiner) {
    this.combiner = combiner;
  }

  /** Adds {@code value} for {@code key}, which must not be negative. */
  public void addValue(long key, long value) {
    pendingKeys[pendingCount] = key;
    pendingValues[pendingCount++] = value;
    if (pendingCount == BATCH_SIZE) {
      applyPendingValues();
    }
  }

  /** Passes on each key with its value, in ascending order, and removes all. */
  public void drainEntries(EntryConsumer consumer) {
    applyPendingValues();
    long[] keys = new long[keyCount];
    long[] values = new long[keyCount];
    for (int offset = 0; offset < slots.length; offset += 2) {
      if (slots[offset] != 0) {
        keys[--keyCount] = ~slots[offset];
        values[keyCount] = slots[offset + 1];
      }
    }
    slots = new long[2 * INITIAL_SLOT_COUNT];
    LongArrays.radixSort(keys, values);
    for (int index = 0; index < keys.length; index++) {
      consumer.acceptEntry(keys[index], values[index]);
    }
  }

  private void applyPendingValues() {
    // At most three quarters of the slots are in use.
    if (8L * (keyCount + pendingCount) > 3L * slots.length) {
      growTable();
    }
    long sum = 0;
    for (int index = 0; index < pendingCount; index++) {
      sum += slots[getHomeOffset(pendingKeys[index])];
    }
    prefetchedSum = sum;
    for (int index = 0; index < pendingCount; index++) {
      int offset = findOffset(pendingKeys[index]);
      if (slots[offset] == 0) {
        keyCount++;
        slots[offset] = ~pendingKeys[index];
        slots[offset + 1] = pendingValues[index];
      } else {
        slots[offset + 1] = combiner.applyAsLong(slots[offset + 1], pendingValues[index]);
      }
    }
    pendingCount = 0;
  }

  private void growTable() {
    long[] oldSlots = slots;
    slots = new long[2 * oldSlots.length];
    for (int oldOffset = 0; oldOffset < oldSlots.length; oldOffset += 2) {
      if (oldSlots[oldOffset] != 0) {
        int offset = findOffset(~oldSlots[oldOffset]);
        slots[offset] = oldSlots[oldOffset];
        slots[offset + 1] = oldSlots[oldOffset + 1];
      }
    }
  }

  /** Returns the offset of the slot that has {@code key}, or else of the free slot for it. */
  private int findOffset(long key) {
    int offset = getHomeOffset(key);
    while (slots[offset] != ~key && slots[offset] != 0) {
      offset = (offset + 2) & (slots.length - 1);
    }
    return offset;
  }

  private int getHomeOffset(long key) {
    return (int) HashCommon.mix(key) & (slots.length - 2);
  }
}
