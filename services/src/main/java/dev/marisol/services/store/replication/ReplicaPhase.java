package dev.marisol.services.store.replication;

/** How a replica's own generation compares with the one that its shard has committed. */
public enum ReplicaPhase {
  /** They are equal, so this machine is the member. */
  MEMBER(0),
  /** No commit of its generation is known yet. See {@link Learner}. */
  LEARNER(1),
  /** A later generation has replaced this machine for good, so its process can be ended. */
  RETIRED(2);

  private final int code;

  ReplicaPhase(int code) {
    this.code = code;
  }

  /** Returns the value of the {@code STORE_PHASE} metric. */
  public int getCode() {
    return code;
  }
}
