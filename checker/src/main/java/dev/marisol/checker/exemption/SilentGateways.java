package dev.marisol.checker.exemption;

import static dev.marisol.checker.exemption.ShedExemptions.BOUND_NANOS;

import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.Fault;
import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.samples.NodePresence;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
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
  private final boolean hasSilencingFault;

  /** By gateway, the faults that silence it, and those that silence or stop it. */
  private final List<List<Fault>> silencingFaults;

  private final List<List<Fault>> stoppingFaults;
  private final Long2ObjectOpenHashMap<List<Attempt>> silencedAttemptsByRequest =
      new Long2ObjectOpenHashMap<>();

  /** The open requests of which a hedge or a retry has ended. */
  private final LongOpenHashSet repeatedRequests = new LongOpenHashSet();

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
    silencingFaults = groupByGateway(faults, fault -> silencesTargets(fault, run));
    stoppingFaults =
        groupByGateway(faults, fault -> fault.type().stopsProcess() || silencesTargets(fault, run));
    hasSilencingFault = silencingFaults.stream().anyMatch(own -> !own.isEmpty());
  }

  private List<List<Fault>> groupByGateway(List<Fault> faults, Predicate<Fault> condition) {
    List<Fault> selected = faults.stream().filter(condition).toList();
    return gateways.stream()
        .map(gateway -> selected.stream().filter(fault -> fault.nodes().contains(gateway)).toList())
        .toList();
  }

  private static boolean anyOverlaps(List<Fault> faults, long fromNanos, long toNanos) {
    for (int index = 0; index < faults.size(); index++) {
      if (faults.get(index).overlaps(fromNanos, toNanos)) {
        return true;
      }
    }
    return false;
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
    if (!hasSilencingFault) {
      return false;
    }
    boolean isUnavoidable = false;
    if (anyOverlaps(
        silencingFaults.get(attempt.gateway()), attempt.sendNanos(), attempt.sendNanos())) {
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
    // One of the earlier attempts, if it had any, went to the silent gateway.
    int triedCount = Math.max(0, attempt.attemptIndex() - 1);
    long sendNanos = attempt.sendNanos();
    int runningCount = 0;
    for (int index = 0; index < gateways.size() && runningCount <= triedCount; index++) {
      if (presence.isPresent(gateways.get(index), sendNanos, sendNanos)
          && !anyOverlaps(
              stoppingFaults.get(index),
              attempt.arrivalNanos() - ShedExemptions.RECONNECT_NANOS,
              sendNanos)) {
        runningCount++;
      }
    }
    return runningCount > triedCount;
  }
}
