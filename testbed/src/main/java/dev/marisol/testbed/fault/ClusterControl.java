package dev.marisol.testbed.fault;

import dev.marisol.node.assembly.NodeConditions;
import dev.marisol.services.membership.ChainMembership;
import dev.marisol.services.settings.ChainSettings;

/**
 * The operations that a runner offers on its nodes, by node index. Methods do not block. They are
 * called on the runner's event loop, and each runs its callback there exactly once, possibly before
 * it returns. A node that dies confirms its outstanding operations by dying. An operation on a node
 * of another host is confirmed at once, since that host applies it.
 *
 * <p>Callers never kill, pause or command a node that they have killed and not started again, and
 * pair each {@link #pause} with one {@link #resume} or {@link #kill}.
 */
public interface ClusterControl {
  /** Ends {@code node} at once, dropping its unsynced writes. */
  void kill(int node, Runnable onExited);

  /** Replaces the contents of a killed store replica's disk. */
  void replaceDisk(int node, DiskImage image, Runnable onReplaced);

  /**
   * Starts a killed {@code node} or a spare, which is under {@code conditions} from its first
   * message.
   *
   * @param onReady runs when the node accepts connections
   */
  void start(int node, NodeConditions conditions, Runnable onReady);

  void pause(int node, Runnable onPaused);

  void resume(int node, Runnable onResumed);

  /** Replaces the conditions of {@code node}. A paused node confirms after it is resumed. */
  void setConditions(int node, NodeConditions conditions, Runnable onApplied);

  /** Sets the settings of the nodes that start from now on. */
  void setLaunchSettings(ChainSettings newSettings);

  /** Switches a running node to the controls, timeouts, retries and TTL of {@code newSettings}. */
  void setControls(int node, ChainSettings newSettings, Runnable onApplied);

  /**
   * Gives {@code membership} to every running node, and to every node that starts later. A paused
   * node adopts it once it is resumed.
   */
  void setMembership(ChainMembership membership);

  /** Returns whether {@code node} runs on this host. */
  default boolean isLocal(int node) {
    return true;
  }

  /** Makes a gateway accept or refuse shadow trains. */
  void setWarmUp(int node, boolean enabled, Runnable onApplied);

  /** Empties a node's caches. */
  void flushCache(int node, Runnable onFlushed);

  /** Makes a node refuse the requests that wait for its static pool. */
  void expireQueue(int node, Runnable onExpired);

  /** Replaces the contents of a node's caches by its seeded steady state. */
  void preloadCache(int node, Runnable onLoaded);

  /** Undoes the ageing of a node's entries since {@link #preloadCache}, where that takes time. */
  default void restoreLifetimes(int node, long leadNanos, Runnable onRestored) {
    onRestored.run();
  }

  /** Ends the TTL of a node's entries, where a warm-up must compile the code for expired ones. */
  default void expireEntries(int node, Runnable onExpired) {
    onExpired.run();
  }

  /** Copies a store replica's disk, as its {@link DiskImage#SAVED} image. */
  void saveDisk(int node, Runnable onSaved);

  /** Returns whether something other than a fault has removed the files of a running replica. */
  default boolean hasLostFiles(int node) {
    return false;
  }
}
