package dev.marisol.checker.result;

import static java.util.Objects.requireNonNull;

import dev.marisol.checker.events.Action;
import dev.marisol.checker.events.Fault;
import dev.marisol.checker.events.Interval;
import dev.marisol.checker.events.RunDescription;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Everything that the checker concludes about one run. A figure with no data is NaN.
 *
 * @param invalidReasons why the verdict is {@code INVALID}; otherwise empty
 * @param recoverySeconds time from the trigger's end to recovery; NaN unless the run recovered
 * @param outageSeconds the same from the trigger's start; 0 if goodput never fell under 90%
 * @param actionRecoverySeconds the same from the first action after the trigger began; NaN without
 *     one
 * @param collapsedShards the shards that lost most reads or bookings after the recovery window
 * @param warnings what may make the run test less than its scenario intends
 * @param minLoss null for a user's service, an incomplete record, or a run from before 0.3.0
 * @param populations empty if the scenario names none
 * @param timeline the figures of each whole second of the measured period
 */
public record RunResult(
    RunDescription run,
    Verdict verdict,
    List<String> invalidReasons,
    double recoverySeconds,
    double outageSeconds,
    double actionRecoverySeconds,
    List<Integer> collapsedShards,
    List<String> warnings,
    Explanation explanation,
    Map<Promise, PromiseResult> promises,
    Interval trigger,
    List<Fault> faults,
    List<Action> actions,
    Periods periods,
    Loss loss,
    @Nullable MinLoss minLoss,
    Refusals refusals,
    Amplification amplification,
    Safety safety,
    Chain chain,
    ServiceResult service,
    List<PopulationResult> populations,
    List<Figures> timeline) {

  public PromiseResult getPromise(Promise promise) {
    return Objects.requireNonNull(promises.get(promise));
  }

  /**
   * Returns the highest p99 latency of one second. It is infinite if over 1% of the requests of a
   * second got no answer, and NaN if the run had no request.
   */
  public double getMaxP99LatencyMs() {
    return findMaximum(Figure.P99_LATENCY_MS);
  }

  /** Returns the highest value of {@code figure} in one second, or NaN if it has no data. */
  public double findMaximum(Figure figure) {
    return timeline.stream()
        .mapToDouble(second -> second.get(figure))
        .filter(value -> !Double.isNaN(value))
        .max()
        .orElse(Double.NaN);
  }

  /** Returns the lost requests of all riders that are not unwelcome. */
  public long countWelcomeLostRequests() {
    return loss.lostRequests() - sumPopulations(true, PopulationResult::lostRequests);
  }

  /** Returns the same for bookings. */
  public long countWelcomeLostBookings() {
    return loss.lostBookings() - sumPopulations(true, PopulationResult::lostBookings);
  }

  public long countWelcomeRequests() {
    return loss.requestCount() - sumPopulations(true, PopulationResult::requestCount);
  }

  /**
   * Returns the least possible loss of the riders that are not unwelcome, or null without a bound.
   * Controls can reach {@link #minLoss} by losing every request of the others first.
   */
  public @Nullable MinLoss findWelcomeMinLoss() {
    long unwelcomeCount = sumPopulations(true, PopulationResult::requestCount);
    return minLoss == null
        ? null
        : new MinLoss(
            Math.max(0, minLoss.lostRequests() - unwelcomeCount),
            Math.max(0, minLoss.lostBookings() - unwelcomeCount));
  }

  /** Returns the journeys of the populations that are not unwelcome. */
  public long countJourneys() {
    return sumPopulations(false, PopulationResult::journeyCount);
  }

  /** Returns those of {@link #countJourneys} that were lost. */
  public long countLostJourneys() {
    return sumPopulations(false, PopulationResult::lostJourneys);
  }

  private long sumPopulations(boolean unwelcome, ToLongFunction<PopulationResult> figure) {
    return populations.stream()
        .filter(population -> population.unwelcome() == unwelcome)
        .mapToLong(figure)
        .sum();
  }

  /** Returns the seats that bookings hold, or null for a user's service or an incomplete record. */
  public @Nullable Long countSeatsSold() {
    if (run.isExternalService() || !loss.complete()) {
      return null;
    }
    return populations.isEmpty()
        ? safety.acknowledgedBookings() + safety.unknownSaved()
        : populations.stream().mapToLong(each -> requireNonNull(each.seatsSold())).sum();
  }

  public boolean violatesSafety() {
    return hasSafetyStatus(PromiseStatus.FAIL);
  }

  public boolean hasUnknownSafety() {
    return hasSafetyStatus(PromiseStatus.UNKNOWN);
  }

  private boolean hasSafetyStatus(PromiseStatus status) {
    return promises.entrySet().stream()
        .anyMatch(entry -> entry.getKey().isSafety() && entry.getValue().status() == status);
  }

  /** The figures of the 10 s before the trigger, of the trigger, and of the last 10 s. */
  public record Periods(Figures preTrigger, Figures duringTrigger, Figures last) {}

  /** How many of a set of requests were lost. */
  public record LossShare(long requestCount, long lostRequests) {
    public double getRatio() {
      return (double) lostRequests / requestCount;
    }
  }

  /**
   * The lost requests of the whole measured period. Counts of requests include bookings.
   *
   * @param complete false if a history is missing, damaged or of another run, so that no count
   *     holds
   * @param slowLostRequests lost requests of welcome riders whose last attempt ended over 50 ms
   *     after their arrival; no exemption applies
   * @param leastPopularKeys the least requested keys that together have a tenth of the requests
   */
  public record Loss(
      boolean complete,
      long requestCount,
      long bookingCount,
      long attemptCount,
      long lostRequests,
      long lostBookings,
      long slowLostRequests,
      Map<LossCause, Long> requestsByCause,
      Map<LossCause, Long> bookingsByCause,
      List<LossShare> shards,
      LossShare leastPopularKeys) {}

  /** Lower bounds on what any controls lose to the run's arrivals and faults. */
  public record MinLoss(long lostRequests, long lostBookings) {}

  /**
   * The attempts that got no answer. Latencies are those of refusals that are not exempt.
   *
   * @param lateFailures late failures that are not exempt
   * @param supersededAttempts failures after another attempt of their request was answered in time
   * @param maxMs 0 if there was no refusal
   */
  public record Refusals(
      long lateFailures,
      long exemptLateFailures,
      long supersededAttempts,
      double medianMs,
      double p99Ms,
      double maxMs) {}

  /**
   * The highest values over all 10 s windows.
   *
   * @param perRequest store attempts per original request
   * @param perRiderAttempt store attempts per rider attempt, retries included
   * @param perFirstAttempt store attempts per store attempt that is not a retry
   * @param checkedRatio the one of the first two ratios to which the bound applies
   */
  public record Amplification(
      double perRequest, double perRiderAttempt, double perFirstAttempt, double checkedRatio) {}

  /**
   * What the safety checks saw.
   *
   * @param maxStalenessMs the longest that an accepted read lagged an acknowledged booking
   * @param unknownSaved bookings with an unknown outcome that the read-back found
   * @param unknownNotSaved bookings with an unknown outcome that the read-back did not find
   */
  public record Safety(
      double maxStalenessMs,
      long maxAgeMs,
      long acknowledgedBookings,
      long unknownSaved,
      long unknownNotSaved) {}

  /**
   * How the chain and the testbed behaved over the whole run.
   *
   * @param elections Raft terms that began in the measured period, over all shards
   * @param longestBookingGapMs for each shard, the longest time between two answered bookings
   * @param queueDelayDriftMsPerMinute the slope over the second half of the trigger or of the time
   *     after it, whichever is longer
   * @param residentDriftMibPerMinute the slope over the second half of the run
   */
  public record Chain(
      long elections,
      List<Double> longestBookingGapMs,
      double peakStoreAttemptRate,
      double queueDelayDriftMsPerMinute,
      double residentDriftMibPerMinute,
      List<CacheRefill> emptiedCaches,
      double maxGeneratorLagMs,
      double peakHostCpuUtilization,
      double longestHostStallMs) {}

  /** One restarted or flushed cache node: before the fault, just after it, and in the last 10 s. */
  public record CacheRefill(
      String node,
      double missRatioBefore,
      double missRatioAfter,
      double missRatioFinal,
      long entriesBefore,
      long entriesFinal) {}
}
