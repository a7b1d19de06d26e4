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
  private static final List<Integer> WINDOW_SIZES = List.of(4, 16, 64, 256);

  private final ReplicaClients replicas;
  private final ComplaintRule complaints = new ComplaintRule();
  private final ErrorRule errors;
  private final ServiceTimeRule readTimes;
  private final ServiceTimeRule bookingTimes;
  private final ServiceTimeRule mixedTimes;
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
    readTimes =
        new ServiceTimeRule(
            List.of(MeasureReplica.READ_SERVICE_TIME), WINDOW_SIZES, replicas, clock);
    bookingTimes =
        new ServiceTimeRule(
            List.of(MeasureReplica.BOOKING_SERVICE_TIME), WINDOW_SIZES, replicas, clock);
    // A few stuck workers may hold too few of either kind. Only the smallest window is valid for a
    // mix, as it compares with the longest probe.
    mixedTimes =
        new ServiceTimeRule(
            List.of(MeasureReplica.READ_SERVICE_TIME, MeasureReplica.BOOKING_SERVICE_TIME),
            WINDOW_SIZES.subList(0, 1),
            replicas,
            clock);
    replication = new ReplicationLatencyRule(replicas, latencyMeasurement, tickNanos);
    rules = List.of(complaints, errors, readTimes, bookingTimes, mixedTimes, replication);
  }

  public void recordComplaint(int follower) {
    complaints.recordComplaint(follower);
  }

  public void recordAcceptedRequest() {
    errors.recordAcceptedRequest();
  }

  /** Returns the consumer of the service time of {@code query}, in nanoseconds. */
  public LongConsumer startService(RiderRequest query) {
    return (query instanceof BookSeat ? bookingTimes : readTimes)
        .startService()
        .andThen(mixedTimes.startService());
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
