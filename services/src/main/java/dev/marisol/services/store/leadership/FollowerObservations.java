package dev.marisol.services.store.leadership;

import dev.marisol.runtime.Message;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.StoreMessage.MeasureReplica;
import dev.marisol.services.protocol.StoreMessage.Measurement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** What a leader learns about one follower, from its probes and from the callers' complaints. */
final class FollowerObservations {
  /** Probes that cost the follower nothing, and only show whether it fails requests. */
  private static final int EMPTY_PROBE_COUNT = 32;

  private static final int MEMORY_TICKS = 8;

  private final ReplicaClients replicas;
  private final int follower;
  private double weightedProbeCount;
  private double weightedFailureCount;
  private long complaintCount;
  private long excessNanos;
  private int remainingComplaintTicks;

  /** The replies to the probes of one trial. */
  private static final class Batch {
    int finishedCount;
    int serviceCount;
    double logarithmSum;
    double replicationNanos = Double.POSITIVE_INFINITY;

    void recordMeasurement(MeasureReplica probe, long nanos) {
      switch (probe) {
        case NO_OPERATION -> {}
        case REPLICATION_LATENCY -> replicationNanos = (double) nanos;
        case READ_SERVICE_TIME, BOOKING_SERVICE_TIME -> {
          serviceCount++;
          logarithmSum += StrictMath.log1p((double) nanos);
        }
      }
    }

    double getServiceNanos() {
      return serviceCount == 0
          ? Double.POSITIVE_INFINITY
          : StrictMath.exp(logarithmSum / serviceCount);
    }
  }

  FollowerObservations(ReplicaClients replicas, int follower) {
    this.replicas = replicas;
    this.follower = follower;
  }

  void onTick() {
    double decay = 1 - 1.0 / MEMORY_TICKS;
    weightedProbeCount *= decay;
    weightedFailureCount *= decay;
    remainingComplaintTicks = Math.max(0, remainingComplaintTicks - 1);
  }

  void recordComplaint(long newExcessNanos) {
    complaintCount++;
    excessNanos = newExcessNanos;
    remainingComplaintTicks = MEMORY_TICKS;
  }

  long getComplaintCount() {
    return complaintCount;
  }

  /** Returns how much sooner this follower has lately answered some caller than the leader has. */
  long getExcessNanos() {
    return remainingComplaintTicks > 0 ? excessNanos : 0;
  }

  /** Returns the number of probes on which the failure share rests. */
  double getProbeCount() {
    return Math.max(EMPTY_PROBE_COUNT, weightedProbeCount);
  }

  /** Sends {@code serviceProbes} and the others all at once. */
  void measurePerformance(List<MeasureReplica> serviceProbes, Consumer<Performance> onMeasured) {
    List<MeasureReplica> probes = new ArrayList<>(serviceProbes);
    probes.add(MeasureReplica.REPLICATION_LATENCY);
    probes.addAll(Collections.nCopies(EMPTY_PROBE_COUNT, MeasureReplica.NO_OPERATION));
    Batch batch = new Batch();
    for (MeasureReplica probe : probes) {
      replicas.call(
          follower,
          probe,
          reply -> {
            recordReply(batch, probe, reply);
            if (++batch.finishedCount == probes.size()) {
              onMeasured.accept(
                  new Performance(
                      batch.getServiceNanos(),
                      weightedFailureCount / weightedProbeCount,
                      batch.replicationNanos));
            }
          });
    }
  }

  private void recordReply(Batch batch, MeasureReplica probe, Message reply) {
    weightedProbeCount++;
    if (reply instanceof Measurement measurement) {
      batch.recordMeasurement(probe, measurement.durationNanos());
    } else if (reply != Refusal.SHED) {
      weightedFailureCount++;
    }
  }
}
