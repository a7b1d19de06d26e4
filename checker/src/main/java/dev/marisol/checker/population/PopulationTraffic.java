package dev.marisol.checker.population;

import dev.marisol.checker.events.Interval;
import dev.marisol.checker.events.RunDescription.Population;
import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.history.Outcome;
import dev.marisol.checker.history.Sender;
import dev.marisol.checker.result.PopulationResult;
import dev.marisol.checker.result.Verdict;
import dev.marisol.checker.summary.SummaryMerger;
import dev.marisol.checker.traffic.BinnedCounter;
import dev.marisol.checker.traffic.RequestCounts;
import dev.marisol.checker.traffic.Traffic;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What one population sent and received over time. */
public final class PopulationTraffic {
  private final Population population;
  private final Traffic traffic = new Traffic();
  private final List<RequestCounts> steps;
  private final JourneyCounts journeys;

  /**
   * The answers that advanced a journey or ended a single request, late ones included. The requests
   * that a sold-out journey no longer needs count as well.
   */
  private final BinnedCounter progress = new BinnedCounter();

  /** The requests of a population without a journey, other than refreshes and polls. */
  private final BinnedCounter singleStarts = new BinnedCounter();

  private long acknowledgedSeatCount;
  private long unacknowledgedSeatCount;

  PopulationTraffic(Population population) {
    this.population = population;
    steps = Stream.generate(RequestCounts::new).limit(population.steps().size()).toList();
    journeys = new JourneyCounts(population.steps().size(), population.countRequestsPerStart());
  }

  void addRequest(Sender sender, Attempt deciding, boolean booking, boolean answered) {
    traffic.addRequest(deciding, booking, answered);
    if (population.hasJourney()) {
      steps.get(sender.step()).addRequest(deciding.arrivalNanos(), answered);
    } else if (!sender.dependent()) {
      singleStarts.increment(deciding.arrivalNanos());
    }
    if (deciding.outcome().isAnswer() && !sender.auxiliary()) {
      progress.increment(deciding.arrivalNanos());
    }
  }

  /** Counts the first answer to a booking of the measured period. */
  void addBookingAnswer(Outcome outcome) {
    acknowledgedSeatCount += outcome == Outcome.BOOKED ? 1 : 0;
  }

  void addJourney(OpenJourney journey, OpenJourney.Result result, long endNanos) {
    journeys.addJourney(journey, result, endNanos);
    if (result == OpenJourney.Result.SOLD_OUT) {
      progress.add(endNanos, population.countRequestsPerStart() - journey.answerCount);
    }
  }

  void addUnacknowledgedSeat() {
    unacknowledgedSeatCount++;
  }

  void mergeSummary(SummaryMerger merger) {
    traffic.mergeSummary(merger);
    steps.forEach(step -> step.mergeSummary(merger));
    journeys.mergeSummary(merger);
    progress.mergeSummary(merger);
    singleStarts.mergeSummary(merger);
    acknowledgedSeatCount = merger.addCount(acknowledgedSeatCount);
    unacknowledgedSeatCount = merger.addCount(unacknowledgedSeatCount);
  }

  public Population getPopulation() {
    return population;
  }

  public Traffic getTraffic() {
    return traffic;
  }

  /** Returns the requests of each step; empty without a journey. */
  public List<RequestCounts> getSteps() {
    return steps;
  }

  public JourneyCounts getJourneys() {
    return journeys;
  }

  /**
   * Returns the requests that the starts in {@code interval} would cause in a healthy run. Unlike
   * the requests that were sent, this neither falls when journeys are lost nor rises when riders
   * refresh or poll a waiting room.
   */
  public double countOffered(Interval interval) {
    BinnedCounter starts = population.hasJourney() ? journeys.getStarts().requests() : singleStarts;
    return (double) starts.sumInterval(interval) * population.countRequestsPerStart();
  }

  /** Returns how many of the offered requests were served in {@code interval}, even late. */
  public long countServed(Interval interval) {
    return progress.sumInterval(interval);
  }

  /** Returns the figures of the measured period; a user's service has no seats. */
  public PopulationResult createResult(Verdict verdict, double recoverySeconds, boolean hasSeats) {
    return new PopulationResult(
        population.name(),
        population.unwelcome(),
        verdict,
        recoverySeconds,
        traffic.getRequests().requests().sumAll(),
        traffic.getRequests().countAllLost(),
        traffic.getBookings().countAllLost(),
        journeys.countAll(),
        journeys.countLost(),
        journeys.countFinished(),
        journeys.getSoldOutCount(),
        journeys.getInProgressCount(),
        journeys.measureFinishTimes(),
        journeys.countWaited(),
        journeys.getLostWaitingCount(),
        journeys.measureWaitTimes(),
        hasSeats ? acknowledgedSeatCount + unacknowledgedSeatCount : null,
        hasSeats ? unacknowledgedSeatCount : null,
        IntStream.range(0, steps.size()).mapToObj(this::createStepResult).toList());
  }

  private PopulationResult.Step createStepResult(int index) {
    return new PopulationResult.Step(
        population.steps().get(index).name(),
        journeys.countReaching(index),
        journeys.countLostAt(index),
        steps.get(index).requests().sumAll(),
        steps.get(index).countAllLost());
  }
}
