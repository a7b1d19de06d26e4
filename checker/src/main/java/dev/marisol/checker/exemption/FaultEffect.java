package dev.marisol.checker.exemption;

import dev.marisol.checker.events.Fault;
import dev.marisol.checker.events.FaultType;
import dev.marisol.checker.events.Interval;
import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.history.Nanos;
import java.util.BitSet;
import java.util.Collections;

/** How much time one fault can add to an attempt on its path, and until when it is undetectable. */
final class FaultEffect {
  /** The time that a chain has to notice a fault and to elect a leader. */
  private static final long DETECTION_NANOS = Nanos.SECOND;

  /** Resending what a short outage lost may take this multiple of its duration. */
  private static final int REPAIR_FACTOR = 10;

  /** The leader and a follower may each wait for the sync in progress, and then for their own. */
  private static final int SYNCS_PER_BOOKING = 4;

  /** The service times that a request can spend at a node without a queue. */
  private static final int IDLE_SERVICE_TIMES = 10;

  /** A node's counters include an event within two sample periods. */
  private static final long SAMPLE_LAG_NANOS = 200 * Nanos.MILLISECOND;

  private static final long NOT_OBSERVED = Fault.NOT_REMOVED;

  final Fault fault;
  final FaultScope scope;

  /** When the fault and the repair of what it damaged are over. */
  private final long endNanos;

  private final long timeoutNanos;
  private final long priorLatencyNanos;
  private final long serviceNanos;
  private final ChainLayout layout;

  /** The refusals, sent after detection, that were prompt only if they passed this delay. */
  private long delayedRefusalCount;

  /** When the fault could first be observed. */
  private long observedNanos;

  /**
   * Creates the effect of {@code fault}.
   *
   * @param priorLatencyNanos how long an answer could take just before the fault
   */
  FaultEffect(Fault fault, RunDescription run, ChainLayout layout, long priorLatencyNanos) {
    this.fault = fault;
    this.priorLatencyNanos = priorLatencyNanos;
    this.layout = layout;
    serviceNanos = findServiceNanos(fault, run);
    scope = new FaultScope(fault, layout);
    timeoutNanos = run.riderTimeoutNanos();
    endNanos = findEndNanos(fault, run);
    observedNanos = needsTrafficToObserve(fault, run) ? NOT_OBSERVED : fault.startNanos();
  }

  /** Returns whether a fault of {@code type} holds up attempts other than by adding load. */
  static boolean addsLatency(FaultType type) {
    return switch (type) {
      case KILL, RESTART, PAUSE, PARTITION, DELAY, SLOWDOWN, SLOW_DISK, COMMAND -> true;
      case FLUSH, SURGE, RELEASE, ERROR -> false;
    };
  }

  /** Nodes probe each other, but a probe shows no service time, and riders need not send any. */
  private static boolean needsTrafficToObserve(Fault fault, RunDescription run) {
    return fault.type() == FaultType.SLOWDOWN
        || fault.type() == FaultType.SLOW_DISK
        || (fault.type().stopsProcess()
            && run.findNodes(RunDescription.Tier.GATEWAY).containsAll(fault.nodes()));
  }

  private static long findEndNanos(Fault fault, RunDescription run) {
    long repairNanos =
        REPAIR_FACTOR
            * Math.min(fault.endNanos() - fault.startNanos(), DETECTION_NANOS / REPAIR_FACTOR);
    return switch (fault.type()) {
      case KILL -> Fault.NOT_REMOVED;
      case RESTART -> fault.endNanos() + DETECTION_NANOS;
      case DELAY -> fault.endNanos() + Math.min(fault.latencyNanos(), repairNanos);
      case PAUSE, PARTITION, COMMAND -> fault.endNanos() + repairNanos;
      // A sync or a query that began during the fault is slow to its end.
      case SLOW_DISK -> fault.endNanos() + fault.latencyNanos();
      case SLOWDOWN ->
          fault.endNanos()
              + repairNanos
              + (long)
                  Math.min(
                      (double) run.riderTimeoutNanos(),
                      fault.factor() * findServiceNanos(fault, run));
      case FLUSH, SURGE, RELEASE, ERROR -> fault.endNanos();
    };
  }

  /** Returns the longest mean service time of the fault's targets. */
  private static long findServiceNanos(Fault fault, RunDescription run) {
    return run.tiers().stream()
        .filter(tier -> !Collections.disjoint(run.findNodes(tier.tier()), fault.nodes()))
        .mapToLong(RunDescription.TierSettings::serviceTimeNanos)
        .max()
        .orElse(0);
  }

  /** Returns whether no attempt that ends at {@code timeNanos} or later can overlap the effect. */
  boolean isOver(long timeNanos) {
    return endNanos + timeoutNanos + DETECTION_NANOS < timeNanos;
  }

  long getOverlapNanos(Attempt attempt) {
    return Math.min(attempt.endNanos(), endNanos)
        - Math.max(attempt.sendNanos(), fault.startNanos());
  }

  boolean isObserved() {
    return observedNanos != NOT_OBSERVED;
  }

  /** Starts the time for detection with {@code attempt}, which met the fault. */
  void markObserved(Attempt attempt) {
    observedNanos = Math.max(fault.startNanos(), attempt.sendNanos());
  }

  /** Returns the most time that the fault can have added through {@code messageCount} messages. */
  long getAddedNanos(Attempt attempt, int messageCount) {
    long exposedNanos = Math.max(0, getOverlapNanos(attempt));
    return switch (fault.type()) {
      case KILL, RESTART, PAUSE, PARTITION, COMMAND -> exposedNanos;
      case DELAY -> Math.min(exposedNanos, messageCount * fault.latencyNanos());
      case SLOW_DISK -> Math.min(exposedNanos, SYNCS_PER_BOOKING * fault.latencyNanos());
      case SLOWDOWN ->
          (long)
              (Math.max(0, fault.factor() - 1)
                  * Math.min((double) findSlowedNanos(attempt), exposedNanos / fault.factor()));
      case FLUSH, SURGE, RELEASE, ERROR -> 0;
    };
  }

  /** Returns the time that a slowdown multiplies: a wait in a queue, or else only a service. */
  private long findSlowedNanos(Attempt attempt) {
    long startNanos = Math.max(attempt.sendNanos(), fault.startNanos());
    Interval exposed = new Interval(startNanos, startNanos + Math.max(0, getOverlapNanos(attempt)));
    return layout.mayHaveQueue(fault.nodes(), exposed)
        ? priorLatencyNanos
        : Math.min(priorLatencyNanos, IDLE_SERVICE_TIMES * serviceNanos);
  }

  /**
   * Returns whether {@code attempt} can have passed one of {@code bookingNodes}. After detection, a
   * delay accounts for no more refusals than those nodes got requests.
   */
  boolean mayHavePassed(BitSet bookingNodes, Attempt attempt) {
    return isUndetected(attempt)
        || delayedRefusalCount
            < layout.countRequests(
                bookingNodes,
                new Interval(getDetectionNanos(), attempt.endNanos() + SAMPLE_LAG_NANOS));
  }

  void countDelayedRefusal(Attempt attempt) {
    if (!isUndetected(attempt)) {
      delayedRefusalCount++;
    }
  }

  /** Returns whether {@code attempt} was sent before the chain had to have detected the fault. */
  boolean isUndetected(Attempt attempt) {
    return attempt.sendNanos() <= getDetectionNanos();
  }

  private long getDetectionNanos() {
    // An added latency is measured only when one delayed operation completes or times out.
    long measurementNanos = Math.min(fault.latencyNanos(), timeoutNanos);
    return observedNanos + DETECTION_NANOS + measurementNanos;
  }

  /** Returns whether a replica's return with a damaged disk can have forced an election. */
  boolean isRejoining(Attempt attempt) {
    return fault.damagedDisk() && attempt.endNanos() > fault.endNanos();
  }

  /** Returns the part of {@code attempt} that falls into that election. */
  long getRejoinNanos(Attempt attempt) {
    return Math.min(attempt.endNanos(), endNanos) - Math.max(attempt.sendNanos(), fault.endNanos());
  }

  /** Returns whether the fault can have destroyed work that was admitted before it began. */
  boolean destroysWork(long minOutageNanos) {
    return switch (fault.type()) {
      case KILL, RESTART -> true;
      case PAUSE, PARTITION, COMMAND -> fault.endNanos() - fault.startNanos() > minOutageNanos;
      case DELAY, SLOWDOWN, SLOW_DISK, FLUSH, SURGE, RELEASE, ERROR -> false;
    };
  }
}
