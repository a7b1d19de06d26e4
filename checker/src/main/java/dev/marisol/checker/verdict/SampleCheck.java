package dev.marisol.checker.verdict;

import static dev.marisol.checker.verdict.RecoveryCheck.MIN_KIND_REQUEST_COUNT;

import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.FaultType;
import dev.marisol.checker.events.RunDescription.Population;
import dev.marisol.checker.population.PopulationTraffic;
import dev.marisol.checker.traffic.BinnedCounter;
import dev.marisol.checker.traffic.KindTraffic;
import dev.marisol.checker.traffic.RequestCounts;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Finds the kinds, steps and populations that have too few requests after the trigger to show a
 * recovery. None of them is ever recovered.
 *
 * <p>The run itself needs a sample of all that {@link Event.WorkloadDescribed} lists. A log before
 * version 6 has no such event, so there the recorded requests must show what welcome riders send.
 */
final class SampleCheck {
  private final RunEvents events;
  private final RecoveryTime recoveryTime;
  private final Optional<Event.WorkloadDescribed> workload;

  SampleCheck(RunEvents events, RecoveryTime recoveryTime) {
    this.events = events;
    this.recoveryTime = recoveryTime;
    workload = events.findEvents(Event.WorkloadDescribed.class).stream().findFirst();
  }

  /** Returns whether the run's verdict needs a sample of {@code kind}. */
  boolean isRequired(KindTraffic kind) {
    boolean hasRequests = kind.traffic().getRequests().requests().sumAll() > 0;
    // With journeys, an earlier log may have a login, which is sent only when a token expires.
    return workload
        .map(described -> described.kinds().contains(kind.kind().name()))
        .orElse(!events.run().hasJourneys() && (hasRequests || !events.run().hasUnwelcomeRiders()));
  }

  /** Returns whether the run's verdict needs a sample of the welcome {@code population}. */
  boolean isRequired(PopulationTraffic population) {
    return workload
        .map(described -> described.populations().contains(population.getPopulation().name()))
        .orElse(population.getTraffic().getRequests().requests().sumAll() > 0);
  }

  Optional<String> findProblem(KindTraffic kind) {
    return findProblem("requests '" + kind.kind().name() + "'", kind.traffic().getRequests());
  }

  /** Journeys that all end early, such as at a sold-out train, show nothing of their last steps. */
  Optional<String> findProblem(PopulationTraffic traffic) {
    Population population = traffic.getPopulation();
    String name = "'" + population.name() + "'";
    // Journeys that finish in the tail of the load count too.
    long completedCount =
        traffic
            .getJourneys()
            .getCompletions()
            .sumBins(BinnedCounter.toBin(events.getTrigger().endNanos()), Integer.MAX_VALUE);
    if (population.hasJourney() && completedCount < MIN_KIND_REQUEST_COUNT) {
      return Optional.of(
          "only %d journeys of %s finished after the trigger; raise their share or the duration"
              .formatted(completedCount, name));
    }
    return findProblem("the requests of " + name, traffic.getTraffic().getRequests())
        .or(
            () ->
                IntStream.range(0, population.steps().size())
                    .mapToObj(
                        index ->
                            findProblem(
                                "the requests of step %d ('%s') of %s"
                                    .formatted(
                                        index + 1, population.steps().get(index).name(), name),
                                traffic.getSteps().get(index)))
                    .flatMap(Optional::stream)
                    .findFirst()
                    .map(
                        problem ->
                            traffic.getJourneys().getSoldOutCount() > 0
                                ? problem + ", or the stock, since journeys ended as sold out"
                                : problem));
  }

  /** A workload may have no bookings or no reads, other than those of a release. */
  Optional<String> findChainProblem(String name, RequestCounts counts) {
    boolean isRequired =
        workload
            .map(described -> described.kinds().contains(name))
            .orElseGet(
                () ->
                    !events.run().hasJourneys()
                        && counts.requests().sumAll() > countReleasedRequests(counts));
    return isRequired ? findProblem(name, counts) : Optional.empty();
  }

  private long countReleasedRequests(RequestCounts counts) {
    LongSummaryStatistics releaseTimes =
        events.faults().stream()
            .filter(fault -> fault.type() == FaultType.RELEASE)
            .flatMapToLong(fault -> LongStream.of(fault.startNanos(), fault.endNanos()))
            .summaryStatistics();
    return releaseTimes.getCount() == 0
        ? 0
        : counts
            .requests()
            .sumBins(
                BinnedCounter.toBin(releaseTimes.getMin()) - 1,
                BinnedCounter.toBin(releaseTimes.getMax()) + 2);
  }

  private Optional<String> findProblem(String name, RequestCounts counts) {
    return recoveryTime
        .findMissingEvidence(counts, MIN_KIND_REQUEST_COUNT)
        .map(
            sample ->
                "%s are too rare to judge (%s); raise their share or the duration"
                    .formatted(name, sample));
  }
}
