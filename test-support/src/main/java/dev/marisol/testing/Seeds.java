package dev.marisol.testing;

import java.util.OptionalLong;
import java.util.stream.LongStream;

/** The seeds of the random tests. They are fixed, unless {@code -Dmarisol.firstSeed} is given. */
public final class Seeds {
  private Seeds() {}

  /** Returns the value of {@code marisol.firstSeed}, if it is set. */
  public static OptionalLong findFirstSeed() {
    String firstSeed = System.getProperty("marisol.firstSeed");
    return firstSeed == null ? OptionalLong.empty() : OptionalLong.of(Long.parseLong(firstSeed));
  }

  /** Returns the value of {@code marisol.seedCount}, or else {@code defaultCount}. */
  public static long getSeedCount(long defaultCount) {
    return Long.getLong("marisol.seedCount", defaultCount);
  }

  /** Returns {@link #getSeedCount} consecutive seeds, from the first seed or else from 0. */
  public static LongStream streamSeeds(long defaultCount) {
    long firstSeed = findFirstSeed().orElse(0);
    return LongStream.range(firstSeed, firstSeed + getSeedCount(defaultCount));
  }
}
