package dev.marisol.services.booking;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.Scheduler;
import dev.marisol.controls.cache.CacheCallback;
import dev.marisol.controls.cache.CacheEntry;
import dev.marisol.controls.cache.CacheLookup;
import dev.marisol.controls.cache.CallbackCacheStore;
import dev.marisol.controls.client.Call;
import dev.marisol.controls.client.ReplyListener;
import dev.marisol.controls.routing.Health;
import dev.marisol.runtime.Message;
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
final class RemoteCacheStore implements CallbackCacheStore<Integer, SeatSnapshot> {

  private static final CacheLookup<SeatSnapshot> UNAVAILABLE = new CacheLookup.Unavailable<>();

  private final Topology topology;
  private final Downstream downstream;
  private final ObjIntConsumer<Miss> missListener;
  private final IntConsumer hitListener;
  private final IntPredicate mayConnect;
  private final Scheduler scheduler;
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
      Scheduler scheduler) {
    this.topology = topology;
    this.downstream = downstream;
    this.missListener = missListener;
    this.hitListener = hitListener;
    this.mayConnect = mayConnect;
    this.scheduler = scheduler;
    this.readings = new ClockReading[topology.countSlots(Tier.CACHE)];
  }

  @Override
  public void lookUp(
      Integer key, RequestContext context, CacheCallback<CacheLookup<SeatSnapshot>> callback) {
    int cacheIndex = downstream.getCacheIndex(key);
    if (isBypassed || !mayConnect.test(cacheIndex)) {
      callback.onValue(UNAVAILABLE);
      return;
    }
    CacheClient cache = downstream.connectCache(cacheIndex);
    Health health = cache.getHealth();
    if (health == Health.DOWN || isFutileWait(key, cacheIndex)) {
      callback.onValue(UNAVAILABLE);
    } else if (cache.getRemainingHedgeDelayNanos() == 0) {
      new PendingGet(key, context, callback).reportSilence();
    } else {
      PendingGet get = new PendingGet(key, context, callback);
      get.send(cacheIndex);
      if (cache.isSlow() || health != Health.HEALTHY) {
        get.onSilence();
      }
    }
  }

  /**
   * Returns whether a lookup would queue at a node that lacks the feed of the key's shard, and so
   * misses, while that shard is down. The read would then be refused late.
   */
  private boolean isFutileWait(int key, int cacheIndex) {
    return staleFeeds.get(getFeedIndex(key, cacheIndex))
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
      new PendingGet(key, RequestContext.DEFAULT, null).send(cacheIndex);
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
    readings[cacheIndex] = new ClockReading(miss.token(), scheduler.nanoTime());
    staleFeeds.set(getFeedIndex(key, cacheIndex), !miss.feedCurrent());
    return CacheLookup.of(miss.expired() == null ? null : miss.expired().toEntry(scheduler));
  }

  private final class PendingGet implements ReplyListener<Message> {
    private final int key;
    private final RequestContext context;

    /**
     * Gets the reply, or a report once the node has been late for the hedge delay. Null afterwards.
     */
    private @Nullable CacheCallback<CacheLookup<SeatSnapshot>> callback;

    /** After a silence, completes with the first reply to the original or the repeated call. */
    private @Nullable CompletableFuture<CacheLookup<SeatSnapshot>> lateResult;

    /** The node that was last asked. The key may have moved by the time of its reply. */
    private int cacheIndex;

    PendingGet(
        int key,
        RequestContext context,
        @Nullable CacheCallback<CacheLookup<SeatSnapshot>> callback) {
      this.key = key;
      this.context = context;
      this.callback = callback;
    }

    void send(int newCacheIndex) {
      cacheIndex = newCacheIndex;
      downstream.connectCache(cacheIndex).sendCall(new Call<>(new Get(key), context), this);
    }

    @Override
    public void onReply(Message reply) {
      CacheLookup<SeatSnapshot> lookup;
      if (reply instanceof SeatSnapshot hit) {
        hitListener.accept(key);
        lookup = new CacheLookup.Hit<>(hit.toEntry(scheduler));
      } else {
        lookup = reply instanceof Miss miss ? recordMiss(key, cacheIndex, miss) : UNAVAILABLE;
      }
      if (lateResult == null) {
        completeOnce(lookup);
      } else {
        lateResult.complete(lookup);
      }
    }

    @Override
    public void onSilence() {
      if (callback != null) {
        scheduler.schedule(
            downstream.connectCache(cacheIndex).getRemainingHedgeDelayNanos(), this::reportSilence);
      }
    }

    void reportSilence() {
      completeOnce(new CacheLookup.Unavailable<>(this::retry));
    }

    private CompletionStage<CacheLookup<SeatSnapshot>> retry() {
      CompletableFuture<CacheLookup<SeatSnapshot>> result = new CompletableFuture<>();
      lateResult = result;
      send(downstream.getCacheIndex(key));
      return result;
    }

    private void completeOnce(CacheLookup<SeatSnapshot> lookup) {
      CacheCallback<CacheLookup<SeatSnapshot>> waiting = callback;
      callback = null;
      if (waiting != null) {
        waiting.onValue(lookup);
      }
    }
  }
}
