package dev.marisol.testbed.hosts;

import dev.marisol.checker.events.Event;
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
    List<Event.NodeSample> samples) {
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
