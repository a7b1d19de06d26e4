package dev.marisol.checker.exemption;

import static dev.marisol.checker.exemption.ShedExemptions.BOUND_NANOS;

import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.Fault;
import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.samples.NodePresence;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the attempts that no design could have kept from a gateway that neither replies nor refuses
 * connections. Riders share no state, so each request must discover that by an attempt of its own.
 * Takes the attempts of one history, in order.
 */
final class SilentGateways {
  private final List<Integer> gateways;
  private final NodePresence presence;
  private final List<Fault> gatewayFaults;
  private final List<Fault> silencingFaults;
  private final Map<Long, List<Attempt>> silencedAttemptsByRequest = new HashMap<>();

  /** The open requests of which a hedge or a retry has ended. */
  private final Set<Long> repeatedRequests = new HashSet<>();

  /** Whether the controls decide what riders do, and riders have a second attempt. */
  private final boolean couldHedge;

  private final boolean ridersHedge;

  SilentGateways(
      RunDescription run,
      NodePresence presence,
      List<Fault> faults,
      Event.@Nullable ScenarioDescribed scenario) {
    this.presence = presence;
    couldHedge = run.cooperativeRiders() && scenario != null && scenario.riderRetryCount() > 0;
    ridersHedge = scenario != null && scenario.ridersHedge();
    gateways = run.findNodes(RunDescription.Tier.GATEWAY);
    gatewayFaults =
        faults.stream().filter(fault -> !Collections.disjoint(fault.nodes(), gateways)).toList();
    silencingFaults = gatewayFaults.stream().filter(fault -> silencesTargets(fault, run)).toList();
  }

  /** The kernel refuses connections to a dead process, unless its whole host is lost. */
  static boolean silencesTargets(Fault fault, RunDescription run) {
    long timeoutNanos = run.riderTimeoutNanos();
    return switch (fault.type()) {
      case PAUSE, EXTERNAL -> true;
      case KILL, RESTART -> IntStream.range(0, run.hostCount()).anyMatch(fault::targetsHost);
      case DELAY ->
          fault.fromNodes().isEmpty()
              && fault.latencyNanos() >= Math.max(timeoutNanos - BOUND_NANOS, timeoutNanos / 2);
      default -> false;
    };
  }

  /** Records {@code attempt}, and returns whether it unavoidably went to a silent gateway. */
  boolean addAttempt(Attempt attempt) {
    if (silencingFaults.isEmpty()) {
      return false;
    }
    boolean isUnavoidable = false;
    if (silencingFaults.stream()
        .anyMatch(
            fault ->
                fault.overlaps(attempt.sendNanos(), attempt.sendNanos())
                    && fault.nodes().contains(gateways.get(attempt.gateway())))) {
      List<Attempt> silenced =
          silencedAttemptsByRequest.computeIfAbsent(attempt.requestId(), id -> new ArrayList<>());
      // A hedge can end, and so be recorded, before the attempt that preceded it.
      boolean isRepeated =
          silenced.stream()
              .anyMatch(
                  other ->
                      other.gateway() == attempt.gateway()
                          && other.attemptIndex() < attempt.attemptIndex());
      boolean lacksHedge =
          couldHedge
              && attempt.attemptIndex() == 0
              && !repeatedRequests.contains(attempt.requestId())
              && (attempt.last() || !ridersHedge);
      isUnavoidable = !(isRepeated || lacksHedge) || !hadUntriedGateway(attempt);
      silenced.add(attempt);
    }
    if (attempt.last()) {
      silencedAttemptsByRequest.remove(attempt.requestId());
      repeatedRequests.remove(attempt.requestId());
    } else if (attempt.attemptIndex() > 0) {
      repeatedRequests.add(attempt.requestId());
    }
    return isUnavoidable;
  }

  private boolean hadUntriedGateway(Attempt attempt) {
    List<Integer> present = presence.filterPresent(gateways, attempt.sendNanos());
    long stoppedCount =
        gatewayFaults.stream()
            .filter(fault -> fault.type().stopsProcess() || silencingFaults.contains(fault))
            .filter(
                fault ->
                    fault.overlaps(
                        attempt.arrivalNanos() - ShedExemptions.RECONNECT_NANOS,
                        attempt.sendNanos()))
            .flatMap(fault -> fault.nodes().stream())
            .filter(present::contains)
            .distinct()
            .count();
    // One of the earlier attempts, if it had any, went to the silent gateway.
    return Math.max(0, attempt.attemptIndex() - 1) < present.size() - stoppedCount;
  }
}
