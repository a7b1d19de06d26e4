package dev.marisol.services.membership;

import dev.marisol.services.membership.HashRanges.Range;

/** Finds the owner of a hash in {@link HashRanges}, in constant expected time. Immutable. */
public final class RangeTable {
  private static final int BUCKET_BITS = 10;
  private static final int BUCKET_SHIFT = Integer.SIZE - BUCKET_BITS;

  private final long[] ends;
  private final int[] owners;

  /** For each value of a hash's highest bits, the first range that has such a hash. */
  private final int[] firstRangeByBucket = new int[1 << BUCKET_BITS];

  public RangeTable(HashRanges ranges) {
    ends = ranges.ranges().stream().mapToLong(Range::end).toArray();
    owners = ranges.ranges().stream().mapToInt(Range::owner).toArray();
    int index = 0;
    for (int bucket = 0; bucket < firstRangeByBucket.length; bucket++) {
      index = findRange((long) bucket << BUCKET_SHIFT, index);
      firstRangeByBucket[bucket] = index;
    }
  }

  /** Returns the owner of {@code hash}, which must be an unsigned 32-bit value. */
  public int getOwner(long hash) {
    return owners[findRange(hash, firstRangeByBucket[(int) (hash >>> BUCKET_SHIFT)])];
  }

  private int findRange(long hash, int firstIndex) {
    int index = firstIndex;
    while (ends[index] <= hash) {
      index++;
    }
    return index;
  }
}
