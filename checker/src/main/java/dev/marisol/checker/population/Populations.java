package dev.marisol.checker.population;

import dev.marisol.checker.events.Interval;
import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.events.RunDescription.Population;
import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.history.HistoryFormatException;
import dev.marisol.checker.history.JourneyEnd;
import dev.marisol.checker.history.Outcome;
import dev.marisol.checker.history.ReadBack;
import dev.marisol.checker.history.Sender;
import dev.marisol.checker.result.Figure;
import dev.marisol.checker.result.Figures;
import dev.marisol.checker.summary.SummaryMerger;
import dev.marisol.checker.traffic.RequestCounts;
import dev.marisol.checker.verdict.RunEvents;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.List;

/**
 * Divides the records of one history among the run's populations. Memory grows with the journeys
 * that are open at once and with the bookings whose outcome is unknown.
 */
public final class Populations {
  private final List<PopulationTraffic> populations;
  private final OpenJourneys openJourneys = new OpenJourneys();

  /** The population of each booking that may hold a seat of which its rider has not learned. */
  private final Long2IntOpenHashMap populationsByUnknownBooking = new Long2IntOpenHashMap();

  private final long tailStartNanos;
  private final long finalStartNanos;
  private final int[] requestCountsPerStart;

  /** Journeys that start at {@code tailStartNanos} or later are checked, but not counted. */
  public Populations(RunDescription run, long tailStartNanos) {
    this.tailStartNanos = tailStartNanos;
    requestCountsPerStart =
        run.populations().stream().mapToInt(Population::countRequestsPerStart).toArray();
    finalStartNanos = tailStartNanos - RunEvents.PERIOD_NANOS;
    populations = run.populations().stream().map(PopulationTraffic::new).toList();
  }

  /** Returns the traffic of each population; empty if the run has none. */
  public List<PopulationTraffic> getAll() {
    return populations;
  }

  /** Returns the population of {@code sender}, after checking its indexes. */
  public Population resolveSender(Sender sender) throws HistoryFormatException {
    Population population = getPopulation(sender.population());
    int stepCount = Math.max(1, population.steps().size());
    if (sender.step() >= stepCount) {
      throw new HistoryFormatException(
          "step must be below " + stepCount + ", got " + sender.step());
    }
    return population;
  }

  private Population getPopulation(int index) throws HistoryFormatException {
    if (index >= populations.size()) {
      throw new HistoryFormatException(
          "population must be below " + populations.size() + ", got " + index);
    }
    return populations.get(index).getPopulation();
  }

  /** Loads the journeys of the first {@code count} of {@code journeyIds} into the CPU cache. */
  public void prefetchJourneys(long[] journeyIds, int count) {
    openJourneys.prefetchJourneys(journeyIds, count);
  }

  public void startJourney(long journeyId, int population, long startNanos, int skippedCount)
      throws HistoryFormatException {
    Population owner = getPopulation(population);
    if (!owner.hasJourney() || skippedCount >= requestCountsPerStart[population]) {
      throw new HistoryFormatException(
          "population %d has no journey with over %d requests".formatted(population, skippedCount));
    }
    if (openJourneys.put(
            journeyId, new OpenJourney(population, startNanos, skippedCount, owner.steps()))
        != null) {
      throw new HistoryFormatException("journey " + journeyId + " started twice");
    }
  }

  /**
   * Returns whether the request of {@code sender} is sent under any controls, and is independent of
   * all earlier ones: the first request of a rider who started in the measured period.
   */
  public boolean isOpenLoop(Sender sender) {
    if (sender.dependent()) {
      return false;
    }
    OpenJourney journey = openJourneys.get(sender.journeyId());
    return journey == null || !journey.isResumed;
  }

  /** Adds an attempt, which is {@code superseded} if another has answered its request. */
  public void addAttempt(Sender sender, Attempt attempt, boolean booking, boolean superseded)
      throws HistoryFormatException {
    populations.get(sender.population()).getTraffic().addAttempt(attempt);
    if (superseded) {
      return;
    }
    Outcome outcome = attempt.outcome();
    // The length of the tail differs between runs, so its seats would spoil their comparison.
    boolean isMeasuredBooking = booking && attempt.arrivalNanos() < tailStartNanos;
    if (isMeasuredBooking && outcome.isAnswer()) {
      populationsByUnknownBooking.remove(attempt.requestId());
      populations.get(sender.population()).addBookingAnswer(outcome);
    } else if (isMeasuredBooking && !outcome.isDefiniteRefusal()) {
      populationsByUnknownBooking.put(attempt.requestId(), sender.population());
    }
    // The journey may have ended while this attempt was open.
    OpenJourney journey = openJourneys.get(sender.journeyId());
    if (journey != null && journey.population != sender.population()) {
      throw new HistoryFormatException("journey " + sender.journeyId() + " has two populations");
    } else if (journey != null) {
      int requestIndex = journey.answerCount;
      journey.addAttempt(sender, attempt, getPopulation(journey.population).steps());
      if (attempt.endNanos() >= finalStartNanos && journey.answerCount > requestIndex) {
        populations.get(journey.population).getJourneys().censored.addAnswer(requestIndex);
      }
    }
  }

  /** Counts the request that {@code deciding} decided. */
  public void addRequest(Sender sender, Attempt deciding, boolean booking, boolean answered) {
    populations.get(sender.population()).addRequest(sender, deciding, booking, answered);
  }

  public void endJourney(long journeyId, long endNanos, JourneyEnd reason)
      throws HistoryFormatException {
    OpenJourney journey = openJourneys.remove(journeyId);
    if (journey == null || endNanos < journey.startNanos) {
      throw new HistoryFormatException("journey " + journeyId + " ended before it started");
    }
    PopulationTraffic owner = populations.get(journey.population);
    OpenJourney.Result result =
        journey.deriveResult(journeyId, reason, owner.getPopulation().steps().size());
    if (reason == JourneyEnd.GAVE_UP && endNanos >= finalStartNanos) {
      owner.getJourneys().censored.addLostJourney();
    }
    if (journey.startNanos >= tailStartNanos) {
      return;
    }
    if (result == OpenJourney.Result.IN_PROGRESS && endNanos >= tailStartNanos) {
      // The tail has lasted as long as a journey with timely answers can take.
      result = OpenJourney.Result.LOST;
    }
    owner.addJourney(journey, result, endNanos);
  }

  public void addReadBack(ReadBack readBack) {
    if (readBack.exists() && populationsByUnknownBooking.containsKey(readBack.requestId())) {
      populations
          .get(populationsByUnknownBooking.remove(readBack.requestId()))
          .addUnacknowledgedSeat();
    }
  }

  /** Returns how many journeys have started and not ended. */
  public int countOpenJourneys() {
    return openJourneys.size();
  }

  /** Adds the figures of {@code interval} that only a run with populations has. */
  public void addFigures(Figures figures, Interval interval) {
    List<PopulationTraffic> withJourneys =
        populations.stream()
            .filter(each -> each.getPopulation().hasJourney() && !each.getPopulation().unwelcome())
            .toList();
    figures.put(
        Figure.JOURNEY_GOODPUT,
        measureGoodput(
            withJourneys.stream().map(each -> each.getJourneys().getStarts()).toList(), interval));
    withJourneys.stream()
        .mapToDouble(each -> each.getJourneys().getCompletions().getRate(interval))
        .reduce(Double::sum)
        .ifPresent(rate -> figures.put(Figure.COMPLETED_JOURNEY_RATE, rate));
    figures.put(
        Figure.UNWELCOME_GOODPUT,
        measureGoodput(
            populations.stream()
                .filter(each -> each.getPopulation().unwelcome())
                .map(each -> each.getTraffic().getRequests())
                .toList(),
            interval));
  }

  private static double measureGoodput(List<RequestCounts> counts, Interval interval) {
    return (double) counts.stream().mapToLong(each -> each.answered().sumInterval(interval)).sum()
        / (double) counts.stream().mapToLong(each -> each.requests().sumInterval(interval)).sum();
  }

  public void mergeSummary(SummaryMerger merger) {
    populations.forEach(population -> population.mergeSummary(merger));
  }
}
