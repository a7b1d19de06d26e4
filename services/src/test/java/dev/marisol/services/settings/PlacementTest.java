package dev.marisol.services.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class PlacementTest {
  private static final int KEY_COUNT = 60_000;

  @Property(seed = "1", tries = 60)
  void alignedNodesHaveTheFewestShardsAndNoKeyChangesItsShard(
      @ForAll @IntRange(min = 1, max = 20) int cacheCount,
      @ForAll @IntRange(min = 1, max = 20) int shardCount) {
    Topology aligned = new Topology(1, 1, cacheCount, shardCount, 3, CachePlacement.ALIGNED);
    Topology independent = new Topology(1, 1, cacheCount, shardCount, 3);
    List<BitSet> shardsByNode = Stream.generate(BitSet::new).limit(cacheCount).toList();
    int movedCount = 0;

    for (int key = 0; key < KEY_COUNT; key++) {
      int shard = Placement.getShard(key, aligned);
      shardsByNode.get(Placement.getCacheNode(key, aligned)).set(shard);
      movedCount += shard == Placement.getShard(key, independent) ? 0 : 1;
    }

    assertThat(movedCount).isZero();
    int maxShardCount = (shardCount + cacheCount - 1) / cacheCount;
    assertThat(shardsByNode)
        .allSatisfy(shards -> assertThat(shards.cardinality()).isBetween(1, maxShardCount));
  }

  @Property(seed = "1", tries = 60)
  void sharedRangeIsTheShareOfACacheNodesKeysAtABookingNode(
      @ForAll @IntRange(min = 1, max = 10) int bookingCount,
      @ForAll @IntRange(min = 1, max = 20) int cacheCount,
      @ForAll @IntRange(min = 1, max = 20) int shardCount,
      @ForAll CachePlacement placement) {
    Topology topology = new Topology(1, bookingCount, cacheCount, shardCount, 3, placement);
    int[][] keyCounts = new int[cacheCount][bookingCount];

    for (int key = 0; key < KEY_COUNT; key++) {
      keyCounts[Placement.getCacheNode(key, topology)][Placement.getBookingNode(key, topology)]++;
    }

    for (int cache = 0; cache < cacheCount; cache++) {
      double total = Arrays.stream(keyCounts[cache]).sum();
      for (int booking = 0; booking < bookingCount; booking++) {
        assertThat(Placement.getSharedRange(cache, booking, topology))
            .isCloseTo(keyCounts[cache][booking] / total, within(0.05));
      }
    }
  }
}
