package dev.marisol.services.store.leadership;

import static dev.marisol.services.store.leadership.LeaderObservations.WINDOW_SIZE;
import static java.util.Objects.requireNonNull;

import dev.marisol.runtime.EventLoop;
import dev.marisol.services.store.replication.ReplicaTiming;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds a follower that would serve the callers better than this leader, by the score of {@link
 * Performance}. Confined to the query loop, and to one term.
 *
 * <p>A leader that sees a change for the worse runs a trial with each follower: it measures itself,
 * probes the follower, and measures itself again. The follower must beat the better of the two in
 * each component, and the first beyond chance. So a fault of all replicas that begins or ends
 * meanwhile proves nothing. See journal/store-leadership-transfer.md.
 */
public final class LeaderAssessment {
  /** A follower wins if the leader's score exceeds this multiple of its own by a tick. */
  private static final double MIN_RATIO = 1.5;

  /** How long after the probes the leader's traffic may confirm its first measurement. */
  private static final int CONFIRMATION_TICKS = 4;

  /** Also the interval of trials without a cause, which find a follower that has recovered. */
  private static final int TRIAL_TIMEOUT_TICKS = 120;

  private final TransferBackoff backoff;
  private final ReplicationLatency replication;
  private final LeaderObservations leader;
  private final Map<Integer, FollowerObservations> followers = new TreeMap<>();
  private final Map<Integer, Trial> trials = new TreeMap<>();
  private long timeoutNanos;
  private long tickCount;

  public LeaderAssessment(
      ReplicaClients replicas,
      TransferBackoff backoff,
      EventLoop loop,
      ReplicationLatency replication) {
    this.backoff = backoff;
    this.replication = replication;
    this.leader = new LeaderObservations(loop);
    for (int follower : replicas.getReplicas()) {
      followers.put(follower, new FollowerObservations(replicas, follower));
    }
  }

  public LeaderObservations getObservations() {
    return leader;
  }

  /** Records that {@code follower} answers some caller {@code excessNanos} before the leader. */
  public void recordComplaint(int follower, long excessNanos) {
    getFollower(follower).recordComplaint(excessNanos);
  }

  /** Returns the follower to which leadership must move now, if any. Called once a tick. */
  public Optional<Integer> selectSuccessor(long callerTimeoutNanos) {
    timeoutNanos = callerTimeoutNanos;
    leader.onTick();
    followers.values().forEach(FollowerObservations::onTick);
    if (leader.precludesTrials(MIN_RATIO)) {
      // Its load delays every measurement of it, so only a transfer can test a follower's CPU.
      trials.clear();
      Optional<Integer> successor =
          leader.takeCpuShortage()
              ? followers.keySet().stream().filter(backoff::allowsTransfer).findFirst()
              : Optional.empty();
      successor.ifPresent(backoff::recordTransfer);
      return successor;
    }
    Optional<Integer> successor =
        trials.values().stream()
            .filter(trial -> backoff.allowsTransfer(trial.replica) && trial.isWonByFollower())
            .min(Comparator.comparingDouble(Trial::computeFollowerScore))
            .map(trial -> trial.replica);
    if (successor.isPresent()) {
      backoff.recordTransfer(successor.get());
      trials.clear();
    } else {
      renewTrials();
    }
    return successor;
  }

  private void renewTrials() {
    boolean isDue = leader.takeSymptoms(MIN_RATIO) || ++tickCount % TRIAL_TIMEOUT_TICKS == 0;
    trials.values().forEach(trial -> trial.remainingTicks--);
    trials.values().removeIf(trial -> trial.remainingTicks <= 0);
    followers.forEach(
        (replica, follower) -> {
          if (!trials.containsKey(replica) && (isDue || follower.getExcessNanos() > 0)) {
            startTrial(replica);
          }
        });
  }

  private void startTrial(int replica) {
    Trial trial = new Trial(replica);
    trials.put(replica, trial);
    replication.measureLatency(trial::probeFollower);
  }

  private FollowerObservations getFollower(int replica) {
    return requireNonNull(followers.get(replica));
  }

  private double computeScore(Performance performance) {
    return performance.computeScoreNanos(
        leader.getQueriesPerWorkerNano(), leader.getServiceTimes().getMeanRatio(), timeoutNanos);
  }

  private final class Trial {
    private final int replica;
    private final FollowerObservations follower;
    private int remainingTicks = TRIAL_TIMEOUT_TICKS;
    private @Nullable Performance first;
    private @Nullable Performance followerPerformance;
    private long failureCountAtReply;
    private long complaintCountAtReply;
    private long secondReplicationNanos;

    Trial(int replica) {
      this.replica = replica;
      this.follower = getFollower(replica);
    }

    double computeFollowerScore() {
      return computeScore(requireNonNull(followerPerformance));
    }

    boolean isWonByFollower() {
      return first != null
          && followerPerformance != null
          && isBeatenByFollower(leader.discountChance(first).takeBest(measureSecond()));
    }

    void probeFollower(long replicationNanos) {
      ServiceTimes times = leader.getServiceTimes();
      Performance own =
          new Performance(
              times.computeAverageNanos(WINDOW_SIZE),
              leader.computeMinFailureShare(follower.getProbeCount()),
              (double) replicationNanos + getCallerDelayNanos());
      first = own;
      follower.measurePerformance(
          times.listProbes(WINDOW_SIZE), other -> recordReplies(own, other));
    }

    private void recordReplies(Performance own, Performance other) {
      if (!equals(trials.get(replica))) {
        return;
      }
      leader.getServiceTimes().setBaseline(Math.min(own.serviceNanos(), other.serviceNanos()));
      followerPerformance = other;
      failureCountAtReply = leader.getFailureCount();
      complaintCountAtReply = follower.getComplaintCount();
      remainingTicks = 0;
      if (isBeatenByFollower(leader.discountChance(own))) {
        remainingTicks = TRIAL_TIMEOUT_TICKS;
        replication.measureLatency(
            nanos -> {
              secondReplicationNanos = nanos;
              remainingTicks = CONFIRMATION_TICKS;
            });
      }
    }

    /**
     * Counts failures and complaints only if they outlast the probes. One complaint may be older.
     */
    private Performance measureSecond() {
      ServiceTimes times = leader.getServiceTimes();
      return new Performance(
          times.computeAverageNanos(WINDOW_SIZE),
          leader.getFailureCount() > failureCountAtReply
              ? leader.computeMinFailureShare(follower.getProbeCount())
              : 0,
          (double) secondReplicationNanos
              + (follower.getComplaintCount() > complaintCountAtReply + 1
                  ? getCallerDelayNanos()
                  : 0));
    }

    private double getCallerDelayNanos() {
      return (double) Math.min(follower.getExcessNanos(), timeoutNanos);
    }

    private boolean isBeatenByFollower(Performance own) {
      return computeScore(own) > MIN_RATIO * computeFollowerScore() + ReplicaTiming.TICK_NANOS;
    }
  }
}
