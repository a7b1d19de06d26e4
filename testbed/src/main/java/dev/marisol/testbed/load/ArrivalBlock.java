package dev.marisol.testbed.load;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * The arrivals of one block of an {@link ArrivalStream}, in arrays. Each source adds all of its
 * arrivals at once, since a visit to a source for each arrival would miss the CPU's caches.
 */
final class ArrivalBlock {
  /** The rider of a read. */
  static final int NO_RIDER = -1;

  /** The low bits of an element of {@link #order}, which hold the index of an arrival. */
  private static final int INDEX_BITS = 31;

  // The offsets of an arrival's values in {@link #values}.
  private static final int ID_OFFSET = 0;
  private static final int KEY = 1;
  private static final int GATEWAY = 2;
  private static final int RIDER = 3;
  private static final int SEAT = 4;
  private static final int VALUE_COUNT = 5;

  private final LongArrayList order = new LongArrayList();
  private final IntArrayList values = new IntArrayList();

  int size() {
    return order.size();
  }

  void clear() {
    order.clear();
    values.clear();
  }

  /**
   * Adds an arrival.
   *
   * @param position its position in the block, as an unsigned 32-bit value
   * @param idOffset its request id, less the first id of the block
   */
  void addArrival(long position, int idOffset, int key, int gateway, int rider, int seat) {
    order.add(position << INDEX_BITS | order.size());
    values.add(idOffset);
    values.add(key);
    values.add(gateway);
    values.add(rider);
    values.add(seat);
  }

  /** Orders the arrivals by position. The remaining methods take a rank in that order. */
  void sortArrivals() {
    Arrays.sort(order.elements(), 0, order.size());
  }

  long getPosition(int rank) {
    return order.getLong(rank) >>> INDEX_BITS;
  }

  Arrival createArrival(int rank, long firstBlockId, long timeNanos) {
    int start = VALUE_COUNT * ((int) order.getLong(rank) & Integer.MAX_VALUE);
    int rider = values.getInt(start + RIDER);
    return new Arrival(
        firstBlockId + values.getInt(start + ID_OFFSET),
        timeNanos,
        values.getInt(start + KEY),
        values.getInt(start + GATEWAY),
        rider != NO_RIDER,
        Math.max(rider, 0),
        values.getInt(start + SEAT));
  }
}
