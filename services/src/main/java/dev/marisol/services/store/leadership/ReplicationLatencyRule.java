package dev.marisol.services.store.leadership;

import dev.marisol.services.protocol.StoreMessage.MeasureReplica;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Prefers a follower that would commit much sooner, because the leader's disk or links are slow.
 * After a slow commit or ReadIndex round, the leader measures itself and then its followers. It
 * must lose three such rounds in a row, so that one stall does not count.
 */
final class ReplicationLatencyRule implements TransferRule {
  private static final int MIN_RATIO = 4;
  private static final int REQUIRED_WIN_COUNT = 3;
  private static final int ROUND_TIMEOUT_TICKS = 80;

  private final ReplicaClients replicas;
  private final Consumer<LongConsumer> ownMeasurement;
  private final LongSupplier negligibleNanos;
  private final Map<Integer, Integer> winCounts = new HashMap<>();
  private boolean isRoundDue;
  private int remainingRoundTicks;

  ReplicationLatencyRule(
      ReplicaClients replicas,
      Consumer<LongConsumer> ownMeasurement,
      LongSupplier negligibleNanos) {
    this.replicas = replicas;
    this.ownMeasurement = ownMeasurement;
    this.negligibleNanos = negligibleNanos;
  }

  void recordLatency(long latencyNanos) {
    isRoundDue |= latencyNanos > negligibleNanos.getAsLong();
  }

  @Override
  public void onTick() {
    if (remainingRoundTicks > 0) {
      remainingRoundTicks--;
    } else if (isRoundDue || !winCounts.isEmpty()) {
      isRoundDue = false;
      remainingRoundTicks = ROUND_TIMEOUT_TICKS;
      ownMeasurement.accept(this::measureFollowers);
    }
  }

  @Override
  public boolean prefersFollower(int follower) {
    return winCounts.getOrDefault(follower, 0) >= REQUIRED_WIN_COUNT;
  }

  private void measureFollowers(long ownNanos) {
    remainingRoundTicks = 0;
    long winningNanos = (ownNanos - negligibleNanos.getAsLong()) / MIN_RATIO;
    if (winningNanos <= 0) {
      winCounts.clear();
      return;
    }
    for (int follower : replicas.getReplicas()) {
      replicas.measureReplica(
          follower,
          MeasureReplica.REPLICATION_LATENCY,
          latencyNanos -> recordRound(follower, latencyNanos, winningNanos));
    }
  }

  private void recordRound(int follower, OptionalLong latencyNanos, long winningNanos) {
    if (latencyNanos.orElse(Long.MAX_VALUE) < winningNanos) {
      winCounts.merge(follower, 1, Integer::sum);
    } else {
      winCounts.remove(follower);
    }
  }
}
