package dev.marisol.testbed.hosts;

import static dev.marisol.checker.history.RiderHistoryFormat.MAX_TIME_NANOS;
import static dev.marisol.testbed.hosts.HostLinks.checkRange;
import static java.util.Objects.requireNonNull;

import dev.marisol.checker.events.Event;
import dev.marisol.services.tier.Metric;
import dev.marisol.testbed.repair.RepairReport;
import java.util.List;
import java.util.Map;

/**
 * The only message between the runners of {@code marisol run}.
 *
 * @param incarnation differs for each start of the command
 * @param sequence rises with each message of one incarnation
 * @param elapsedNanos the time since time zero, in a phase that has one
 * @param emptyDisks whether the sender rejoined without its replicas' data
 * @param proposals the sender's value for each key that it waits for
 * @param decisions the results, as far as the sender has them, of the keys that the receiver waits
 *     for
 * @param samples new samples of the sender's replicas, for host 0 only
 */
record RunnerState(
    int host,
    long incarnation,
    long sequence,
    int runIndex,
    Phase phase,
    long elapsedNanos,
    boolean emptyDisks,
    Map<String, Long> proposals,
    Map<String, Long> decisions,
    List<Event.NodeSample> samples,
    RepairReport repairs) {
  RunnerState {
    requireNonNull(phase, "phase");
    requireNonNull(repairs, "repairs");
    proposals = Map.copyOf(proposals);
    decisions = Map.copyOf(decisions);
    samples = List.copyOf(samples);
  }

  /** Throws {@link IllegalArgumentException} unless another of {@code hosts} may have sent this. */
  void checkBounds(HostList hosts, int runCount) {
    hosts.checkOtherHost(host);
    checkRange("runIndex", runIndex, 0, phase == Phase.FINISHED ? runCount : runCount - 1);
    if (phase.hasTimeZero()) {
      checkRange("elapsedNanos", elapsedNanos, -MAX_TIME_NANOS, MAX_TIME_NANOS);
    }
    int metricCount = Metric.values().length;
    for (Event.NodeSample sample : samples) {
      checkRange("timeNanos", sample.timeNanos(), -MAX_TIME_NANOS, MAX_TIME_NANOS);
      checkRange("values length", sample.values().length, metricCount, metricCount);
    }
  }

  enum Phase {
    /** The runner does not yet know which run the others are in. */
    STARTING,
    /** It waits for every host, before a run. */
    JOINING,
    PREPARING,
    /** It starts its nodes for a run that has begun. */
    REJOINING,
    /** From time zero to the end of the read-back. */
    MEASURING,
    /** It has made every run. */
    FINISHED;

    boolean hasTimeZero() {
      return this == REJOINING || this == MEASURING;
    }
  }
}
