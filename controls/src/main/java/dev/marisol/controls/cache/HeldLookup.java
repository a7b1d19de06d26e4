package dev.marisol.controls.cache;

import dev.marisol.controls.NanoClock;

/** One store's result, which ages while another store is asked. */
record HeldLookup<V>(CacheLookup<V> lookup, NanoClock clock, long heldSinceNanos) {
  HeldLookup(CacheLookup<V> lookup, NanoClock clock) {
    this(lookup, clock, clock.nanoTime());
  }

  /** Returns the result as of now. */
  CacheLookup<V> release() {
    CacheEntry<V> entry = lookup.entry();
    return entry == null
        ? lookup
        : CacheLookup.of(entry.plusAge(clock.nanoTime() - heldSinceNanos));
  }
}
