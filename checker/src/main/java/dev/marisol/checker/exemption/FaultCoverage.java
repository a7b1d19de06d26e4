package dev.marisol.checker.exemption;

import dev.marisol.checker.events.Fault;
import dev.marisol.checker.events.FaultType;
import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.history.Nanos;
import dev.marisol.checker.samples.ClusterSamples;
import dev.marisol.checker.summary.SummaryMerger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the faults that no attempt met. Takes the attempts of one history, in order. */
public final class FaultCoverage {
  /** A fault that ends at once, or that traffic avoids, still hit a node that was in use. */
  private static final long MARGIN_NANOS = Nanos.SECOND;

  private record Candidate(Fault fault, FaultScope scope) {}

  private final ChainLayout layout;
  private final long timeoutNanos;
  private final List<Fault> faults;
  private final Set<Fault> touchedFaults = new HashSet<>();
  private final Deque<Fault> futureFaults;
  private final List<Candidate> candidates = new ArrayList<>();

  /** Tracks {@code faults}, which are ordered by their start. */
  public FaultCoverage(RunDescription run, List<Fault> faults, ClusterSamples samples) {
    layout = new ChainLayout(samples);
    timeoutNanos = run.riderTimeoutNanos();
    this.faults = faults;
    futureFaults = new ArrayDeque<>(faults);
  }

  public void addAttempt(Attempt attempt, boolean booking) {
    while (!futureFaults.isEmpty()
        && futureFaults.getFirst().startNanos() - MARGIN_NANOS <= attempt.endNanos()) {
      Fault fault = futureFaults.removeFirst();
      candidates.add(new Candidate(fault, new FaultScope(fault, layout)));
    }
    for (int index = candidates.size() - 1; index >= 0; index--) {
      Candidate candidate = candidates.get(index);
      long endNanos = candidate.fault().endNanos() + MARGIN_NANOS;
      if (attempt.sendNanos() <= endNanos && meetsFault(attempt, booking, candidate)) {
        touchedFaults.add(candidates.remove(index).fault());
      } else if (attempt.endNanos() > endNanos + timeoutNanos) {
        candidates.remove(index);
      }
    }
  }

  /** Unlike the path of an exemption, this includes each follower and the change feed. */
  private boolean meetsFault(Attempt attempt, boolean booking, Candidate candidate) {
    FaultScope scope = candidate.scope();
    List<Integer> bookingNodes = layout.getBookingNodes();
    List<Integer> caches = layout.getCacheNodes(attempt, booking);
    List<Integer> replicas = layout.getReplicas(attempt);
    if (candidate.fault().type() == FaultType.SLOW_DISK && !booking) {
      return false;
    }
    if (candidate.fault().type() == FaultType.ERROR
        || candidate.fault().type() == FaultType.SLOWDOWN) {
      // These act on the requests that a node serves, and a follower serves none.
      return Stream.of(
              List.of(layout.getGateway(attempt)),
              bookingNodes,
              caches,
              layout.findLeaders(attempt))
          .flatMap(List::stream)
          .anyMatch(scope::isTarget);
    }
    return candidate.fault().nodes().isEmpty()
        || affectsLink(scope, List.of(layout.getGateway(attempt)), bookingNodes)
        || affectsLink(scope, bookingNodes, caches)
        || affectsLink(scope, bookingNodes, replicas)
        || affectsLink(scope, caches, replicas)
        || affectsLink(scope, replicas, replicas);
  }

  private static boolean affectsLink(
      FaultScope scope, List<Integer> callers, List<Integer> callees) {
    for (int caller : callers) {
      for (int callee : callees) {
        if (scope.affectsMessage(caller, callee) || scope.affectsMessage(callee, caller)) {
          return true;
        }
      }
    }
    return false;
  }

  public void mergeSummary(SummaryMerger merger) {
    long[] ownIndexes =
        IntStream.range(0, faults.size())
            .filter(index -> touchedFaults.contains(faults.get(index)))
            .asLongStream()
            .toArray();
    for (long index : merger.exchangeRows(ownIndexes, faults.size() - 1)) {
      touchedFaults.add(faults.get((int) index));
    }
  }

  /** Returns one sentence for each fault that touched no traffic. */
  public List<String> createWarnings() {
    return faults.stream()
        .filter(fault -> !touchedFaults.contains(fault))
        .map(
            fault ->
                "The fault '%s' at %s touched no traffic."
                    .formatted(fault.getLabel(), Nanos.formatTime(fault.startNanos())))
        .toList();
  }
}
