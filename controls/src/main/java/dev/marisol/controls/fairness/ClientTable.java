package dev.marisol.controls.fairness;

/**
 * The recent requests of the most recently seen clients, in fixed memory.
 *
 * <p>It is a set-associative cache with least-recently-used eviction. An evicted client starts
 * again from 0, so a count is never too high, and a flood of new clients cannot make a light client
 * look heavy. A heavy client is seen too often to be evicted. Every count halves each 8.6 s.
 * Thread-safe; a racing update may be lost.
 */
final class ClientTable {
  static final int MAX_COUNT = 0xffff;

  /** The entries of a set fill one cache line. */
  private static final int WAY_COUNT = 8;

  // From its high bits, an entry has a 24-bit fingerprint, a 16-bit count and a 24-bit time.
  private static final int FINGERPRINT_SHIFT = 40;
  private static final int COUNT_SHIFT = 24;
  private static final int TIME_MASK = (1 << COUNT_SHIFT) - 1;
  private static final long EMPTY = 0;

  /** Time is kept in ticks of 2^24 ns, which is 17 ms. */
  private static final int TICK_SHIFT = 24;

  /** The half-life is 2^9 ticks. */
  private static final int HALF_LIFE_SHIFT = 9;

  private final long[] entries;

  /** Creates a table of {@code entryCount} entries of 8 bytes, which must be a power of two. */
  ClientTable(int entryCount) {
    entries = new long[entryCount];
  }

  /** Adds {@code increment} to the client's count, and returns the sum. */
  int addCount(long clientId, int increment, long nowNanos) {
    long hash = ClientIds.mixBits(clientId);
    int tick = toTick(nowNanos);
    int index = findEntry(hash);
    int count = Math.min(MAX_COUNT, increment + (index < 0 ? 0 : decayCount(entries[index], tick)));
    entries[index < 0 ? selectVictim(hash, tick) : index] =
        (hash >>> FINGERPRINT_SHIFT << FINGERPRINT_SHIFT) | ((long) count << COUNT_SHIFT) | tick;
    return count;
  }

  /** Returns the client's count, or 0 if it has no entry. */
  int getCount(long clientId, long nowNanos) {
    int index = findEntry(ClientIds.mixBits(clientId));
    return index < 0 ? 0 : decayCount(entries[index], toTick(nowNanos));
  }

  /** Returns the time since the client's last request, or {@code Long.MAX_VALUE} if unknown. */
  long getIdleNanos(long clientId, long nowNanos) {
    int index = findEntry(ClientIds.mixBits(clientId));
    return index < 0
        ? Long.MAX_VALUE
        : (long) getAgeTicks(entries[index], toTick(nowNanos)) << TICK_SHIFT;
  }

  /** Returns the index of the entry for {@code hash}, or -1. */
  private int findEntry(long hash) {
    int start = getSetStart(hash);
    for (int index = start; index < start + WAY_COUNT; index++) {
      if ((entries[index] ^ hash) >>> FINGERPRINT_SHIFT == 0 && entries[index] != EMPTY) {
        return index;
      }
    }
    return -1;
  }

  private int selectVictim(long hash, int tick) {
    int start = getSetStart(hash);
    int victim = start;
    int maxAgeTicks = -1;
    for (int index = start; index < start + WAY_COUNT; index++) {
      int ageTicks =
          entries[index] == EMPTY ? Integer.MAX_VALUE : getAgeTicks(entries[index], tick);
      if (ageTicks > maxAgeTicks) {
        maxAgeTicks = ageTicks;
        victim = index;
      }
    }
    return victim;
  }

  private int getSetStart(long hash) {
    return (int) hash & (entries.length - WAY_COUNT);
  }

  private static int decayCount(long entry, int tick) {
    int ticksIntoPeriod = (int) entry & ((1 << HALF_LIFE_SHIFT) - 1);
    int halvingCount = (ticksIntoPeriod + getAgeTicks(entry, tick)) >>> HALF_LIFE_SHIFT;
    return ((int) (entry >>> COUNT_SHIFT) & MAX_COUNT) >>> Math.min(halvingCount, Short.SIZE);
  }

  /** Another thread may have written a later tick than this one has read, which counts as now. */
  private static int getAgeTicks(long entry, int tick) {
    int ageTicks = (tick - (int) entry) & TIME_MASK;
    return ageTicks > TIME_MASK - (1 << HALF_LIFE_SHIFT) ? 0 : ageTicks;
  }

  private static int toTick(long nanos) {
    return (int) (nanos >> TICK_SHIFT) & TIME_MASK;
  }
}
