package dev.marisol.services.booking;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.routing.Health;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.services.availability.AvailabilityCache;
import dev.marisol.services.protocol.Availability;
import dev.marisol.services.protocol.CacheMessage.Fill;
import dev.marisol.services.protocol.CacheMessage.FillToken;
import dev.marisol.services.protocol.CacheMessage.Get;
import dev.marisol.services.protocol.CacheMessage.Miss;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One look-aside read: the key's cache node, then the fallback cache, then the store, whose reply
 * fills the caches that missed.
 */
final class AvailabilityLookup {
  /** What all lookups of a node share. */
  record Resources(
      EventLoop loop,
      Downstream downstream, FallbackCache fallback,
      BookingControls controls,
      Metrics metrics,
      long maxStalenessNanos) {}

  /** See journal/failover.md. */
  private static final long BRIEF_SILENCE_NANOS = MILLISECONDS.toNanos(150);

  private final Resources resources;
  private final int key;
  private final int readCount;
  private final RequestContext context;
  private final Consumer<LookupResult> onResult;
  private final CacheClient cache;
  private boolean wasCacheSilent;
  private boolean hasWaitedForCache;
  private boolean isCounted;
  private boolean isDone;

  AvailabilityLookup(
      Resources resources,
      int key,
      int readCount,
      RequestContext context,
      Consumer<LookupResult> onResult) {
    this.resources = resources;
    this.key = key;
    this.readCount = readCount;
    this.context = context;
    this.onResult = onResult;
    this.cache = resources.downstream().getCache(key);
  }

  void start() {
    if (cache.getHealth() == Health.HEALTHY && cache.getEndpoint().hasHeadroom(context)) {
      readCache();
    } else {
      wasCacheSilent = cache.getHealth() == Health.SUSPECT;
      readFallback(null);
    }
  }

  private void readCache() {
    cache.call(
        new Get(key),
        context,
        resources.controls().calls().getTimeoutNanos(context),
        new ReplyHandler() {
          private boolean hasContinued;

          @Override
          public void onReply(Message reply) {

            if (reply instanceof Availability hit && isFreshEnough(hit)) {
              finishLookup(hit, true);
            } else {
              continueLookup(reply instanceof Miss miss ? miss : null);
            }
          }

          @Override
          public void onFailure(CallFailure failure) {
            continueLookup(null);
          }

          @Override
          public void onEndpointSilent() {
            wasCacheSilent = true;
            continueLookup(null);
          }

          private void continueLookup(@Nullable Miss miss) {
            if (!hasContinued && !isDone) {
              hasContinued = true;
              readFallback(miss);
            }
          }
        });
  }

  /** Continues after {@code miss}, which is null if the cache node was unusable. */
  private void readFallback(@Nullable Miss miss) {
    boolean isCacheUsable = miss != null && miss.feedCurrent();
    if (!isCacheUsable) {
      resources.fallback().activate();
    }
    AvailabilityCache fallback = resources.fallback().findActive();
    Message local = fallback == null ? null : fallback.get(key);
    if (fallback != null && local instanceof Availability hit && isFreshEnough(hit)) {
      if (miss != null && isCacheUsable) {
        // The copy keeps the age and the expiry of the original.
        FillToken token =
            new FillToken(
                miss.token().incarnation(), miss.token().issuedAtNanos() - hit.ageNanos());
        cache
            .getEndpoint()
            .send(
                new Fill(
                    key,
                    token,
                    hit.sold(),
                    hit.version(),
                    hit.ageNanos() + fallback.getRemainingTtlNanos(key)));
      }
      finishLookup(hit, true);
      return;
    }
    Miss localMiss = local instanceof Miss missed ? missed : null;
    Consumer<Availability> fillCaches =
        value -> {
          long ttlNanos = resources.controls().fillTtlNanos().getAsLong();
          if (miss != null) {
            cache
                .getEndpoint()
                .send(new Fill(key, miss.token(), value.sold(), value.version(), ttlNanos));
          }
          if (fallback != null && localMiss != null && !isCacheUsable) {
            fallback.fill(
                new Fill(key, localMiss.token(), value.sold(), value.version(), ttlNanos));
          }
        };
    Availability substitute = findSubstitute(miss);
    substitute = substitute == null ? findSubstitute(localMiss) : substitute;
    if (substitute == null) {
      readStore(fillCaches);
    } else if (resources.downstream().isShardUnloaded(key)) {
      refreshEntry(substitute, fillCaches);
    } else {
      deferExpiry(substitute);
    }
  }

  private @Nullable Availability findSubstitute(@Nullable Miss miss) {
    Availability substitute =
        miss == null ? null : resources.controls().expiry().findSubstitute(miss);
    return substitute != null && isFreshEnough(substitute) ? substitute : null;
  }

  private void readStore(Consumer<Availability> fillCaches) {
    countRead(false);
    RequestContext fillContext = context.withPriority(classifyFill());
    resources
        .downstream()
        .getShard(key)
        .call(
            new ReadAvailability(key),
            fillContext,
            reply -> {
              if (reply instanceof Availability value) {
                fillCaches.accept(value);
              } else if (canWaitForCache()) {
                // The store has no room for the key, but its cache node may only have paused.
                hasWaitedForCache = true;
                readCache();
                return;
              }
              finishLookup(reply, false);
            });
  }

  private boolean canWaitForCache() {
    return wasCacheSilent && !hasWaitedForCache && cache.getHealth() != Health.DOWN;
  }

  /** A key that a briefly silent cache node probably holds must not displace true misses. */
  private Priority classifyFill() {
    return canWaitForCache() && cache.getEndpoint().getSilenceNanos() < BRIEF_SILENCE_NANOS
        ? Priority.BACKGROUND
        : resources.controls().priorities().classifyFill(readCount);
  }

  /** Makes one background attempt, and serves {@code substitute} unless the store answers. */
  private void refreshEntry(Availability substitute, Consumer<Availability> fillCaches) {
    long heldSinceNanos = resources.loop().nanoTime();
    RequestContext refreshContext = context.withPriority(Priority.BACKGROUND);
    // A refresh that is slow for any reason must end while the substitute can still be served.
    long timeoutNanos =
        Math.min(
            resources.controls().calls().getTimeoutNanos(context) / 2,
            (resources.maxStalenessNanos() - substitute.ageNanos()) / 4);
    resources
        .downstream()
        .getShardOnce(key)
        .call(
            new ReadAvailability(key),
            refreshContext,
            timeoutNanos,
            new ReplyHandler() {
              @Override
              public void onReply(Message reply) {
                if (reply instanceof Availability value) {
                  fillCaches.accept(value);
                  finishLookup(value, false);
                } else {
                  onEndpointSilent();
                }
              }

              @Override
              public void onFailure(CallFailure failure) {
                onEndpointSilent();
              }

              @Override
              public void onEndpointSilent() {
                deferExpiry(substitute.plusAge(resources.loop().nanoTime() - heldSinceNanos));
              }
            });
  }

  private void deferExpiry(Availability substitute) {
    if (!isDone) {
      resources.metrics().increment(Metric.EXPIRIES_DEFERRED);
      finishLookup(substitute, true);
    }
  }

  /** The rider will add its round trip, and the way back may take as long as the way here. */
  private boolean isFreshEnough(Availability value) {
    long elapsedNanos = resources.loop().nanoTime() - context.deadline().getStartNanos();
    long returnNanos = Math.min(elapsedNanos, resources.maxStalenessNanos() / 8);
    // The cap keeps a long queue from turning every hit into a store query that cannot do better.
    long marginNanos = Math.min(elapsedNanos + 2 * returnNanos, resources.maxStalenessNanos() / 2);
    return value.ageNanos() + marginNanos <= resources.maxStalenessNanos();
  }

  /** A miss counts when it is known, since in a collapse it may never finish. */
  private void countRead(boolean isHit) {
    if (!isCounted) {
      isCounted = true;
      LookupResult.countRead(resources.metrics(), isHit);
    }
  }

  private void finishLookup(Message reply, boolean isHit) {
    if (!isDone) {
      isDone = true;
      countRead(isHit);
      onResult.accept(new LookupResult(reply, isHit));
    }
  }
}
