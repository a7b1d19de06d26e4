package dev.marisol.services.store.leadership;

import dev.marisol.controls.NanoClock;
import dev.marisol.services.protocol.RiderRequest;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.protocol.StoreMessage.MeasureReplica;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** What a leader observes during one term, and the rules that judge it by that. */
public final class LeaderAssessment {
  private final ReplicaClients replicas;
  private final ComplaintRule complaints = new ComplaintRule();
  private final ErrorRule errors;
  private final ServiceTimeRule readTimes;
  private final ServiceTimeRule bookingTimes;
  private final ReplicationLatencyRule replication;
  private final List<TransferRule> rules;

  /**
   * Begins the assessment of a new leader.
   *
   * @param errorCount how many requests this replica has failed since it started
   * @param latencyMeasurement measures this replica as {@code REPLICATION_LATENCY} does a follower
   */
  public LeaderAssessment(
      ReplicaClients replicas,
      NanoClock clock,
      LongSupplier tickNanos,
      LongSupplier errorCount,
      Consumer<LongConsumer> latencyMeasurement) {
    this.replicas = replicas;
    errors = new ErrorRule(replicas, errorCount);
    readTimes = new ServiceTimeRule(MeasureReplica.READ_SERVICE_TIME, replicas, clock);
    bookingTimes = new ServiceTimeRule(MeasureReplica.BOOKING_SERVICE_TIME, replicas, clock);
    replication = new ReplicationLatencyRule(replicas, latencyMeasurement, tickNanos);
    rules = List.of(complaints, errors, readTimes, bookingTimes, replication);
  }

  public void recordComplaint(int follower) {
    complaints.recordComplaint(follower);
  }

  public void recordAcceptedRequest() {
    errors.recordAcceptedRequest();
  }

  public ServiceTimes.Service startService(RiderRequest query) {
    return (query instanceof BookSeat ? bookingTimes : readTimes).startService();
  }

  /** Records the duration of a commit or a ReadIndex round. */
  public void recordReplicationLatency(long latencyNanos) {
    replication.recordLatency(latencyNanos);
  }

  public void onTick() {
    rules.forEach(TransferRule::onTick);
  }

  public List<Integer> listBetterFollowers() {
    return replicas.getReplicas().stream()
        .filter(follower -> rules.stream().anyMatch(rule -> rule.prefersFollower(follower)))
        .toList();
  }
}
