package dev.marisol.services.settings;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.services.membership.KeyRouter;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CellsTest {
  @ParameterizedTest
  @CsvSource({"4, 8, 1", "11, 200, 1", "200, 11, 1", "12, 12, 2", "15, 24, 2", "72, 72, 12"})
  void defaultCountLeavesSixGatewaysAndBookingNodesInEachCell(
      int gatewayCount, int bookingCount, int expectedCount) {
    assertThat(new Topology(gatewayCount, bookingCount, 16, 5, 3).cells()).isEqualTo(expectedCount);
  }

  @Property(seed = "1", tries = 100)
  void cellOfAKeyHasItsBookingNodeCacheNodeAndShard(
      @ForAll @IntRange(min = 1, max = 150) int gatewayCount,
      @ForAll @IntRange(min = 1, max = 150) int bookingCount,
      @ForAll @IntRange(min = 1, max = 300) int cacheCount,
      @ForAll @IntRange(min = 1, max = 60) int shardCount,
      @ForAll CachePlacement placement) {
    Topology topology =
        new Topology(gatewayCount, bookingCount, cacheCount, shardCount, 3, placement);
    KeyRouter router = KeyRouter.createInitial(topology);
    Cells cells = router.getCells();

    for (int key = 0; key < 200; key++) {
      int cell = cells.getCellOfKey(key);
      assertThat(router.listCells(topology.getNodeIndex(Tier.BOOKING, router.getBookingNode(key))))
          .containsExactly(cell);
      assertThat(router.getCacheNode(key)).isEqualTo(Placement.getCacheNode(key, topology));
      assertThat(router.listCellNodes(Tier.CACHE, cell)).contains(router.getCacheNode(key));
      assertThat(Placement.getShard(key, topology))
          .isBetween(cells.getFirstShard(cell), cells.getEndShard(cell) - 1);
    }
  }
}
