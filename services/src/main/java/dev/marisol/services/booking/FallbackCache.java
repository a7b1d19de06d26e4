package dev.marisol.services.booking;

import dev.marisol.services.availability.ChangeFeeds;
import dev.marisol.runtime.Environment;
import dev.marisol.services.availability.AvailabilityCache;
import dev.marisol.services.availability.FeedPoller;
import dev.marisol.services.call.ShardClient;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.tier.Metrics;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where a booking node caches keys whose cache node is unusable. */
public interface FallbackCache {
  /** Without {@code failover}: nowhere, so every read of such a key is a miss. */
  FallbackCache NONE =
      new FallbackCache() {
        @Override
        public void activate() {}

        @Override
        public @Nullable AvailabilityCache findActive() {
          return null;
        }
      };

  /** Notes that a cache node is unusable now. */
  void activate();

  /** Returns the cache, if it is in use. */
  @Nullable AvailabilityCache findActive();

  /**
   * Part of {@code failover}: a cache inside the booking node, which survives the loss of the whole
   * cache tier. It starts empty.
   */
  final class InProcess implements FallbackCache {
    private final ChainSettings settings;
    private final Environment environment;
    private final ChangeFeeds feeds;
    private final Metrics metrics;
    private @Nullable AvailabilityCache cache;
    

    public InProcess(
        ChainSettings settings,
        Environment environment,
        ChangeFeeds feeds,
        Metrics metrics) {
      this.settings = settings;
      this.environment = environment;
      this.feeds = feeds;
      this.metrics = metrics;
    }

    @Override
    public void activate() {
      
      if (cache == null) {
        // The booking tier as a whole holds no more than the cache tier that it stands in for.
        long maxEntries =
            (long) settings.cache().maxEntries()
                * settings.topology().cacheNodes()
                / settings.topology().bookingNodes();
        cache =
            new AvailabilityCache(
                settings, environment, feeds, metrics, (int) Math.min(Integer.MAX_VALUE, maxEntries));
        
      }
    }

    @Override
    public @Nullable AvailabilityCache findActive() {
      return cache;
    }

    
  }
}
