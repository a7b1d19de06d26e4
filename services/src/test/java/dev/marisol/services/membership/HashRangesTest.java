package dev.marisol.services.membership;

import static dev.marisol.services.settings.Placement.HASH_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.marisol.services.settings.CachePlacement;
import dev.marisol.services.settings.Placement;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class HashRangesTest {
  @Property(seed = "1", tries = 100)
  void initialMembershipPlacesKeysAsTheTopologyDoes(
      @ForAll @IntRange(min = 1, max = 40) int bookingCount,
      @ForAll @IntRange(min = 1, max = 40) int cacheCount,
      @ForAll @IntRange(min = 1, max = 20) int shardCount,
      @ForAll CachePlacement placement) {
    Topology topology = new Topology(1, bookingCount, cacheCount, shardCount, 3, placement);
    KeyRouter router = KeyRouter.createInitial(topology);

    assertThat(
            IntStream.range(0, 20_000)
                .filter(
                    key ->
                        router.getCacheNode(key) != Placement.getCacheNode(key, topology)
                            || router.getBookingNode(key)
                                != Placement.getBookingNode(key, topology)))
        .isEmpty();
  }

  @Property(seed = "1", tries = 200)
  void resizeGivesEvenSharesAndMovesTheFewestHashes(
      @ForAll @Size(min = 2, max = 12) List<@IntRange(min = 1, max = 40) Integer> counts) {
    HashRanges ranges = createEvenRanges(counts.get(0));
    for (int index = 1; index < counts.size(); index++) {
      int oldCount = counts.get(index - 1);
      int count = counts.get(index);
      HashRanges resized = ranges.resize(listOwners(count));

      for (int owner = 0; owner < count; owner++) {
        assertThat(resized.getShare(owner) * count).isCloseTo(1, within(0.04));
      }
      assertThat(resized.listOwners()).hasSize(count);
      double leastShare = (double) Math.abs(count - oldCount) / Math.max(count, oldCount);
      assertThat(getMovedShare(ranges, resized)).isLessThan(leastShare + 0.01);
      ranges = resized;
    }
  }

  @Example
  void doublingGivesEachNewNodeOneRangeOfOneSibling() {
    HashRanges ranges = createEvenRanges(12);

    assertThat(ranges.resize(listOwners(24)).ranges()).hasSize(24);
    assertThat(ranges.resize(listOwners(24)).resize(listOwners(12))).isEqualTo(ranges);
  }

  @Example
  void manyResizesKeepTheRangesFew() {
    SplittableRandom random = new SplittableRandom(1);
    HashRanges ranges = createEvenRanges(8);
    int maxRangeCount = 0;
    for (int change = 0; change < 2000; change++) {
      ranges = ranges.resize(listOwners(random.nextInt(4, 17)));
      maxRangeCount = Math.max(maxRangeCount, ranges.ranges().size());
    }

    assertThat(maxRangeCount).isLessThan(16 * 16);
  }

  @Property(seed = "1", tries = 100)
  void removingAnOwnerMovesOnlyItsHashes(
      @ForAll @IntRange(min = 2, max = 40) int count, @ForAll @IntRange(max = 1000) int choice) {
    HashRanges ranges = createEvenRanges(count);
    HashRanges remaining = ranges.removeOwners(Set.of(choice % count));

    assertThat(remaining.listOwners()).hasSize(count - 1).doesNotContain(choice % count);
    assertThat(getMovedShare(ranges, remaining)).isCloseTo(1.0 / count, within(1e-6));
    assertThat(ranges.removeOwners(ranges.listOwners())).isEqualTo(ranges);
  }

  @Property(seed = "1", tries = 100)
  void onlyTheNearestOwnersShareARemovedOwnersHashes(
      @ForAll @IntRange(min = 7, max = 80) int count, @ForAll @IntRange(max = 79) int choice) {
    int removed = choice % count;
    HashRanges ranges = createEvenRanges(count);

    HashRanges remaining = ranges.removeOwners(Set.of(removed), 6);

    assertThat(
            remaining.listOwners().stream()
                .filter(owner -> remaining.getShare(owner) > 1.001 / count))
        .hasSize(6)
        .allSatisfy(
            owner -> {
              assertThat(owner).isBetween(removed - 6, removed + 6);
              assertThat(remaining.getShare(owner) * count).isCloseTo(7 / 6.0, within(0.01));
            });
  }

  @Property(seed = "1", tries = 100)
  void stepsArriveAndLimitWhatEachNodeGains(
      @ForAll @IntRange(min = 1, max = 30) int oldCount,
      @ForAll @IntRange(min = 1, max = 30) int count) {
    HashRanges ranges = createEvenRanges(oldCount);
    HashRanges target = ranges.resize(listOwners(count));
    for (int step = 0; step < 8; step++) {
      HashRanges next = ranges.moveTowards(target, 8);
      for (int owner = 0; owner < count; owner++) {
        assertThat(next.getShare(owner) - ranges.getShare(owner)).isLessThan(0.13 / count);
      }
      ranges = next;
    }

    assertThat(ranges).isEqualTo(target);
  }

  @Example
  void sparesFollowTheStoreAndContinueTheNamesOfTheirTier() {
    Topology topology = new Topology(2, 2, 2, 1, 3).withMaxCounts(tier -> 3);

    assertThat(IntStream.range(6, topology.countSlots()).mapToObj(topology::getNodeName))
        .containsExactly(
            "store-0-0", "store-0-1", "store-0-2", "gateway-2", "booking-2", "cache-2");
    assertThat(topology.listSlots(Tier.BOOKING)).containsExactly(2, 3, 10);
  }

  private static Set<Integer> listOwners(int count) {
    return IntStream.range(0, count).boxed().collect(Collectors.toSet());
  }

  private static HashRanges createEvenRanges(int count) {
    return ChainMembership.createInitial(new Topology(1, count, 1, 1, 1)).bookingNodes().ranges();
  }

  private static double getMovedShare(HashRanges before, HashRanges after) {
    return before.listOverlaps(after).stream()
        .filter(overlap -> overlap.owner() != overlap.otherOwner())
        .mapToDouble(overlap -> (double) (overlap.end() - overlap.start()) / HASH_COUNT)
        .sum();
  }
}
