package dev.marisol.checker.events;

import static dev.marisol.checker.events.RunDescription.checkRange;
import static java.util.Objects.requireNonNull;

import dev.marisol.checker.events.RunDescription.Tier;
import dev.marisol.checker.history.RiderHistoryFormat;
import java.util.List;

/**
 * The facts of a scenario that the least possible loss rests on, beyond {@link RunDescription}.
 *
 * @param dayCount the days of each train
 * @param uncachedKeys a {@code BitSet} of the keys that no node holds at time 0, at the indexes
 *     {@code train * dayCount + day}
 * @param gatewayCaches whether a gateway may answer a read without a booking node
 * @param uncommonKeys with {@code gatewayCaches}, a {@code BitSet} of the keys that are less
 *     probable than as many other keys as the gateways that one request can try may hold together
 * @param faultLagNanos the longest time from the start event of a fault to its effect
 * @param startupNanos the shortest time from the end of a restart's duration to a running node
 * @param retrySpanNanos the longest that an uncooperative rider retries if all attempts fail at
 *     once
 * @param tiers one entry for each tier
 * @param faults one entry for each fault of the schedule
 */
@SuppressWarnings("ArrayRecordComponent") // Models are never compared.
public record ChainModel(
    int dayCount,
    byte[] uncachedKeys,
    boolean gatewayCaches,
    byte[] uncommonKeys,
    long faultLagNanos,
    long startupNanos,
    long retrySpanNanos,
    List<TierCosts> tiers,
    List<ScheduledFault> faults) {

  public ChainModel {
    requireNonNull(uncachedKeys, "uncachedKeys");
    requireNonNull(uncommonKeys, "uncommonKeys");
    tiers = List.copyOf(tiers);
    faults = List.copyOf(faults);
    checkRange("dayCount", dayCount, 1, Integer.MAX_VALUE);
    checkRange("faultLagNanos", faultLagNanos, 0, RiderHistoryFormat.MAX_TIME_NANOS);
    checkRange("retrySpanNanos", retrySpanNanos, 0, RiderHistoryFormat.MAX_TIME_NANOS);
    checkRange("startupNanos", startupNanos, 0, RiderHistoryFormat.MAX_TIME_NANOS);
  }

  /**
   * What a request costs a node of one tier.
   *
   * @param bookingCost the mean service time of a booking, as a multiple of a read's
   * @param serviceTimeVariation the standard deviation of a service time divided by its mean
   * @param cpu its CPU limit, and the least CPU time that answers take
   */
  public record TierCosts(
      Tier tier, double bookingCost, double serviceTimeVariation, CpuCosts cpu) {
    public TierCosts {
      requireNonNull(tier, "tier");
      requireNonNull(cpu, "cpu");
    }
  }

  /**
   * The CPU of one node.
   *
   * @param cores its limit without a fault, or 0 for none
   * @param burstPeriodNanos the period whose quota it can save up, and then use at once
   * @param readNanos 0 if the costs are unknown
   */
  public record CpuCosts(double cores, long burstPeriodNanos, long readNanos, long bookingNanos) {}

  /** The directions are those of a partition, seen from its targets. */
  public record ScheduledFault(long durationNanos, boolean dropsInbound, boolean dropsOutbound) {
    public ScheduledFault {
      checkRange("durationNanos", durationNanos, 0, RiderHistoryFormat.MAX_TIME_NANOS);
    }
  }
}
