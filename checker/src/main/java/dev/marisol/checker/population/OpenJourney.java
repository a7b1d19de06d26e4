package dev.marisol.checker.population;

import dev.marisol.checker.events.RunDescription.Step;
import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.history.HistoryFormatException;
import dev.marisol.checker.history.JourneyEnd;
import dev.marisol.checker.history.Outcome;
import dev.marisol.checker.history.Sender;
import java.util.List;

/** Follows one journey through its attempts, and derives its result from them. */
final class OpenJourney {
  /** How a journey counts. */
  enum Result {
    FINISHED,
    /** The rider got every answer that it needed, and no seat was left. */
    SOLD_OUT,
    LOST,
    /** The load ended while the rider was between two steps, with its latest request answered. */
    IN_PROGRESS,
    /**
     * In progress when the load ended early, with an estimated result; see {@link
     * CensoredJourneys}.
     */
    CENSORED
  }

  private static final long NOT_WAITING = -1;

  final int population;
  final long startNanos;

  /** Whether the journey was in progress at time zero, so that its real start is unknown. */
  final boolean isResumed;

  /** The step of its first recorded request. */
  final int firstStep;

  /** The step of the latest request. */
  int latestStep;

  /** The answers that advanced the journey, over all steps. */
  int answerCount;

  boolean hasWaited;

  private boolean hasRequest;
  private int completedStepCount;
  private int stepAnswerCount;
  private boolean isLatestRequestAnswered;
  private boolean isSeatRefused;
  private long waitedNanos;
  private long waitStartNanos = NOT_WAITING;

  /** Creates a journey that has had {@code skippedCount} requests answered before time zero. */
  OpenJourney(int population, long startNanos, int skippedCount, List<Step> steps) {
    this.population = population;
    this.startNanos = startNanos;
    isResumed = skippedCount > 0;
    answerCount = skippedCount;
    stepAnswerCount = skippedCount;
    while (stepAnswerCount >= steps.get(completedStepCount).repeatCount()) {
      stepAnswerCount -= steps.get(completedStepCount++).repeatCount();
    }
    firstStep = completedStepCount;
    latestStep = completedStepCount;
  }

  /** Adds an attempt of a request that no earlier attempt has answered. */
  void addAttempt(Sender sender, Attempt attempt, List<Step> steps) throws HistoryFormatException {
    if (sender.step() > completedStepCount) {
      throw new HistoryFormatException(
          "journey %d sent step %d before step %d was answered"
              .formatted(sender.journeyId(), sender.step(), completedStepCount));
    }
    hasRequest = true;
    latestStep = Math.max(latestStep, sender.step());
    isLatestRequestAnswered = attempt.outcome().isAnswer();
    if (sender.waitlisted() && !isWaiting()) {
      hasWaited = true;
      waitStartNanos = attempt.endNanos();
    }
    if (!isLatestRequestAnswered) {
      return;
    }
    waitedNanos = measureWaitNanos(attempt.sendNanos());
    waitStartNanos = NOT_WAITING;
    if (attempt.outcome() != Outcome.AVAILABILITY) {
      isSeatRefused = attempt.outcome() != Outcome.BOOKED;
    }
    if (!sender.auxiliary() && sender.step() == completedStepCount) {
      answerCount++;
      if (++stepAnswerCount == steps.get(completedStepCount).repeatCount()) {
        completedStepCount++;
        stepAnswerCount = 0;
      }
    }
  }

  /** Returns whether the rider has got a ticket, and no answer since. */
  boolean isWaiting() {
    return waitStartNanos != NOT_WAITING;
  }

  /** Returns the time spent in the waiting room up to {@code timeNanos}. */
  long measureWaitNanos(long timeNanos) {
    return waitedNanos + (isWaiting() ? Math.max(0, timeNanos - waitStartNanos) : 0);
  }

  /**
   * Returns the result of a journey that ended for {@code reason}. A rider who is still refused
   * when the run ends is lost, so that a waiting room cannot hide losses by holding its riders.
   */
  Result deriveResult(long journeyId, JourneyEnd reason, int stepCount)
      throws HistoryFormatException {
    boolean isComplete = completedStepCount == stepCount;
    if ((reason == JourneyEnd.FINISHED && !isComplete)
        || (reason == JourneyEnd.SOLD_OUT && !isLatestRequestAnswered)) {
      throw new HistoryFormatException(
          "journey %d ended as %s without an answer to step %d"
              .formatted(journeyId, reason, completedStepCount));
    }
    // The rider would have repeated a failed request.
    if (reason == JourneyEnd.CENSORED && !isComplete && !isWaiting()) {
      return Result.CENSORED;
    }
    if (reason == JourneyEnd.GAVE_UP || (hasRequest && !isLatestRequestAnswered && !isComplete)) {
      return Result.LOST;
    }
    if (reason == JourneyEnd.SOLD_OUT || (isComplete && isSeatRefused)) {
      return Result.SOLD_OUT;
    }
    return isComplete ? Result.FINISHED : Result.IN_PROGRESS;
  }
}
