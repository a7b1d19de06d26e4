package dev.marisol.services.tier;

import java.util.ArrayDeque;
import java.util.function.Supplier;

/**
 * Reuses the objects that hold a waiting request's state. A collapse keeps millions of requests for
 * seconds, so the collector would copy each new object several times. The object that was released
 * last is reused first, since it is still in the CPU's cache. Confined to one loop.
 */
public final class FreeList<T> {
  private final ArrayDeque<T> freeObjects = new ArrayDeque<>();
  private final Supplier<T> factory;

  public FreeList(Supplier<T> factory) {
    this.factory = factory;
  }

  public T acquire() {
    T object = freeObjects.pollLast();
    return object == null ? factory.get() : object;
  }

  /** Takes back {@code object}, to which the caller must keep no reference. */
  public void release(T object) {
    freeObjects.addLast(object);
  }
}
