package dev.marisol.services.tier;

import static java.util.Objects.requireNonNull;

import dev.marisol.runtime.rpc.Prefetchable;
import dev.marisol.runtime.rpc.Responder;
import org.jspecify.annotations.Nullable;

/**
 * The base of an object from a {@link FreeList} that passes one reply on. The reused objects of a
 * request are released together, so the next request mostly gets the same ones. The reference
 * between them is therefore kept: each store of it would make the next collection scan the object.
 */
public abstract class StoredResponder implements Prefetchable {
  private @Nullable Responder responder;
  private boolean isOpen;

  /** Prefetches the state for the reply. */
  @Override
  public int prefetchState() {
    return isOpen ? requireNonNull(responder).prefetchState() : 0;
  }

  @SuppressWarnings("ReferenceEquality") // An equal responder would be an older request's.
  protected final void storeResponder(Responder newResponder) {
    if (responder != newResponder) {
      responder = newResponder;
    }
    isOpen = true;
  }

  /** Returns the responder once. A second reply could otherwise reach another request's caller. */
  protected final Responder takeResponder() {
    if (!isOpen) {
      throw new IllegalStateException("a request got a second reply");
    }
    isOpen = false;
    return requireNonNull(responder);
  }
}
