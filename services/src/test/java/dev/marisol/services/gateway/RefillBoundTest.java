package dev.marisol.services.gateway;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.cache.Expiry;
import dev.marisol.controls.cache.KeyGroup;
import dev.marisol.services.availability.CacheControls;
import dev.marisol.services.availability.CacheLayout;
import dev.marisol.services.membership.KeyRouter;
import dev.marisol.services.protocol.StatusMessage.PopularityReport;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Eviction;
import dev.marisol.services.settings.Inventory;
import dev.marisol.services.settings.Topology;
import java.util.List;
import java.util.Map;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

class RefillBoundTest {
  private static final int KEY_COUNT = 55_200;
  private static final double SHARD_CAPACITY = 800;
  private static final int WINDOW_SECONDS = 60;

  @Test
  void shardWithAllBookingsHasTheQueriesToRefillItsKeys() {
    double bookingShare = 0.15;
    ChainSettings settings =
        new ChainSettings(
            1,
            new Topology(1, 1, 1, 2, 1),
            new Inventory(KEY_COUNT, 1, 16),
            SECONDS.toNanos(1),
            null,
            null,
            null,
            null,
            null,
            null,
            new ChainSettings.Cache(
                SECONDS.toNanos(600),
                SECONDS.toNanos(2),
                true,
                KEY_COUNT,
                Eviction.LRU,
                SECONDS.toNanos(WINDOW_SECONDS)),
            ControlSet.ON,
            Map.of(),
            /* hasHttp1Riders= */ false);
    RefillBound bound =
        new RefillBound(
            new CacheLayout(
                settings, new CacheControls(true, true, true, true, false, true, Expiry.DEFERRED)),
            KeyRouter.createInitial(settings.topology()));

    double capacity =
        bound.limitCapacity(
            100_000,
            2 * SHARD_CAPACITY,
            DoubleStream.of(bookingShare, 0).summaryStatistics(),
            /* answerRate= */ 4000,
            /* bookingNodeCount= */ settings.topology().bookingNodes(),
            List.of(
                new RefillBound.RatedReport(
                    new PopularityReport(0, List.of(new KeyGroup(KEY_COUNT, 1))), 4000)));

    // Even with every key of the other shard, 90% of the reads need 80% of this one's.
    double spareQueryCount = WINDOW_SECONDS * (SHARD_CAPACITY - bookingShare * 0.8 * capacity);
    assertThat(spareQueryCount).isGreaterThan(0.8 * KEY_COUNT / 2);
    assertThat(capacity).isGreaterThan(2 * SHARD_CAPACITY);
  }
}
