package dev.marisol.checker.exemption;

import dev.marisol.checker.events.Fault;
import dev.marisol.checker.events.FaultType;
import dev.marisol.checker.events.Interval;
import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.events.RunDescription.TierSettings;
import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.history.Nanos;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** How much time one fault can add to an attempt on its path, and until when it is undetectable. */
final class FaultEffect {
  /** The time that a chain has to notice a fault and to elect a leader. */
  static final long DETECTION_NANOS = Nanos.SECOND;

  /** Resending what a short outage lost may take this multiple of its duration. */
  private static final int REPAIR_FACTOR = 10;

  /** The leader and a follower may each wait for the sync in progress, and then for their own. */
  private static final int SYNCS_PER_BOOKING = 4;

  /** The service times that a slowdown multiplies even if no earlier answer took that long. */
  private static final int MIN_SERVICE_TIMES = 2;

  /** The service times that a request can spend at a node without a queue. */
  private static final int IDLE_SERVICE_TIMES = 10;

  /** A node's counters include an event within two sample periods. */
  private static final long SAMPLE_LAG_NANOS = 200 * Nanos.MILLISECOND;

  private static final long NOT_OBSERVED = Fault.NOT_REMOVED;

  final Fault fault;
  final FaultScope scope;

  /** The earlier faults that were in effect when this one began, or less than 1 s before. */
  final List<FaultEffect> predecessors;

  /** When the fault and the repair of what it damaged are over. */
  private final long endNanos;

  private final long timeoutNanos;
  private final long priorLatencyNanos;
  private final long serviceNanos;
  private final ChainLayout layout;

  /** The time that the chain has to react once the fault can be observed. */
  final long reactionNanos;

  /** By booking node, the refusals after detection that were prompt only through this delay. */
  private final long[] delayedRefusalCounts;

  /** The same before detection. */
  private final long[] earlyRefusalCounts;

  /** When the chain had to have detected the fault. */
  private long detectionNanos;

  // The latest result of findSlowedNanos, which each path of an attempt needs.
  private @Nullable Attempt slowedAttempt;
  private long slowedNanos;

  /**
   * Creates the effect of {@code fault}.
   *
   * @param priorLatencyNanos the slowest answer just before the fault
   * @param priorFactor the product of the slowdowns already in effect at the fault's targets
   * @param earlierEffects those of the faults that began no later
   */
  FaultEffect(
      Fault fault,
      RunDescription run,
      ChainLayout layout,
      long priorLatencyNanos,
      double priorFactor,
      List<FaultEffect> earlierEffects) {
    predecessors =
        earlierEffects.stream()
            .filter(
                earlier ->
                    earlier.fault.startNanos() < fault.startNanos()
                        && earlier.getGapNanos(fault) < DETECTION_NANOS)
            .toList();
    this.fault = fault;
    this.layout = layout;
    scope = new FaultScope(fault, layout);
    timeoutNanos = run.riderTimeoutNanos();
    Optional<TierSettings> tier = findSlowestTier(fault, run);
    serviceNanos =
        (long)
            Math.min(
                (double) timeoutNanos,
                priorFactor * tier.map(TierSettings::serviceTimeNanos).orElse(0L));
    this.priorLatencyNanos = Math.max(priorLatencyNanos, MIN_SERVICE_TIMES * serviceNanos);
    delayedRefusalCounts = new long[layout.countPaths()];
    earlyRefusalCounts = new long[layout.countPaths()];
    endNanos = findEndNanos();
    reactionNanos =
        findReactionNanos(tier.map(TierSettings::callerTimeoutNanos).orElse(timeoutNanos));
    detectionNanos =
        needsTrafficToObserve(fault, run) ? NOT_OBSERVED : fault.startNanos() + reactionNanos;
  }

  /** Returns whether a fault of {@code type} delays attempts other than by adding load. */
  static boolean addsLatency(FaultType type) {
    return switch (type) {
      case KILL, RESTART, PAUSE, PARTITION, DELAY, SLOWDOWN, SLOW_DISK, COMMAND, EXTERNAL -> true;
      case FLUSH, SURGE, RELEASE, ERROR, CPU_LIMIT, DRAIN, PACKET_LOSS, PACKET_LIMIT -> false;
    };
  }

  /** Nodes probe each other, but a probe shows no service time, and riders need not send any. */
  private static boolean needsTrafficToObserve(Fault fault, RunDescription run) {
    return fault.type() == FaultType.SLOWDOWN
        || fault.type() == FaultType.SLOW_DISK
        || (fault.type().stopsProcess()
            && run.findNodes(RunDescription.Tier.GATEWAY).containsAll(fault.nodes()));
  }

  private long findReactionNanos(long callerTimeoutNanos) {
    if (fault.type() == FaultType.SLOWDOWN) {
      // Each slowed query is a measurement, so a mild slowdown is measured sooner than a severe
      // one.
      return (long)
          (DETECTION_NANOS * Math.min(1, fault.factor() * serviceNanos / callerTimeoutNanos));
    }
    // A slow disk is measured only when one sync completes or times out.
    return DETECTION_NANOS
        + (fault.type() == FaultType.SLOW_DISK ? Math.min(fault.latencyNanos(), timeoutNanos) : 0);
  }

  private long findEndNanos() {
    long repairNanos =
        REPAIR_FACTOR
            * Math.min(fault.endNanos() - fault.startNanos(), DETECTION_NANOS / REPAIR_FACTOR);
    return switch (fault.type()) {
      case KILL -> Fault.NOT_REMOVED;
      case RESTART -> fault.endNanos() + DETECTION_NANOS;
      case DELAY -> fault.endNanos() + Math.min(fault.latencyNanos(), repairNanos);
      case PAUSE, PARTITION, COMMAND, EXTERNAL -> fault.endNanos() + repairNanos;
      // A sync or a query that began during the fault is slow to its end.
      case SLOW_DISK -> fault.endNanos() + fault.latencyNanos();
      case SLOWDOWN ->
          fault.endNanos()
              + repairNanos
              + (long) Math.min((double) timeoutNanos, fault.factor() * serviceNanos);
      case FLUSH, SURGE, RELEASE, ERROR, CPU_LIMIT, DRAIN, PACKET_LOSS, PACKET_LIMIT ->
          fault.endNanos();
    };
  }

  /** Returns the tier with the longest service time among those of the fault's targets. */
  private static Optional<TierSettings> findSlowestTier(Fault fault, RunDescription run) {
    return run.tiers().stream()
        .filter(tier -> !Collections.disjoint(run.findNodes(tier.tier()), fault.nodes()))
        .max(Comparator.comparingLong(TierSettings::serviceTimeNanos));
  }

  /** Returns whether no attempt that ends at {@code timeNanos} or later can overlap the effect. */
  boolean isOver(long timeNanos) {
    return endNanos + timeoutNanos + DETECTION_NANOS < timeNanos;
  }

  /**
   * Returns the time from this fault's end to the start of {@code later}; negative if they overlap.
   */
  long getGapNanos(Fault later) {
    return later.startNanos()
        - (fault.type() == FaultType.KILL ? Fault.NOT_REMOVED : fault.endNanos());
  }

  /** Returns {@code baseNanos} plus the time that the fault adds to a call, up to the timeout. */
  double getSeverityNanos(double baseNanos) {
    double addedNanos =
        switch (fault.type()) {
          case KILL, RESTART, PAUSE, PARTITION, COMMAND, EXTERNAL ->
              destroysWork(ShedExemptions.BOUND_NANOS)
                  ? (double) timeoutNanos
                  : (double) (fault.endNanos() - fault.startNanos());
          case DELAY, SLOW_DISK -> (double) fault.latencyNanos();
          case SLOWDOWN -> fault.factor() * serviceNanos;
          case FLUSH, SURGE, RELEASE, ERROR, CPU_LIMIT, DRAIN, PACKET_LOSS, PACKET_LIMIT -> 0;
        };
    return Math.min((double) timeoutNanos, baseNanos + addedNanos);
  }

  long getOverlapNanos(Attempt attempt) {
    return Math.min(attempt.endNanos(), endNanos)
        - Math.max(attempt.sendNanos(), fault.startNanos());
  }

  boolean isObserved() {
    return detectionNanos != NOT_OBSERVED;
  }

  /** Sets the time of detection from {@code attempt}, the first that met the fault. */
  void markObserved(Attempt attempt) {
    long latestNanos = attempt.sendNanos() + reactionNanos;
    if (fault.type() == FaultType.SLOWDOWN) {
      latestNanos = Math.min(latestNanos, attempt.endNanos() - 1);
    }
    // A kill has no end, and a slow sync can outlast its fault.
    if (fault.type() != FaultType.KILL && fault.type() != FaultType.SLOW_DISK) {
      latestNanos = Math.min(latestNanos, fault.endNanos());
    }
    detectionNanos = Math.max(fault.startNanos() + reactionNanos, latestNanos);
  }

  /** Returns the most time that the fault can have added through {@code messageCount} messages. */
  long getAddedNanos(Attempt attempt, int messageCount) {
    long exposedNanos = getOverlapNanos(attempt);
    if (messageCount == 0 || exposedNanos <= 0) {
      return 0;
    }
    return switch (fault.type()) {
      case KILL, RESTART, PAUSE, PARTITION, COMMAND, EXTERNAL -> exposedNanos;
      case DELAY -> Math.min(exposedNanos, messageCount * fault.latencyNanos());
      case SLOW_DISK -> Math.min(exposedNanos, SYNCS_PER_BOOKING * fault.latencyNanos());
      case SLOWDOWN ->
          (long)
              (Math.max(0, fault.factor() - 1)
                  * Math.min((double) findSlowedNanos(attempt), exposedNanos / fault.factor()));
      case FLUSH, SURGE, RELEASE, ERROR, CPU_LIMIT, DRAIN, PACKET_LOSS, PACKET_LIMIT -> 0;
    };
  }

  /** Returns the time that a slowdown multiplies: a wait in a queue, or else only a service. */
  @SuppressWarnings("ReferenceEquality") // An equal attempt only computes the same again.
  private long findSlowedNanos(Attempt attempt) {
    if (attempt != slowedAttempt) {
      slowedAttempt = attempt;
      slowedNanos = computeSlowedNanos(attempt);
    }
    return slowedNanos;
  }

  private long computeSlowedNanos(Attempt attempt) {
    long startNanos = Math.max(attempt.sendNanos(), fault.startNanos());
    Interval exposed = new Interval(startNanos, startNanos + Math.max(0, getOverlapNanos(attempt)));
    return layout.mayHaveQueue(fault.nodes(), exposed)
        ? priorLatencyNanos
        : Math.min(priorLatencyNanos, IDLE_SERVICE_TIMES * serviceNanos);
  }

  /**
   * Returns whether {@code attempt} can have met this delay through the booking node at {@code
   * bookingIndex}. Before detection and after it, the delay accounts for no more refusals than that
   * node got requests.
   */
  boolean mayHavePassed(int bookingIndex, Attempt attempt) {
    long fromNanos =
        isDetected(attempt) ? detectionNanos : Math.max(0, fault.startNanos() - timeoutNanos);
    return getRefusalCounts(attempt)[bookingIndex]
        < layout.countRequests(
            layout.getBookingNodes().get(bookingIndex),
            new Interval(fromNanos, attempt.endNanos() + SAMPLE_LAG_NANOS));
  }

  void countDelayedRefusal(int bookingIndex, Attempt attempt) {
    getRefusalCounts(attempt)[bookingIndex]++;
  }

  private long[] getRefusalCounts(Attempt attempt) {
    return isDetected(attempt) ? delayedRefusalCounts : earlyRefusalCounts;
  }

  /** Returns whether {@code attempt} was sent after the chain had to have detected the fault. */
  boolean isDetected(Attempt attempt) {
    return attempt.sendNanos() > detectionNanos;
  }

  /** Returns whether {@code attempt} was sent between 1 s before the fault and its detection. */
  boolean isInExemptInterval(Attempt attempt) {
    return attempt.sendNanos() >= fault.startNanos() - DETECTION_NANOS && !isDetected(attempt);
  }

  /**
   * Returns the time between the fault's start and the send of {@code attempt}, without any in
   * which no attempt had yet met a fault that only traffic reveals.
   */
  Interval getUndetectedInterval(Attempt attempt) {
    long sendNanos = attempt.sendNanos();
    return sendNanos < fault.startNanos()
        ? new Interval(sendNanos, fault.startNanos())
        : new Interval(Math.min(sendNanos, detectionNanos - reactionNanos), sendNanos);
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
      case PAUSE, PARTITION, COMMAND, EXTERNAL ->
          fault.endNanos() - fault.startNanos() > minOutageNanos;
      case DELAY,
          SLOWDOWN,
          SLOW_DISK,
          FLUSH,
          SURGE,
          RELEASE,
          ERROR,
          CPU_LIMIT,
          DRAIN,
          PACKET_LOSS,
          PACKET_LIMIT ->
          false;
    };
  }
}
