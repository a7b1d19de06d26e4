package dev.marisol.services.settings;

/** How the keys of a cache node relate to the store's shards. */
public enum CachePlacement {
  /** Each cache node has keys of every shard. */
  INDEPENDENT,
  /** A cache node has keys of one shard or, with fewer nodes than shards, a few whole shards. */
  ALIGNED
}
