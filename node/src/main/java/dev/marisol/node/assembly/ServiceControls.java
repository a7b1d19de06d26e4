package dev.marisol.node.assembly;

import dev.marisol.controls.cache.Expiry;
import dev.marisol.services.availability.CacheControls;
import dev.marisol.services.availability.CacheLayout;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.Control;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.store.StoreControls;

/** Translates a control set into the options of the caches and the store, which never read it. */
public final class ServiceControls {
  private ServiceControls() {}

  public static CacheLayout createCacheLayout(ChainSettings settings) {
    ControlSet controls = settings.controls();
    return new CacheLayout(
        settings,
        new CacheControls(
            controls.has(Control.COALESCING),
            controls.has(Control.REFILL_PACING),
            controls.has(Control.PRIORITY),
            controls.has(Control.NEAR_CACHE),
            controls.has(Control.EDGE_CACHE),
            controls.has(Control.FAILOVER),
            selectExpiry(controls)));
  }

  private static Expiry selectExpiry(ControlSet controls) {
    if (controls.has(Control.STALE_WHILE_REVALIDATE)) {
      return Expiry.STALE_WHILE_REVALIDATE;
    }
    return controls.has(Control.DEFERRED_EXPIRY) ? Expiry.DEFERRED : Expiry.STRICT;
  }

  static StoreControls createStoreControls(ChainSettings settings) {
    ControlSet controls = settings.controls();
    return StoreControls.create(
        controls.has(Control.FAILOVER),
        controls.has(Control.COALESCING),
        controls.has(Control.ADMISSION),
        settings.riderTimeoutNanos());
  }
}
