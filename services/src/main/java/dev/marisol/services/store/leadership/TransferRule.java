package dev.marisol.services.store.leadership;

/** One reason to move leadership, during one term. Confined to the query loop. */
interface TransferRule {
  void onTick();

  /** Returns whether {@code follower} has proved that it would serve the callers better. */
  boolean prefersFollower(int follower);
}
