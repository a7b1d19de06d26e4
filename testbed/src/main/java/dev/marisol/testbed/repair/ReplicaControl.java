package dev.marisol.testbed.repair;

import dev.marisol.testbed.fault.LatestSamples.Sample;
import java.util.function.Consumer;

/**
 * The operations that a runner offers for repairs. Methods do not block. They are called on the
 * runner's event loop, and their callbacks run there.
 */
public interface ReplicaControl {
  /**
   * Starts {@code generation} of {@code node} on this host, beside any process of that node. No
   * other node gets its address, and no fault or command reaches it.
   *
   * @param onDeath runs if the process ends by itself while it is a learner
   */
  void startLearner(int node, int generation, Consumer<Sample> onSample, Runnable onDeath);

  /** Ends the learner of {@code node}, if there is one. */
  void stopLearner(int node);

  /**
   * Gives every node of this host the address of {@code generation} of {@code node}, and ends the
   * process of an earlier generation. If the generation is of this host, its learner becomes the
   * node's process, or one is started.
   */
  void moveReplica(int node, int generation);

  /**
   * Sets aside this host's directory of {@code node}, if it has one, since {@code generation} holds
   * the shard's bookings on another host. It precedes every later {@link #saveRepairs}.
   */
  default void retireDirectory(int node, int generation) {}

  /**
   * Makes the locations and learners of {@code report} durable, in the order of the calls.
   *
   * @param onDone receives whether that succeeded
   */
  void saveRepairs(RepairReport report, Consumer<Boolean> onDone);
}
