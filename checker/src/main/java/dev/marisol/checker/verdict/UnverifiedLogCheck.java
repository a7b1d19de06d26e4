package dev.marisol.checker.verdict;

import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.Interval;
import dev.marisol.checker.history.Nanos;
import dev.marisol.checker.samples.SampledMetric;
import dev.marisol.checker.samples.Series;
import dev.marisol.checker.traffic.BinnedCounter;
import dev.marisol.checker.traffic.Traffic;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;

/** Finds the contradictions by which damage shows in event logs without checksums or a run id. */
public final class UnverifiedLogCheck {
  private UnverifiedLogCheck() {}

  /** Returns one clause for each contradiction. */
  public static List<String> findProblems(RunEvents events, Traffic traffic) {
    List<String> problems = new ArrayList<>();
    findFaultConflict(events).ifPresent(problems::add);
    events.hosts().forEach(host -> findUnmatchedEnd(host).ifPresent(problems::add));
    findFallingCounter(events).ifPresent(problems::add);
    findLateArrivals(events, traffic).ifPresent(problems::add);
    return problems.stream()
        .map(problem -> "an event log is damaged or of another run: " + problem)
        .toList();
  }

  private static Optional<String> findFaultConflict(RunEvents events) {
    Map<Integer, Event.FaultStarted> firstByIndex = new HashMap<>();
    for (Event.FaultStarted share : events.findEvents(Event.FaultStarted.class)) {
      Event.FaultStarted first = firstByIndex.computeIfAbsent(share.faultIndex(), index -> share);
      if (first.type() != share.type()
          || first.factor() != share.factor()
          || first.latencyNanos() != share.latencyNanos()) {
        return Optional.of("hosts disagree on fault " + share.faultIndex());
      }
    }
    long scheduleCount =
        events.findEvents(Event.ChainDescribed.class).stream()
            .map(chain -> chain.model().faults())
            .distinct()
            .count();
    return scheduleCount > 1 ? Optional.of("hosts disagree on the faults") : Optional.empty();
  }

  private static Optional<String> findUnmatchedEnd(RunEvents.Host host) {
    List<Event.FaultStarted> starts = host.findEvents(Event.FaultStarted.class);
    return host.findEvents(Event.FaultEnded.class).stream()
        .filter(
            end ->
                starts.stream()
                    .noneMatch(
                        start ->
                            start.faultIndex() == end.faultIndex()
                                && start.timeNanos() <= end.timeNanos()))
        .findFirst()
        .map(
            end ->
                "fault %d ends on host %d before it starts"
                    .formatted(end.faultIndex(), host.index()));
  }

  /** Of all counters, only this one can decide a promise. */
  private static Optional<String> findFallingCounter(RunEvents events) {
    for (int node = 0; node < events.run().nodes().size(); node++) {
      Series queries = events.samples().getSeries(node, SampledMetric.STORE_ARRIVALS);
      if (LongStream.rangeClosed(0, events.endNanos() / BinnedCounter.BIN_NANOS)
          .mapToObj(
              bin ->
                  Interval.createEndingAt(
                      (bin + 1) * BinnedCounter.BIN_NANOS, BinnedCounter.BIN_NANOS))
          .anyMatch(interval -> queries.getIncrease(interval) < 0)) {
        return Optional.of(
            "the query count of " + events.run().nodes().get(node).name() + " falls");
      }
    }
    return Optional.empty();
  }

  private static Optional<String> findLateArrivals(RunEvents events, Traffic traffic) {
    long endNanos =
        events.findEvents(Event.RunEnded.class).stream()
            .mapToLong(Event::timeNanos)
            .reduce(0, Math::max);
    BinnedCounter requests = traffic.getRequests().requests();
    return events.logProblems().isEmpty()
            && requests.sumAll() > requests.sumInterval(new Interval(0, endNanos + Nanos.SECOND))
        ? Optional.of("requests arrived after the run's end at " + Nanos.formatTime(endNanos))
        : Optional.empty();
  }
}
