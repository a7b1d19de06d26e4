package dev.marisol.runtime.simulated;

import dev.marisol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/**
 * Nodes, a network and disks on one virtual clock that starts at 0. The same seed and the same
 * calls give the same events. A world is confined to one thread and shares nothing with another.
 */
public final class SimulatedWorld {
  private final long seed;
  private final SplittableRandom random;
  private final EventScheduler scheduler = new EventScheduler();
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private final SimulatedLoop controlLoop =
      new InstantLoop(
          scheduler,
          0,
          exception -> {
            throw exception;
          });

  /** Creates {@code nodeCount} nodes with empty disks and no running process. */
  public SimulatedWorld(long seed, int nodeCount) {
    this.seed = seed;
    this.random = new SplittableRandom(seed);
    for (int index = 0; index < nodeCount; index++) {
      nodes.add(new SimulatedNode(this, scheduler, index, 0, random.split()));
    }
  }

  public long getSeed() {
    return seed;
  }

  public SimulatedNode getNode(int nodeIndex) {
    return nodes.get(nodeIndex);
  }

  /**
   * Returns the index with which a connection reaches the loop {@code loopIndex} of a process from
   * {@link SimulatedNode#startLoops}. That of the first loop is {@code nodeIndex}.
   */
  public int getPortIndex(int nodeIndex, int loopIndex) {
    return nodeIndex + loopIndex * nodes.size();
  }

  int countNodes() {
    return nodes.size();
  }

  /**
   * Returns another machine with the index {@code nodeIndex}, an empty disk and no process. A node
   * connects to it only after {@link SimulatedNode#setAddress}.
   */
  public SimulatedNode createMachine(int nodeIndex, int generation) {
    return new SimulatedNode(this, scheduler, nodeIndex, generation, random.split());
  }

  /**
   * Makes {@code machine} the node of its index, and gives every node its address. The previous
   * machine keeps running.
   */
  public void replaceNode(SimulatedNode machine) {
    nodes.forEach(node -> node.setAddress(machine));
    nodes.set(machine.getIndex(), machine);
  }

  /** Returns a loop outside every node, on the world's clock, for scheduling faults. */
  public EventLoop getLoop() {
    return controlLoop;
  }

  public long nanoTime() {
    return scheduler.nanoTime();
  }

  /** Returns how many events have been scheduled so far. */
  public long getEventCount() {
    return scheduler.getEventCount();
  }

  /** Runs every event of the next {@code durationNanos}. */
  public void runFor(long durationNanos) {
    runUntil(() -> false, durationNanos);
  }

  /**
   * Runs events until {@code condition} holds, for at most {@code timeoutNanos}.
   *
   * @return whether {@code condition} holds
   */
  public boolean runUntil(BooleanSupplier condition, long timeoutNanos) {
    long limitNanos = Math.addExact(scheduler.nanoTime(), timeoutNanos);
    while (!condition.getAsBoolean()) {
      if (!scheduler.runNextEvent(limitNanos)) {
        return condition.getAsBoolean();
      }
    }
    return true;
  }
}
