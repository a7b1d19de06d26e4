package dev.marisol.services.store.leadership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.controls.NanoClock;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;

/**
 * Bounds the rate of leadership transfers when every replica has some fault. It prefers the
 * follower that has led least recently, and doubles the interval between this replica's transfers.
 */
public final class SuccessorSelector {
  private static final long MIN_INTERVAL_NANOS = MILLISECONDS.toNanos(500);
  private static final long MAX_INTERVAL_NANOS = SECONDS.toNanos(8);

  /** How long a lone former leader waits for the evidence about the other followers. */
  private static final int FORMER_LEADER_DELAY_TICKS = 2;

  private final NanoClock clock;
  private final int[] lastLedTerms;
  private long intervalNanos;
  private long lastTransferNanos;
  private int waitedTicks;

  public SuccessorSelector(int replicaCount, NanoClock clock) {
    this.clock = clock;
    this.lastLedTerms = new int[replicaCount];
    this.lastTransferNanos = clock.nanoTime();
  }

  public void recordLeader(int replica, int term) {
    lastLedTerms[replica] = term;
  }

  /** Returns the follower to which leadership must move now, if any. Called once a tick. */
  public OptionalInt selectSuccessor(List<Integer> betterFollowers) {
    long elapsedNanos = clock.nanoTime() - lastTransferNanos;
    if (betterFollowers.isEmpty() || elapsedNanos < intervalNanos) {
      waitedTicks = 0;
      return OptionalInt.empty();
    }
    int successor =
        Collections.min(betterFollowers, Comparator.comparingInt(replica -> lastLedTerms[replica]));
    if (betterFollowers.size() == 1
        && lastLedTerms[successor] > 0
        && waitedTicks++ < FORMER_LEADER_DELAY_TICKS) {
      return OptionalInt.empty();
    }
    intervalNanos =
        elapsedNanos > 2 * MAX_INTERVAL_NANOS || intervalNanos == 0
            ? MIN_INTERVAL_NANOS
            : Math.min(2 * intervalNanos, MAX_INTERVAL_NANOS);
    lastTransferNanos = clock.nanoTime();
    return OptionalInt.of(successor);
  }
}
