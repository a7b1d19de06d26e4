package dev.marisol.services.store.leadership;

import dev.marisol.services.protocol.StoreMessage.MeasureReplica;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Prefers a follower that fails no requests while the leader does. The follower must pass so many
 * probes that the leader's error share would have failed one, and the leader must then fail again.
 */
final class ErrorRule implements TransferRule {
  private static final int WINDOW_TICKS = 40;
  private static final int MIN_ERROR_COUNT = 4;

  /** A follower with the leader's error share passes with a probability of e to the minus this. */
  private static final int EXPECTED_FAILURE_COUNT = 20;

  /** An error share that needs more probes, which is one below 2%, is tolerated. */
  private static final int MAX_PROBE_COUNT = 1000;

  private static final class Probes {
    long remainingCount;

    /** The leader's error count at the last probe that passed. */
    long errorCount;

    Probes(long probeCount) {
      remainingCount = probeCount;
    }
  }

  private final ReplicaClients replicas;
  private final LongSupplier errorCount;
  private final Map<Integer, Probes> probesByFollower = new HashMap<>();

  // A window begins with the tick of an error.
  private int windowTicks;
  private long initialErrorCount;
  private long acceptedCount;

  ErrorRule(ReplicaClients replicas, LongSupplier errorCount) {
    this.replicas = replicas;
    this.errorCount = errorCount;
    this.initialErrorCount = errorCount.getAsLong();
  }

  void recordAcceptedRequest() {
    acceptedCount++;
  }

  @Override
  public void onTick() {
    long failedCount = errorCount.getAsLong() - initialErrorCount;
    if (failedCount == 0 || ++windowTicks > WINDOW_TICKS) {
      windowTicks = 0;
      initialErrorCount += failedCount;
      acceptedCount = 0;
      probesByFollower.clear();
    } else if (failedCount >= MIN_ERROR_COUNT && probesByFollower.isEmpty()) {
      long probeCount = EXPECTED_FAILURE_COUNT * (failedCount + acceptedCount) / failedCount;
      if (probeCount <= MAX_PROBE_COUNT) {
        replicas.getReplicas().forEach(follower -> sendProbes(follower, probeCount));
      }
    }
  }

  @Override
  public boolean prefersFollower(int follower) {
    Probes probes = probesByFollower.get(follower);
    return probes != null
        && probes.remainingCount == 0
        && errorCount.getAsLong() > probes.errorCount;
  }

  private void sendProbes(int follower, long probeCount) {
    Probes probes = new Probes(probeCount);
    probesByFollower.put(follower, probes);
    for (long index = 0; index < probeCount; index++) {
      replicas.measureReplica(
          follower,
          MeasureReplica.NO_OPERATION,
          result -> {
            if (result.isPresent()) {
              probes.remainingCount--;
              probes.errorCount = errorCount.getAsLong();
            }
          });
    }
  }
}
