package dev.marisol.services.availability;

import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.function.IntPredicate;

/** Evicts the least recently used key. */
public final class LruEviction implements EvictionPolicy {
  private final IntLinkedOpenHashSet keys = new IntLinkedOpenHashSet();
  private final int maxKeyCount;

  public LruEviction(int maxKeyCount) {
    this.maxKeyCount = maxKeyCount;
  }

  @Override
  public void recordRead(int key) {
    // Relinking costs three cache misses, and the order matters only to a table that may fill up.
    if (keys.size() > maxKeyCount / 2 && keys.contains(key)) {
      keys.addAndMoveToLast(key);
    }
  }

  @Override
  public int addKey(int key) {
    keys.add(key);
    return keys.size() > maxKeyCount ? keys.removeFirstInt() : NO_KEY;
  }

  @Override
  public void removeKeys(IntPredicate isRemoved) {
    keys.removeIf(isRemoved);
  }

  @Override
  public void clear() {
    keys.clear();
  }
}
