package dev.marisol.testbed.fault;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.runtime.EventLoop;
import dev.marisol.services.membership.HashRanges;
import dev.marisol.services.membership.TierMembers;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Moves the keys of one tier to the nodes that should have them, and publishes each step. Changes
 * may overlap: each only replaces the target. No step waits for a node, so a paused or dead node
 * delays no change. Nodes are named by their index within the tier. Confined to the runner's loop.
 */
final class TierScaler {
  /** The time for new connections and for the copy of one step's cache entries. */
  private static final long STEP_NANOS = MILLISECONDS.toNanos(500);

  /** In a slow start, a node gains at most its final share divided by this in each step. */
  private static final int SLOW_START_STEP_COUNT = 8;

  /** The neighbours that take a drained node's keys. All nodes would connect its cell to all. */
  private static final int RECEIVER_COUNT_WITH_CELLS = 6;

  private final int receiverCount;
  private final EventLoop loop;
  private final BooleanSupplier startsSlowly;
  private final Consumer<TierMembers> publisher;

  /** Has one element for each drain in progress, so a node may be in it twice. */
  private final List<Integer> drainedNodes = new ArrayList<>();

  /** The ranges once no node is drained. */
  private HashRanges homeRanges;

  private HashRanges target;
  private TierMembers members;
  private boolean isMoving;

  TierScaler(
      TierMembers members,
      int cellCount,
      EventLoop loop,
      BooleanSupplier startsSlowly,
      Consumer<TierMembers> publisher) {
    this.members = members;
    this.receiverCount = cellCount == 1 ? Integer.MAX_VALUE : RECEIVER_COUNT_WITH_CELLS;
    this.loop = loop;
    this.startsSlowly = startsSlowly;
    this.publisher = publisher;
    homeRanges = members.ranges();
    target = homeRanges;
  }

  /** Returns the ranges of the latest resize, in which drained nodes have their keys. */
  HashRanges getHomeRanges() {
    return homeRanges;
  }

  boolean isDrained(int node) {
    return drainedNodes.contains(node);
  }

  /** Completes when the added nodes have their keys, and the removed ones have none. */
  CompletableFuture<Void> resize(HashRanges newHomeRanges) {
    Set<Integer> previousOwners = homeRanges.listOwners();
    Set<Integer> owners = newHomeRanges.listOwners();
    homeRanges = newHomeRanges;
    updateTarget();
    return Futures.waitUntil(
        loop,
        () ->
            owners.containsAll(members.listMembers())
                && (previousOwners.containsAll(owners) || members.ranges().equals(target)));
  }

  /**
   * Completes when {@code node} has no keys. If every other node is drained too, that takes until
   * one of them has returned. The only node of a tier keeps its keys, and completes at once.
   */
  CompletableFuture<Void> removeNode(int node) {
    drainedNodes.add(node);
    updateTarget();
    return Futures.waitUntil(
        loop,
        () ->
            !members.listMembers().contains(node) || homeRanges.listOwners().equals(Set.of(node)));
  }

  /** Undoes one {@link #removeNode}, and completes when {@code node} has its keys again. */
  CompletableFuture<Void> restoreNode(int node) {
    drainedNodes.remove(Integer.valueOf(node));
    updateTarget();
    return Futures.waitUntil(loop, () -> members.ranges().getShare(node) >= target.getShare(node));
  }

  private void updateTarget() {
    Set<Integer> owners = homeRanges.listOwners();
    if (owners.size() == 1 || !drainedNodes.containsAll(owners)) {
      target = homeRanges.removeOwners(drainedNodes, receiverCount);
    } else {
      // Every node is drained. Those that the last target kept stay, unless they have no keys yet,
      // since such a node is already on its way to a stop.
      Set<Integer> stopping = target.listOwners();
      stopping.removeAll(members.listMembers());
      target =
          stopping.equals(target.listOwners())
              ? members.nextRanges()
              : target.removeOwners(stopping);
    }
    if (!isMoving) {
      prepareStep(members.ranges());
    }
  }

  /** Puts {@code ranges} into effect, and announces the step that follows them. */
  private void prepareStep(HashRanges ranges) {
    isMoving = !ranges.equals(target);
    boolean isSlow = startsSlowly.getAsBoolean();
    HashRanges next = isSlow ? ranges.moveTowards(target, SLOW_START_STEP_COUNT) : ranges;
    TierMembers newMembers = new TierMembers(ranges, next);
    if (!newMembers.equals(members)) {
      members = newMembers;
      publisher.accept(members);
    }
    if (isMoving) {
      // Without a slow start all keys move at once, and no entry is copied.
      loop.schedule(STEP_NANOS, () -> prepareStep(isSlow ? next : target));
    }
  }
}
