package dev.marisol.runtime.netty;

import dev.marisol.controls.Timer;
import dev.marisol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The injected partition and delay of everything that one event loop sends. Confined to it. */
public final class NetworkFaults {
  private final EventLoop loop;
  private final BitSet blockedNodes = new BitSet();
  private final Queue<DelayedSend> delayedSends = new ArrayDeque<>();
  private long delayNanos;
  private @Nullable Timer releaseTimer;
  private @Nullable Timer expiryTimer;

  private record DelayedSend(long submittedAtNanos, Runnable send) {}

  public NetworkFaults(EventLoop loop) {
    this.loop = loop;
  }

  /**
   * Replaces both faults, which end by themselves after {@code expiresAfterNanos}. The new delay
   * also applies to sends that are waiting, so they stay in order and its removal is immediate.
   */
  public void setFaults(long newDelayNanos, Set<Integer> newBlockedNodes, long expiresAfterNanos) {
    if (expiryTimer != null) {
      expiryTimer.cancel();
    }
    applyFaults(newDelayNanos, newBlockedNodes);
    expiryTimer = loop.schedule(expiresAfterNanos, () -> applyFaults(0, Set.of()));
  }

  public boolean isDelaying() {
    return delayNanos > 0;
  }

  /** Runs {@code send} after the current delay, and after all that was submitted before it. */
  public void delay(Runnable send) {
    delayedSends.add(new DelayedSend(loop.nanoTime(), send));
    if (delayedSends.size() == 1) {
      releaseDueSends();
    }
  }

  boolean isBlocked(int nodeIndex) {
    return blockedNodes.get(nodeIndex);
  }

  private void applyFaults(long newDelayNanos, Set<Integer> newBlockedNodes) {
    blockedNodes.clear();
    newBlockedNodes.forEach(blockedNodes::set);
    delayNanos = newDelayNanos;
    releaseDueSends();
  }

  private void releaseDueSends() {
    if (releaseTimer != null) {
      releaseTimer.cancel();
    }
    while (!delayedSends.isEmpty()) {
      long waitedNanos = loop.nanoTime() - delayedSends.element().submittedAtNanos();
      if (waitedNanos < delayNanos) {
        releaseTimer = loop.schedule(delayNanos - waitedNanos, this::releaseDueSends);
        return;
      }
      delayedSends.remove().send().run();
    }
  }
}
