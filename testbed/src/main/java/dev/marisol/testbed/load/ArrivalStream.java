package dev.marisol.testbed.load;

import dev.marisol.testbed.scenario.OfferedLoad;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The seeded Poisson arrivals of one event loop, in time order. They depend on the scenario and the
 * seed only, never on replies or on how the keys are divided among generators.
 *
 * <p>Arrivals are drawn on the axis of the integral of the total rate, whose unit is one expected
 * arrival. The axis is cut into blocks. For each block, each of the loop's {@link ArrivalSource}s
 * draws its arrivals and their positions, and one sort merges them. A position becomes a time
 * through the rate, which is constant within each slice of a millisecond. See
 * journal/arrival-streams.md.
 */
final class ArrivalStream {
  private static final long SLICE_NANOS = 1_000_000;

  /** The expected arrivals of all generators in a block. Drawing a block delays the sender. */
  private static final int BLOCK_SIZE = 4096;

  private static final double POSITION_UNIT = BLOCK_SIZE * 0x1p-32;

  private final ArrivalSources allSources;
  private final OfferedLoad load;
  private final long seed;
  private final ArrivalBlock block = new ArrivalBlock();
  private final long[] sourcePositions = new long[ArrivalSource.ID_COUNT];

  private List<ArrivalSource> sources = List.of();
  private OfferedLoad.Level level;
  private long lastLevelNanos = Long.MAX_VALUE;
  private int nextIndex;
  private long firstBlockId;
  private long blockIdCount;
  private long sliceStartNanos;

  /** The position of the current slice's start in the block. Negative if the block began later. */
  private double sliceStartPosition;

  ArrivalStream(ArrivalSources allSources, OfferedLoad load, long seed) {
    this(allSources, load, seed, 0);
  }

  /** Creates a stream that begins at {@code startNanos}, or up to a millisecond earlier. */
  ArrivalStream(ArrivalSources allSources, OfferedLoad load, long seed, long startNanos) {
    this.allSources = allSources;
    this.load = load;
    this.seed = seed;
    sliceStartNanos = Math.floorDiv(startNanos, SLICE_NANOS) * SLICE_NANOS;
    level = load.getLevel(sliceStartNanos + SLICE_NANOS / 2);
    replaceSources();
  }

  /** Keeps the load from {@code timeNanos} on at the level that it has then. */
  void holdLevelFrom(long timeNanos) {
    lastLevelNanos = timeNanos;
  }

  /** Returns the time before which the stream has no further arrival. */
  long getPositionNanos() {
    return sliceStartNanos;
  }

  /**
   * Returns the next arrival, or null if there is none before {@code horizonNanos}. The result may
   * be up to a millisecond past the horizon.
   */
  @Nullable Arrival findNext(long horizonNanos) {
    while (sliceStartNanos < horizonNanos) {
      double ratePerNano = level.rate() / 1e9;
      double sliceEndPosition = sliceStartPosition + ratePerNano * SLICE_NANOS;
      if (nextIndex < block.size()) {
        double position = (double) block.getPosition(nextIndex) * POSITION_UNIT;
        if (position < sliceEndPosition) {
          long offsetNanos = (long) ((position - sliceStartPosition) / ratePerNano);
          return block.createArrival(nextIndex++, firstBlockId, sliceStartNanos + offsetNanos);
        }
      }
      if (sliceEndPosition >= BLOCK_SIZE) {
        sliceStartPosition -= BLOCK_SIZE;
        firstBlockId += blockIdCount;
        drawBlock();
      } else {
        sliceStartPosition = sliceEndPosition;
        advanceSlice();
      }
    }
    return null;
  }

  private void advanceSlice() {
    sliceStartNanos += SLICE_NANOS;
    OfferedLoad.Mix previousMix = level.mix();
    level = load.getLevel(Math.min(sliceStartNanos, lastLevelNanos) + SLICE_NANOS / 2);
    if (!level.mix().equals(previousMix)) {
      replaceSources();
    }
  }

  /** The rest of the current block is dropped, which is correct since arrivals are memoryless. */
  private void replaceSources() {
    ArrivalSources.Selection selection =
        allSources.createSources(
            level.mix(), BLOCK_SIZE, LoadSeeds.deriveSeed(seed, sliceStartNanos));
    sources = selection.sources();
    firstBlockId += blockIdCount;
    blockIdCount = (long) selection.totalCount() * ArrivalSource.ID_COUNT;
    sliceStartPosition = 0;
    drawBlock();
  }

  private void drawBlock() {
    block.clear();
    for (ArrivalSource source : sources) {
      source.drawArrivals(allSources.getScenario(), block, sourcePositions);
    }
    block.sortArrivals();
    nextIndex = 0;
  }
}
