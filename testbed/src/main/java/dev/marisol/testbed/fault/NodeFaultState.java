package dev.marisol.testbed.fault;

import dev.marisol.node.assembly.NodeConditions;
import dev.marisol.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The faults that are active on one node, and the operations that bring the node to their combined
 * state. The node is down while any fault keeps it down, and paused while any fault pauses it.
 * Every method completes when the node has confirmed the new state.
 */
final class NodeFaultState {
  /** How long a delay or partition outlives its scheduled end if its removal never arrives. */
  private static final long EXPIRY_MARGIN_NANOS = 5_000_000_000L;

  /** One set of conditions, as it affects this node until {@code endNanos}. */
  record Impairment(NodeConditions conditions, long endNanos) {}

  private final int node;
  private final EventLoop loop;
  private final ClusterControl cluster;
  private final Map<Integer, Impairment> impairmentsById = new LinkedHashMap<>();
  private CompletableFuture<Void> lastOperation = Futures.getCompleted();
  private long lastDamageNanos = Long.MIN_VALUE;
  private int pendingDamageCount;
  private int unconfirmedCommandCount;
  private int downCount;
  private int pauseCount;
  private int machineCount;
  private int repairCount;

  /** A spare starts as if it had been killed once. */
  NodeFaultState(int node, boolean isSpare, EventLoop loop, ClusterControl cluster) {
    downCount = isSpare ? 1 : 0;
    this.node = node;
    this.loop = loop;
    this.cluster = cluster;
  }

  int getNode() {
    return node;
  }

  boolean isRunning() {
    return downCount == 0 && pauseCount == 0 && lastOperation.isDone();
  }

  /** Returns whether a kill, a start, a pause or a resumption is in progress. */
  boolean isInTransition() {
    return !lastOperation.isDone();
  }

  boolean hasUnconfirmedCommand() {
    return unconfirmedCommandCount > 0;
  }

  /** Returns when a fault last replaced the disk, or the maximum if one is about to. */
  long getLastDamageNanos() {
    return pendingDamageCount > 0 ? Long.MAX_VALUE : lastDamageNanos;
  }

  /** Kills the node and gives it {@code disk}. It starts once every kill is matched by a start. */
  CompletableFuture<Void> killNode(DiskImage disk) {
    CompletableFuture<Void> killed =
        enqueueOperation(() -> callIf(downCount++ == 0, onDone -> cluster.kill(node, onDone)));
    if (disk == DiskImage.CURRENT) {
      return killed;
    }
    pendingDamageCount++;
    var unused =
        enqueueOperation(
            () ->
                Futures.call(onDone -> cluster.replaceDisk(node, disk, onDone))
                    .thenRun(() -> lastDamageNanos = loop.nanoTime()));
    lastOperation = lastOperation.thenRun(() -> pendingDamageCount--);
    return lastOperation;
  }

  CompletableFuture<Void> startNode() {
    return enqueueOperation(
        () -> {
          if (--downCount > 0) {
            return Futures.getCompleted();
          }
          return Futures.call(onDone -> cluster.start(node, combineImpairments(), onDone))
              .thenCompose(ready -> callIf(pauseCount > 0, onDone -> cluster.pause(node, onDone)));
        });
  }

  /** Returns how often a repair or a resize has replaced the node's machine. */
  int getMachineCount() {
    return machineCount;
  }

  /** Forgets the kills and pauses of the previous machine. The next one gets the impairments. */
  CompletableFuture<Void> replaceMachine() {
    repairCount++;
    forgetMachine(/* stopCount= */ 0);
    return sendConditions();
  }

  /** Forgets the kills and pauses so far. The node then needs {@code stopCount} starts to run. */
  void forgetMachine(int stopCount) {
    machineCount++;
    lastOperation =
        lastOperation.thenRun(
            () -> {
              downCount = stopCount;
              pauseCount = 0;
            });
  }

  CompletableFuture<Void> pauseNode() {
    return enqueueOperation(
        () -> callIf(pauseCount++ == 0 && downCount == 0, onDone -> cluster.pause(node, onDone)));
  }

  CompletableFuture<Void> resumeNode() {
    return enqueueOperation(
        () -> callIf(--pauseCount == 0 && downCount == 0, onDone -> cluster.resume(node, onDone)));
  }

  CompletableFuture<Void> addImpairment(int impairmentId, Impairment impairment) {
    impairmentsById.put(impairmentId, impairment);
    return sendConditions();
  }

  CompletableFuture<Void> removeImpairment(int impairmentId) {
    impairmentsById.remove(impairmentId);
    return sendConditions();
  }

  /**
   * Sends a command unless the node is down. Later operations do not wait for its confirmation,
   * since a paused node gives none until one of them resumes it.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The inner future is the returned confirmation.
  CompletableFuture<Void> sendCommand(Consumer<Runnable> command) {
    CompletableFuture<CompletableFuture<Void>> sent =
        lastOperation.thenApply(previous -> callIf(downCount == 0, command));
    lastOperation = sent.thenRun(() -> {});
    unconfirmedCommandCount++;
    return sent.thenCompose(confirmation -> confirmation).thenRun(() -> unconfirmedCommandCount--);
  }

  private CompletableFuture<Void> sendConditions() {
    return sendCommand(onDone -> cluster.setConditions(node, combineImpairments(), onDone));
  }

  private NodeConditions combineImpairments() {
    NodeConditions combined = NodeConditions.HEALTHY;
    for (Impairment impairment : impairmentsById.values()) {

      long remainingNanos = Math.max(0, impairment.endNanos() - loop.nanoTime());
      combined =
          combined.combineWith(
              impairment.conditions().withExpiry(remainingNanos + EXPIRY_MARGIN_NANOS));
    }
    return combined;
  }

  /** Drops {@code operation} if a repair replaces the machine before its turn. */
  private CompletableFuture<Void> enqueueOperation(Supplier<CompletableFuture<Void>> operation) {
    int queuedRepairCount = repairCount;
    lastOperation =
        lastOperation.thenCompose(
            previous ->
                repairCount == queuedRepairCount ? operation.get() : Futures.getCompleted());
    return lastOperation;
  }

  private static CompletableFuture<Void> callIf(boolean isNeeded, Consumer<Runnable> operation) {
    return isNeeded ? Futures.call(operation) : Futures.getCompleted();
  }
}
