package dev.marisol.testbed.scenario;

import dev.marisol.services.settings.Tier;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Computes how long a chain that has recovered can still relapse.
 *
 * <p>Entries that are filled together expire together, so each refill of the cache is repeated one
 * entry lifetime later. A run must therefore last one lifetime after its last change. The only
 * exception is a run in which no refill can have been easier than its repetition will be. A new
 * kind of fault or action is outside that exception until it is added here. See
 * journal/relapse-after-one-ttl.md.
 */
final class RelapseDelay {
  /** A rate of at least this share of the final rate counts as the final rate. */
  private static final double FINAL_RATE_SHARE = 0.95;

  private RelapseDelay() {}

  /**
   * Returns the time from the scheduled start of the recovery window until the last repetition, or
   * zero if the run has already survived a refill as hard as any repetition.
   *
   * @param minEnd the end of the run if it is not extended
   */
  static Duration computeDelay(Scenario scenario, Duration minEnd) {
    if (scenario.service() != null) {
      return Duration.ZERO;
    }
    Duration lowRateEnd = findEndOfLowRate(scenario.workload().rateProfile(), minEnd);
    if (lowRateEnd.isZero() && scenario.actions().isEmpty() && !canEaseRefill(scenario.faults())) {
      return Duration.ZERO;
    }
    Duration windowStart = scenario.getRecoveryWindowStart(scenario.getTriggerEnd());
    Duration lastChange = Collections.max(List.of(windowStart, lowRateEnd));
    return lastChange.minus(windowStart).plus(getMaxEntryLifetime(scenario));
  }

  /**
   * Returns whether one of {@code faults} can make a refill easier than its repetition. A temporary
   * fault of the cache or the store cannot. Any other can hold traffic back during the refill that
   * a second fault causes, or take capacity away after it.
   */
  private static boolean canEaseRefill(List<Fault> faults) {
    return faults.stream().anyMatch(fault -> fault.factor() < 1)
        || (faults.size() > 1 && !faults.stream().allMatch(RelapseDelay::isTemporaryBackendFault));
  }

  private static boolean isTemporaryBackendFault(Fault fault) {
    return !(fault instanceof Fault.Kill)
        && !fault.targets().isEmpty()
        && fault.targets().stream()
            .allMatch(target -> target.tier() == Tier.CACHE || target.tier() == Tier.STORE);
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
  private static Duration getMaxEntryLifetime(Scenario scenario) {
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
