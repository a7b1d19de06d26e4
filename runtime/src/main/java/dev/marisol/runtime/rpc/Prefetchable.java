package dev.marisol.runtime.rpc;

/**
 * A callback whose state may have left the CPU's caches while it waited. Running one callback after
 * another stalls on each miss in turn. A short loop that first reads the state of many lets those
 * misses overlap. See journal/rpc-request-path.md.
 */
public interface Prefetchable {
  /**
   * Reads the memory that the next call of this callback will need, and changes nothing.
   *
   * @return any value that depends on those reads, so that the JIT keeps them
   */
  default int prefetchState() {
    return 0;
  }
}
