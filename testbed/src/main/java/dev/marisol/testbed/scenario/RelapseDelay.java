package dev.marisol.testbed.scenario;

import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Computes how long a chain that has recovered can still relapse.
 *
 * <p>Entries that are filled together expire together, so each refill of the cache is repeated one
 * entry lifetime later. A chain that has survived a refill survives its repetition only if the
 * refill was no easier: if it met the final load, and the final capacity and settings. Otherwise a
 * run must last one lifetime after its last change. See journal/relapse-after-one-ttl.md.
 *
 * <p>That is the case with any action or autoscaler, with a rate that is ever 5% below the last one
 * (also a released day's), and with a refill during which a fault holds back half of the traffic,
 * or after which a gateway, booking or cache node is killed.
 */
public final class RelapseDelay {
  /** A rate of at least this share of the final rate counts as the final rate. */
  private static final double FINAL_RATE_SHARE = 0.95;

  /** A fault that lets more than this share of the traffic pass does not ease a refill. */
  private static final double MAX_EASING_TRAFFIC_SHARE = 0.5;

  /** A fault shorter than the lifetime divided by this delays the refill of too few entries. */
  private static final int MIN_OUTAGE_LIFETIME_DIVISOR = 100;

  private RelapseDelay() {}

  /**
   * Returns the time from the scheduled start of the recovery window until the last repetition, or
   * zero if the run has already survived a refill as hard as any repetition.
   */
  static Duration computeDelay(Scenario scenario) {
    Duration minEnd = scenario.getUnextendedDuration();
    Duration lowRateEnd = findEndOfLowRate(scenario.workload().rateProfile(), minEnd);
    // A fault ends journeys or delays them, so the load differs for one journey's length after it.
    // That eases no refill, since its repetition would end journeys too.
    Duration journeyLag =
        scenario.faults().isEmpty() && lowRateEnd.isZero()
            ? Duration.ZERO
            : scenario.workload().getMaxJourneyDuration();
    if (!expectsExpiry(scenario)) {
      return journeyLag;
    }
    Duration windowStart = scenario.getRecoveryWindowStart(scenario.getTriggerEnd());
    Duration lastChange = Collections.max(List.of(windowStart, lowRateEnd));
    return lastChange
        .minus(windowStart)
        .plus(journeyLag)
        .plus(getMaxAutoscalerLag(scenario))
        .plus(getMaxEntryLifetime(scenario));
  }

  /** Returns whether the repetition of a refill can be harder than the refill itself. */
  public static boolean expectsExpiry(Scenario scenario) {
    return scenario.service() == null
        && (!findEndOfLowRate(scenario.workload().rateProfile(), scenario.getUnextendedDuration())
                .isZero()
            || !scenario.actions().isEmpty()
            || !scenario.autoscalers().isEmpty()
            || hasEasedRefill(scenario));
  }

  /** Returns how long after a change of the load an autoscaler can still add or remove nodes. */
  public static Duration getMaxAutoscalerLag(Scenario scenario) {
    return scenario.autoscalers().stream()
        .flatMap(
            settings ->
                Stream.of(settings.startDelay(), settings.scaleInDelay())
                    .map(settings.interval()::plus))
        .max(Comparator.naturalOrder())
        .orElse(Duration.ZERO);
  }

  /** Returns whether a fault lowers the load, or eases the refill that another fault causes. */
  private static boolean hasEasedRefill(Scenario scenario) {
    List<Fault> faults = scenario.faults();
    Duration minOutage = getMaxEntryLifetime(scenario).dividedBy(MIN_OUTAGE_LIFETIME_DIVISOR);
    for (Fault cause : faults) {
      boolean causesRefill = dropsEntries(cause) || cause.duration().compareTo(minOutage) >= 0;
      if (cause.factor() < FINAL_RATE_SHARE
          || (cause instanceof Fault.Release release && fillsDayBelowFinalRate(release, scenario))
          || (causesRefill
              && faults.stream()
                  .filter(other -> !other.equals(cause) && other.getEnd().compareTo(cause.at()) > 0)
                  .anyMatch(other -> easesEarlierRefill(other, scenario.topology())))) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the day of {@code release} gets fewer reads during it than afterwards. */
  private static boolean fillsDayBelowFinalRate(Fault.Release release, Scenario scenario) {
    KeyDistribution keys = scenario.createKeyDistribution().withExcludedDays(Set.of());
    double finalShare =
        IntStream.range(0, scenario.inventory().trains())
            .map(train -> scenario.inventory().getKey(train, release.day()))
            .mapToDouble(keys::getProbability)
            .sum();
    return release.factor()
            * release.share()
            * (1 - release.getBookingShare(scenario.workload().bookingShare()))
        < FINAL_RATE_SHARE * finalShare * (1 - scenario.workload().bookingShare());
  }

  private static boolean dropsEntries(Fault fault) {
    return (fault instanceof Fault.Flush
            || fault instanceof Fault.Restart
            || fault instanceof Fault.Kill)
        && countTargets(fault, Tier.CACHE) > 0;
  }

  /**
   * Returns whether {@code fault} takes capacity away for good, or keeps most traffic from the
   * cached keys while it lasts. Only a shard's leader serves, so a replica is no capacity.
   */
  private static boolean easesEarlierRefill(Fault fault, Topology topology) {
    return fault instanceof Fault.Kill
        ? fault.targets().stream().anyMatch(target -> target.tier() != Tier.STORE)
        : estimateTrafficShare(fault, topology) <= MAX_EASING_TRAFFIC_SHARE;
  }

  /** Returns the lowest share of their usual requests that the cached keys get in {@code fault}. */
  private static double estimateTrafficShare(Fault fault, Topology topology) {
    if (fault instanceof Fault.Release release) {
      return release.factor() * (1 - release.share());
    }
    if (fault instanceof Fault.Surge surge) {
      return surge.factor() * (surge.hotTrain() == null ? 1 : 1 - surge.hotTrain().share());
    }
    if (fault.duration().isZero()) {
      return 1;
    }
    double affectedShare =
        Stream.of(Tier.GATEWAY, Tier.BOOKING)
            .mapToDouble(tier -> (double) countTargets(fault, tier) / topology.countNodes(tier))
            .max()
            .orElseThrow();
    return 1 - affectedShare * (fault instanceof Fault.Errors errors ? errors.share() : 1);
  }

  private static int countTargets(Fault fault, Tier tier) {
    return fault.targets().stream()
        .filter(target -> target.tier() == tier)
        .mapToInt(target -> target.nodeIndexes().size())
        .sum();
  }

  /**
   * Returns the time, at most {@code minEnd}, from which the rate is no longer below its final
   * value. Returns zero if it never is.
   */
  private static Duration findEndOfLowRate(RateProfile profile, Duration minEnd) {
    double minRate =
        FINAL_RATE_SHARE
            * Math.max(profile.getRate(minEnd.toNanos()), profile.getRate(Long.MAX_VALUE));
    List<RateProfile.Point> points = profile.points();
    for (int index = points.size() - 2; index >= 0; index--) {
      if (points.get(index).rate() < minRate) {
        return Collections.min(List.of(points.get(index + 1).at(), minEnd));
      }
    }
    return Duration.ZERO;
  }

  /** Returns the longest lifetime of the scenario and of the settings that its actions apply. */
  public static Duration getMaxEntryLifetime(Scenario scenario) {
    return Stream.concat(
            Stream.of(scenario),
            scenario.actions().stream()
                .filter(Action.SetKey.class::isInstance)
                .map(action -> ((Action.SetKey) action).chain()))
        .map(chain -> chain.cache().getEntryLifetime())
        .max(Comparator.naturalOrder())
        .orElseThrow();
  }
}
