package dev.marisol.services.availability;

import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.retry.Backoff;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.services.protocol.CacheMessage.Fill;
import dev.marisol.services.protocol.CacheMessage.FillToken;
import dev.marisol.services.protocol.CacheMessage.Miss;
import dev.marisol.services.protocol.SeatMap;
import dev.marisol.services.protocol.SeatSnapshot;
import dev.marisol.services.protocol.StoreMessage.Changes;
import dev.marisol.services.protocol.StoreMessage.Sale;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Eviction;
import dev.marisol.services.settings.Inventory;
import dev.marisol.services.settings.Topology;
import dev.marisol.services.tier.Metrics;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AvailabilityCacheTest {
  private static final long SECOND = SECONDS.toNanos(1);
  private static final long TTL_NANOS = 30 * SECOND;
  private static final int KEY = 7;
  private static final SeatMap EMPTY = SeatMap.createEmpty(16);

  private final SimulatedWorld world = new SimulatedWorld(1, 1);
  private final Environment environment = world.getNode(0).start();
  private final ChangeFeeds feeds = new ChangeFeeds(1, false, environment.loop());
  private final AvailabilityCache cache = createCache();

  @Test
  void stopsServingOnceItsFeedIsCut() {
    applyPoll(0);
    fillKey(KEY, readToken(KEY), EMPTY, 0);
    world.runFor(10 * SECOND);
    applyPoll(0, new Sale(KEY, 3));
    long polledAtNanos = environment.loop().nanoTime();
    world.runFor(SECOND);

    assertThat(cache.get(KEY))
        .isEqualTo(
            new SeatSnapshot(
                EMPTY.withSold(3),
                1,
                new Sale(KEY, 3).getHash(),
                polledAtNanos,
                polledAtNanos + 20 * SECOND));
    world.runFor(SECOND);
    assertThat(((Miss) cache.get(KEY)).expired()).isNull();
  }

  @Test
  void countsAPreloadedTtlFromTheStartOfTheRun() {
    applyPoll(0);
    cache.reset(
        new WarmState(IntList.of(KEY), LongList.of(2 * SECOND), IntList.of(), IntList.of()));
    world.runFor(3 * SECOND);
    applyPoll(0);
    cache.updateTable(table -> table.restoreLifetimes(SECOND));

    assertThat(((SeatSnapshot) cache.get(KEY)).expiresAtNanos())
        .isEqualTo(environment.loop().nanoTime() + 3 * SECOND);
  }

  @Test
  void keepsTheEntriesThatItIsToldToExpire() {
    applyPoll(0);
    cache.reset(new WarmState(IntList.of(KEY), LongList.of(SECOND), IntList.of(), IntList.of()));

    cache.updateTable(AvailabilityTable::expireRows);

    assertThat(((Miss) cache.get(KEY)).expired()).isNotNull();
  }

  @Test
  void countsAgeFromWhenThePollWasSent() {
    applyPoll(0);
    fillKey(KEY, readToken(KEY), EMPTY, 0);
    long sentNanos = environment.loop().nanoTime();
    world.runFor(5 * SECOND);
    feeds.getFeed(0).applyChanges(new Changes(0, List.of(), 0), sentNanos);

    assertThat(cache.get(KEY)).isInstanceOf(Miss.class);
  }

  @Test
  void replaysSalesThatLateFillMissed() {
    applyPoll(0);
    FillToken token = readToken(KEY);
    applyPoll(0, new Sale(KEY, 1), new Sale(KEY + 1, 2));
    fillKey(KEY, token, EMPTY, 0);

    assertThat(((SeatSnapshot) cache.get(KEY)).sold()).isEqualTo(EMPTY.withSold(1));
  }

  @Test
  void keepsNewerEntryAndItsLifetimeWhenOlderFillArrives() {
    applyPoll(7);
    FillToken olderToken = readToken(KEY);
    world.runFor(SECOND);
    fillKey(KEY, readToken(KEY), EMPTY.withSold(5), 8);
    fillKey(KEY, olderToken, EMPTY, 7);

    assertThat(((SeatSnapshot) cache.get(KEY)).sold()).isEqualTo(EMPTY.withSold(5));
    assertThat(((SeatSnapshot) cache.get(KEY)).expiresAtNanos())
        .isEqualTo(environment.loop().nanoTime() + TTL_NANOS);
  }

  @Test
  void doesNotServeEntriesAcrossGapInTheFeed() {
    applyPoll(0);
    fillKey(KEY, readToken(KEY), EMPTY, 0);
    world.runFor(3 * SECOND);
    applyPoll(100);

    assertThat(((Miss) cache.get(KEY)).expired()).isNull();
  }

  @Test
  void doesNotServeEntryOfAnotherHistoryWithTheSameVersion() {
    applyPoll(0);
    fillKey(KEY, readToken(KEY), EMPTY, 0);
    applyPoll(0, new Sale(KEY, 1));
    world.runFor(3 * SECOND);
    applyPoll(0, new Sale(KEY, 2));

    assertThat(((Miss) cache.get(KEY)).expired()).isNull();
  }

  @Test
  void appliesNoSaleOfAnotherHistoryToALaterEntry() {
    Sale restoredSale = new Sale(KEY, 2);
    applyPoll(0);
    cache.fill(
        new Fill(KEY, readToken(KEY), EMPTY.withSold(2), 1, restoredSale.getHash(), TTL_NANOS));
    applyPoll(0, new Sale(KEY, 1));
    world.runFor(3 * SECOND);
    applyPoll(0, restoredSale);

    assertThat(((SeatSnapshot) cache.get(KEY)).sold()).isEqualTo(EMPTY.withSold(2));
  }

  @Test
  void keepsEntryThatWasAheadOfTheFeedAndIsNotReadForManySales() {
    applyPoll(0);
    Sale[] sales = new Sale[3 * ChangeFeed.MAX_REPLAYED_SALES];
    Arrays.setAll(sales, index -> new Sale(KEY + index, 1));
    cache.fill(new Fill(KEY, readToken(KEY), EMPTY.withSold(1), 1, sales[0].getHash(), TTL_NANOS));
    world.runFor(3 * SECOND);
    applyPoll(0, sales);

    assertThat(((SeatSnapshot) cache.get(KEY)).sold()).isEqualTo(EMPTY.withSold(1));
  }

  @Test
  void offersFreshEntryPastItsTtlOnlyAsExpired() {
    applyPoll(0);
    fillKey(KEY, readToken(KEY), EMPTY, 0);
    world.runFor(TTL_NANOS);
    applyPoll(0);

    long nowNanos = environment.loop().nanoTime();
    assertThat(((Miss) cache.get(KEY)).expired())
        .isEqualTo(new SeatSnapshot(EMPTY, 0, 0, nowNanos, nowNanos));
  }

  @Test
  void refusesTokenOfAnotherIncarnation() {
    fillKey(KEY, ((Miss) createCache().get(KEY)).token(), EMPTY, 0);

    assertThat(cache.get(KEY)).isInstanceOf(Miss.class);
  }

  @Test
  void evictsLeastRecentlyUsedEntry() {
    fillKey(0, readToken(0), EMPTY, 0);
    fillKey(1, readToken(1), EMPTY, 0);
    cache.get(0);
    fillKey(2, readToken(2), EMPTY, 0);

    assertThat(cache.get(0)).isInstanceOf(SeatSnapshot.class);
    assertThat(cache.get(1)).isInstanceOf(Miss.class);
  }

  /**
   * Fills are up to 50 sales behind or ahead of the feed. The 20,000 rows take two chunks, and
   * evictions reuse them.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void everyEntryHasExactlyTheSalesUpToItsVersion(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    AvailabilityTable table = createTable(20_000);
    List<Sale> sales = new ArrayList<>();
    long[] hashes = new long[10_101];
    for (int index = 0; index + 1 < hashes.length; index++) {
      sales.add(new Sale(random.nextInt(1000), random.nextInt(16)));
      hashes[index + 1] = hashes[index] + sales.get(index).getHash();
    }
    Map<Integer, List<Integer>> salesByKey =
        IntStream.range(0, sales.size())
            .boxed()
            .collect(groupingBy(index -> sales.get(index).key()));
    BiFunction<Integer, Long, SeatMap> findSeats =
        (key, version) ->
            salesByKey.getOrDefault(key, List.of()).stream()
                .filter(index -> index < version)
                .map(index -> sales.get(index).seat())
                .reduce(EMPTY, SeatMap::withSold, (left, right) -> right);
    long nowNanos = environment.loop().nanoTime();
    int trackedCount = 0;

    for (int version = 10; version <= 10_000; version += 10) {
      feeds
          .getFeed(0)
          .applyChanges(
              new Changes(version - 10, sales.subList(version - 10, version), hashes[version]),
              nowNanos);
      for (int step = 0; step < 100; step++) {
        int key = random.nextInt(step % 2 == 0 ? 1000 : 100_000);
        int fillVersion = Math.max(0, version + random.nextInt(-50, 50));
        SeatMap seats = findSeats.apply(key, (long) fillVersion);
        table.putValue(key, new SeatSnapshot(seats, fillVersion, hashes[fillVersion], nowNanos, 0));

        int readKey = random.nextInt(2000);
        SeatSnapshot entry = table.findValue(readKey);
        if (entry != null) {
          assertThat(entry.version()).isGreaterThanOrEqualTo(version);
          assertThat(entry.salesHash()).isEqualTo(hashes[(int) entry.version()]);
          assertThat(entry.sold()).isEqualTo(findSeats.apply(readKey, entry.version()));
          trackedCount++;
        }
      }
    }

    assertThat(trackedCount).isGreaterThan(40_000);
    assertThat(table.countRows()).isEqualTo(20_000);
  }

  private FillToken readToken(int key) {
    return ((Miss) cache.get(key)).token();
  }

  private void fillKey(int key, FillToken token, SeatMap sold, long version) {
    cache.fill(new Fill(key, token, sold, version, 0, TTL_NANOS));
  }

  /** The sales hash at {@code fromVersion} is 0, as is that of every fill. */
  private void applyPoll(long fromVersion, Sale... sales) {
    feeds
        .getFeed(0)
        .applyChanges(
            new Changes(
                fromVersion, List.of(sales), Stream.of(sales).mapToLong(Sale::getHash).sum()),
            environment.loop().nanoTime());
  }

  private AvailabilityCache createCache() {
    return new AvailabilityCache(createTable(2), environment, new Metrics());
  }

  private AvailabilityTable createTable(int maxEntryCount) {
    ChainSettings.Calls calls = new ChainSettings.Calls(SECOND, 0, Backoff.NONE);
    ChainSettings.Stage stage = new ChainSettings.Stage(0, 0, 1, SECOND);
    ChainSettings settings =
        new ChainSettings(
            1,
            new Topology(1, 1, 1, 1, 1),
            new Inventory(10, 1, 16),
            SECOND,
            calls,
            calls,
            stage,
            stage,
            stage,
            stage,
            new ChainSettings.Cache(TTL_NANOS, 2 * SECOND, true, 2, Eviction.LRU, 60 * SECOND),
            ControlSet.ON,
            Map.of(),
            /* hasHttp1Riders= */ false);
    return new AvailabilityTable(
        settings, environment.loop(), feeds, new LruEviction(maxEntryCount));
  }
}
