package dev.marisol.controls.cache;

/** What happens to a read whose entry is past its TTL but within the staleness bound. */
public enum Expiry {
  /** It is a miss. */
  STRICT,
  /** It gets a new value if the source can supply one promptly, and the entry otherwise. */
  DEFERRED,
  /** It gets the entry at once, and a refresh runs in the background (RFC 5861). */
  STALE_WHILE_REVALIDATE
}
