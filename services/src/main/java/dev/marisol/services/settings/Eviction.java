package dev.marisol.services.settings;

/** Which entry a full cache node gives up. */
public enum Eviction {
  LRU,
  FREQUENCY
}
