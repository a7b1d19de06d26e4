package dev.marisol.checker.population;

import dev.marisol.checker.history.Nanos;
import dev.marisol.checker.population.OpenJourney.Result;
import dev.marisol.checker.result.PopulationResult.Durations;
import dev.marisol.checker.summary.SummaryMerger;
import dev.marisol.checker.traffic.BinnedCounter;
import dev.marisol.checker.traffic.RequestCounts;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** The ended journeys of one population. */
public final class JourneyCounts {
  private static final int SIGNIFICANT_DIGITS = 2;

  /**
   * The journeys that started in the measured period by their start, and those of them that were
   * not lost.
   */
  private final RequestCounts starts = new RequestCounts();

  /** The finished and the sold-out journeys by their end. */
  private final BinnedCounter completions = new BinnedCounter();

  private final Histogram finishNanos = new Histogram(SIGNIFICANT_DIGITS);
  private final Histogram waitNanos = new Histogram(SIGNIFICANT_DIGITS);
  private final long[] countsByFirstStep;
  private final long[] countsByLatestStep;
  private final long[] lostCountsByStep;
  private final long[] censoredCountsByStep;
  private long soldOutCount;
  private long inProgressCount;
  private long lostWaitingCount;

  final CensoredJourneys censored;

  /** {@link #starts} with the estimate for {@link #censored}. Null until it is first needed. */
  private @Nullable RequestCounts estimatedStarts;

  JourneyCounts(int stepCount, int requestCount) {
    censored = new CensoredJourneys(requestCount);
    countsByFirstStep = new long[stepCount];
    countsByLatestStep = new long[stepCount];
    lostCountsByStep = new long[stepCount];
    censoredCountsByStep = new long[stepCount];
  }

  void addJourney(OpenJourney journey, Result result, long endNanos) {
    if (!journey.isResumed) {
      starts.addRequest(journey.startNanos, result != Result.LOST && result != Result.CENSORED);
      if (result == Result.CENSORED) {
        censored.addCensoredJourney(journey.startNanos);
      }
    }
    countsByFirstStep[journey.firstStep]++;
    countsByLatestStep[journey.latestStep]++;
    if (journey.hasWaited) {
      waitNanos.recordValue(journey.measureWaitNanos(endNanos));
    }
    switch (result) {
      case FINISHED -> {
        completions.increment(endNanos);
        if (!journey.isResumed) {
          finishNanos.recordValue(endNanos - journey.startNanos);
        }
      }
      case SOLD_OUT -> {
        completions.increment(endNanos);
        soldOutCount++;
      }
      case LOST -> {
        lostCountsByStep[journey.latestStep]++;
        lostWaitingCount += journey.isWaiting() ? 1 : 0;
      }
      case IN_PROGRESS -> inProgressCount++;
      case CENSORED -> censoredCountsByStep[journey.latestStep]++;
    }
  }

  void mergeSummary(SummaryMerger merger) {
    starts.mergeSummary(merger);
    censored.mergeSummary(merger);
    completions.mergeSummary(merger);
    merger.addHistogram(finishNanos);
    merger.addHistogram(waitNanos);
    merger.addCounts(countsByFirstStep);
    merger.addCounts(countsByLatestStep);
    merger.addCounts(lostCountsByStep);
    merger.addCounts(censoredCountsByStep);
    soldOutCount = merger.addCount(soldOutCount);
    inProgressCount = merger.addCount(inProgressCount);
    lostWaitingCount = merger.addCount(lostWaitingCount);
  }

  /**
   * Returns the journeys by their start, with those that were not lost as the answered ones. Every
   * summary must have been added.
   */
  public RequestCounts getStarts() {
    if (estimatedStarts == null) {
      estimatedStarts =
          new RequestCounts(
              starts.requests(), starts.answered().plus(censored.estimateSuccesses()));
    }
    return estimatedStarts;
  }

  /** Returns the finished and the sold-out journeys by their end. */
  public BinnedCounter getCompletions() {
    return completions;
  }

  /** Returns how many journeys were at the step {@code stepIndex} in the measured period. */
  long countReaching(int stepIndex) {
    return Arrays.stream(countsByLatestStep).skip(stepIndex).sum()
        - Arrays.stream(countsByFirstStep).skip(stepIndex + 1L).sum();
  }

  long countAll() {
    return Arrays.stream(countsByFirstStep).sum();
  }

  long countLostAt(int stepIndex) {
    return lostCountsByStep[stepIndex] + (losesCensored() ? censoredCountsByStep[stepIndex] : 0);
  }

  long countLost() {
    return IntStream.range(0, lostCountsByStep.length).mapToLong(this::countLostAt).sum();
  }

  /** Censored journeys are in progress, unless the estimate leaves none of them a chance. */
  private boolean losesCensored() {
    return censored.estimateSuccessShare() == 0;
  }

  long countFinished() {
    return completions.sumAll() - soldOutCount;
  }

  public long getSoldOutCount() {
    return soldOutCount;
  }

  long getInProgressCount() {
    return inProgressCount + (losesCensored() ? 0 : Arrays.stream(censoredCountsByStep).sum());
  }

  long countWaited() {
    return waitNanos.getTotalCount();
  }

  long getLostWaitingCount() {
    return lostWaitingCount;
  }

  Durations measureFinishTimes() {
    return measureDurations(finishNanos);
  }

  Durations measureWaitTimes() {
    return measureDurations(waitNanos);
  }

  private static Durations measureDurations(Histogram nanos) {
    return new Durations(
        getPercentileSeconds(nanos, 50),
        getPercentileSeconds(nanos, 99),
        getPercentileSeconds(nanos, 100));
  }

  private static double getPercentileSeconds(Histogram nanos, double percentile) {
    return nanos.getTotalCount() == 0
        ? Double.NaN
        : Nanos.toSeconds((double) nanos.getValueAtPercentile(percentile));
  }
}
