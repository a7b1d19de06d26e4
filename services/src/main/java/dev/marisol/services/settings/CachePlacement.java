package dev.marisol.services.settings;

/** How the keys of a cache node relate to the store's shards. */
public enum CachePlacement {
  /** Each cache node has keys of every shard. */
  INDEPENDENT,
  /** A cache node has keys of one shard or, with fewer nodes than shards, a few whole shards. */
  ALIGNED,
  /**
   * Cache nodes have even shares of the shards' own hash range. Unlike with {@link #ALIGNED}, a
   * node may span the boundary between two shards.
   */
  CONTIGUOUS;

  /** Returns the placement of a chain that does not state one. It gives a cell few shards. */
  public static CachePlacement getDefault(int cellCount) {
    return cellCount == 1 ? INDEPENDENT : CONTIGUOUS;
  }
}
