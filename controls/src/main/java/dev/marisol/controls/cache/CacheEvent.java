package dev.marisol.controls.cache;

/** What a {@link LookAsideCache} reports to its listener. */
public enum CacheEvent {
  /** A read was answered from a store. Each read is one {@code HIT} or one {@code MISS}. */
  HIT,
  /** A read needed the loader. */
  MISS,
  /** A read shared the lookup of another. */
  COALESCED,
  /** A lookup was answered by an entry past its TTL. */
  EXPIRY_DEFERRED,
  /** The reload of an expired entry failed. Only a transient failure leaves it in use. */
  REFRESH_FAILED,
  /** A load was withheld because of the source's backlog. */
  LOAD_PACED,
  /** A call to the store failed or timed out. */
  STORE_FAILED
}
