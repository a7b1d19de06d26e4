package dev.marisol.testbed.hosts;

import static dev.marisol.testbed.hosts.HostLinks.checkRange;
import static java.util.Objects.requireNonNull;

import dev.marisol.testbed.fault.HostProgress;
import dev.marisol.testbed.repair.RepairReport;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What the runner of one host tells all others during {@code marisol run}.
 *
 * @param incarnation differs for each start of the command
 * @param version rises with each change of the other fields
 * @param emptyDisks whether the runner rejoined without its replicas' data
 * @param proposals its value for each key that it waits for
 * @param decisions the results, as far as it has them, of the keys that other runners wait for
 * @param failure why the run at {@code runIndex} must end on every host
 */
record RunnerState(
    int host,
    int incarnation,
    long version,
    int runIndex,
    Phase phase,
    boolean emptyDisks,
    Map<String, Long> proposals,
    Map<String, Long> decisions,
    RepairReport repairs,
    HostProgress progress,
    @Nullable String failure) {
  RunnerState {
    requireNonNull(phase, "phase");
    requireNonNull(repairs, "repairs");
    requireNonNull(progress, "progress");
    proposals = Map.copyOf(proposals);
    decisions = Map.copyOf(decisions);
    failure = failure == null ? null : HostLinks.sanitizeText(failure);
  }

  /**
   * Throws {@link IllegalArgumentException} unless another of {@code hosts} may be in this state.
   */
  void checkBounds(HostList hosts, int runCount) {
    hosts.checkOtherHost(host);
    checkRange("runIndex", runIndex, 0, phase == Phase.FINISHED ? runCount : runCount - 1);
  }

  RunnerState withVersion(long newVersion) {
    return new RunnerState(
        host,
        incarnation,
        newVersion,
        runIndex,
        phase,
        emptyDisks,
        proposals,
        decisions,
        repairs,
        progress,
        failure);
  }

  /** Returns whether a host that waits for an agreement must learn of {@code next} at once. */
  boolean differsUrgently(RunnerState next) {
    return phase != next.phase
        || runIndex != next.runIndex
        || !Objects.equals(failure, next.failure)
        || !proposals.equals(next.proposals)
        || !decisions.keySet().containsAll(next.decisions.keySet());
  }

  enum Phase {
    /** The runner does not yet know which run the others are in. */
    STARTING,
    /** It waits for every host, before a run. */
    JOINING,
    PREPARING,
    /** It starts its nodes for a run that has begun. */
    REJOINING,
    /** From time zero to the run's verdict. */
    MEASURING,
    /** It has made every run. */
    FINISHED;

    boolean hasTimeZero() {
      return this == REJOINING || this == MEASURING;
    }
  }
}
