package dev.marisol.services.booking;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.NanoClock;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.cache.CacheEntry;
import dev.marisol.controls.cache.CacheLookup;
import dev.marisol.controls.cache.CacheStore;
import dev.marisol.controls.routing.Health;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.services.availability.ClockReading;
import dev.marisol.services.protocol.CacheMessage.Get;
import dev.marisol.services.protocol.CacheMessage.Miss;
import dev.marisol.services.protocol.SeatSnapshot;
import dev.marisol.services.settings.Placement;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** The cache tier, as a booking node's {@link CacheStore}. */
final class RemoteCacheStore implements CacheStore<Integer, SeatSnapshot> {

  private final Topology topology;
  private final Downstream downstream;
  private final ObjIntConsumer<Miss> missListener;
  private final IntConsumer hitListener;
  private final IntPredicate mayConnect;
  private final NanoClock clock;
  private final @Nullable ClockReading[] readings;

  /** By cache node and shard, whether the latest reply showed that the node lacks that feed. */
  private final BitSet staleFeeds = new BitSet();

  private boolean isBypassed;

  RemoteCacheStore(
      Topology topology,
      Downstream downstream,
      ObjIntConsumer<Miss> missListener,
      IntConsumer hitListener,
      IntPredicate mayConnect,
      NanoClock clock) {
    this.topology = topology;
    this.downstream = downstream;
    this.missListener = missListener;
    this.hitListener = hitListener;
    this.mayConnect = mayConnect;
    this.clock = clock;
    this.readings = new ClockReading[topology.countSlots(Tier.CACHE)];
  }

  @Override
  public CompletionStage<CacheLookup<SeatSnapshot>> get(Integer key, RequestContext context) {
    if (isBypassed || !mayConnect.test(downstream.getCacheIndex(key))) {
      return completedFuture(new CacheLookup.Unavailable<>());
    }
    CacheClient cache = downstream.getCache(key);
    Health health = cache.getHealth();
    if (health == Health.DOWN || isFutileWait(key)) {
      return completedFuture(new CacheLookup.Unavailable<>());
    }
    PendingGet lookup = new PendingGet(key, context);
    return cache.isSlow() || health != Health.HEALTHY
        ? completedFuture(lookup.describeSilence())
        : lookup.send().promptResult;
  }

  /**
   * Returns whether a lookup would queue at a node that lacks the feed of the key's shard, and so
   * misses, while that shard is down. The read would then be refused late.
   */
  private boolean isFutileWait(int key) {
    return staleFeeds.get(getFeedIndex(key))
        && downstream.getCache(key).getEndpoint().getBacklogNanos() > 0
        && downstream.getShardClient(key).getHealth() == Health.DOWN;
  }

  @Override
  public void put(Integer key, CacheEntry<SeatSnapshot> entry) {
    ClockReading reading = readings[downstream.getCacheIndex(key)];
    if (reading != null) {
      downstream.getCache(key).getEndpoint().send(reading.createFill(key, SeatSnapshot.of(entry)));
    }
  }

  /** Does nothing: no key is deleted, and the change feed updates the entries. */
  @Override
  public void invalidate(Integer key) {}

  @Override
  public boolean followsChanges() {
    return true;
  }

  @Override
  public boolean isAvailable(Integer key) {
    return acceptsFills(key) && !staleFeeds.get(getFeedIndex(key));
  }

  /** Returns the index within the cache tier of the node that holds {@code key}. */
  int getCacheIndex(int key) {
    return downstream.getCacheIndex(key);
  }

  /** Runs {@code read}, whose lookups find this store unavailable and send nothing. */
  void runBypassed(Runnable read) {
    isBypassed = true;
    try {
      read.run();
    } finally {
      isBypassed = false;
    }
  }

  /** Returns whether the node of {@code key} has room for a fill, and would store it. */
  boolean acceptsFills(int key) {
    int cacheIndex = downstream.getCacheIndex(key);
    if (readings[cacheIndex] == null) {
      return false;
    }
    CacheClient cache = downstream.getCache(key);
    if (cache.getHealth() != Health.HEALTHY) {
      // It may return as a new process, which would drop a fill with the old one's token.
      readings[cacheIndex] = null;
      return false;
    }
    return !cache.isSlow() && !cache.getEndpoint().hasBacklog();
  }

  /** Looks {@code key} up if its node is healthy and has given no token, as only a miss does. */
  boolean tryRequestToken(int key) {
    int cacheIndex = downstream.getCacheIndex(key);
    boolean isNeeded =
        readings[cacheIndex] == null
            && mayConnect.test(cacheIndex)
            && downstream.getCache(key).getHealth() == Health.HEALTHY;
    if (isNeeded) {
      new PendingGet(key, RequestContext.DEFAULT).send();
    }
    return isNeeded;
  }

  private int getFeedIndex(int key) {
    return getFeedIndex(key, downstream.getCacheIndex(key));
  }

  private int getFeedIndex(int key, int cacheIndex) {
    return cacheIndex * topology.storeShards() + Placement.getShard(key, topology);
  }

  private CacheLookup<SeatSnapshot> recordMiss(int key, int cacheIndex, Miss miss) {
    missListener.accept(miss, cacheIndex);
    readings[cacheIndex] = new ClockReading(miss.token(), clock.nanoTime());
    staleFeeds.set(getFeedIndex(key, cacheIndex), !miss.feedCurrent());
    return CacheLookup.of(miss.expired() == null ? null : miss.expired().toEntry(clock));
  }

  private final class PendingGet implements ReplyHandler {
    private final int key;
    private final RequestContext context;

    /** Completes with the reply, or as soon as the node goes silent. */
    private final CompletableFuture<CacheLookup<SeatSnapshot>> promptResult =
        new CompletableFuture<>();

    /** After a silence, completes with the first reply to the original or the repeated call. */
    private @Nullable CompletableFuture<CacheLookup<SeatSnapshot>> lateResult;

    /** The node that was last asked. The key may have moved by the time of its reply. */
    private int cacheIndex;

    PendingGet(int key, RequestContext context) {
      this.key = key;
      this.context = context;
    }

    PendingGet send() {
      cacheIndex = downstream.getCacheIndex(key);
      downstream.getCache(key).call(new Get(key), context, Deadline.NEVER, this);
      return this;
    }

    CacheLookup<SeatSnapshot> describeSilence() {
      return new CacheLookup.Unavailable<>(this::retry);
    }

    @Override
    public void onReply(Message reply) {
      if (reply instanceof SeatSnapshot hit) {
        hitListener.accept(key);
        complete(new CacheLookup.Hit<>(hit.toEntry(clock)));
      } else {
        complete(
            reply instanceof Miss miss
                ? recordMiss(key, cacheIndex, miss)
                : new CacheLookup.Unavailable<>());
      }
    }

    @Override
    public void onFailure(CallFailure failure) {
      complete(new CacheLookup.Unavailable<>());
    }

    @Override
    public void onEndpointSilent() {
      promptResult.complete(describeSilence());
    }

    private CompletionStage<CacheLookup<SeatSnapshot>> retry() {
      CompletableFuture<CacheLookup<SeatSnapshot>> result = new CompletableFuture<>();
      lateResult = result;
      send();
      return result;
    }

    private void complete(CacheLookup<SeatSnapshot> lookup) {
      (lateResult == null ? promptResult : lateResult).complete(lookup);
    }
  }
}
