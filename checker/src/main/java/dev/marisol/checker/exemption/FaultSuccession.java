package dev.marisol.checker.exemption;

import static dev.marisol.checker.exemption.ShedExemptions.BOUND_NANOS;

import dev.marisol.checker.events.FaultType;
import dev.marisol.checker.history.Attempt;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Decides whether {@code effect} only continues, for one attempt, what the chain had to have
 * detected from earlier faults of any type. It then gets no time for detection of its own.
 */
record FaultSuccession(FaultEffect effect, Attempt attempt, boolean booking) {
  /** A detected fault must have been this large, relative to {@code effect}. */
  private static final double MIN_DETECTED_SHARE = 0.9;

  /** The faults between that one and {@code effect} must have been this large. */
  private static final double MIN_INTERMEDIATE_SHARE = 0.5;

  boolean continuesDetectedFault() {
    return !effect.predecessors.isEmpty()
        && effect.scope.listAffectedLinks(attempt, booking).stream().allMatch(this::wasDetectedOn);
  }

  private boolean wasDetectedOn(FaultScope.Link link) {
    Set<FaultEffect> visited = new HashSet<>();
    Deque<FaultEffect> pending = new ArrayDeque<>(List.of(effect));
    while (!pending.isEmpty()) {
      FaultEffect later = pending.removeFirst();
      for (FaultEffect earlier : later.predecessors) {
        double share = getSeverityShare(earlier);
        if (share >= MIN_INTERMEDIATE_SHARE
            && earlier.scope.affectsLink(link)
            && !isNearGap(earlier, later)
            && visited.add(earlier)) {
          if (share >= MIN_DETECTED_SHARE && earlier.isDetected(attempt)) {
            return true;
          }
          pending.addLast(earlier);
        }
      }
    }
    return false;
  }

  /**
   * A chain may use a link that has healed, and then has as long as the gap to notice a relapse.
   */
  private boolean isNearGap(FaultEffect earlier, FaultEffect later) {
    long gapNanos = earlier.getGapNanos(later.fault);
    return gapNanos > BOUND_NANOS
        && Math.abs(attempt.sendNanos() - later.fault.startNanos()) <= gapNanos;
  }

  private double getSeverityShare(FaultEffect earlier) {
    FaultType type = earlier.fault.type();
    if (type == FaultType.SLOW_DISK && !booking && effect.fault.type() != type) {
      return 0;
    }
    boolean addsUp = earlier.getGapNanos(effect.fault) < -BOUND_NANOS;
    return earlier.getSeverityNanos(0)
        / effect.getSeverityNanos(addsUp ? earlier.getSeverityNanos(0) : 0);
  }
}
