package dev.marisol.controls.cache;

/** When a near cache answers. */
public enum NearCacheMode {
  /** Whenever it has the key, which saves the round trip to the main store. */
  READ_FIRST,
  /**
   * Only when the main store cannot, so that one which evicts still sees every read. A copy whose
   * original is gone counts as expired.
   */
  BACKUP
}
