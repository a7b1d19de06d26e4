package dev.marisol.testbed.load;

import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.testbed.scenario.DemandSampler;
import dev.marisol.testbed.scenario.KeyTables;
import dev.marisol.testbed.scenario.OfferedLoad;
import dev.marisol.testbed.scenario.Scenario;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Seeded Poisson arrivals. They depend on the scenario and the seed only, never on replies. The
 * rate is constant within each millisecond; an arrival falls where the integral of the rate has
 * grown by one exponential variate.
 */
final class ArrivalStream {
  private static final long SLICE_NANOS = 1_000_000;

  private final Scenario scenario;
  private final KeyTables tables;
  private final OfferedLoad load;

  private final SplittableRandom random;
  private OfferedLoad.Level level;
  private DemandSampler demands;
  private long sliceStartNanos;
  private double sliceOffsetNanos;
  private double remainingIntegral;
  private long nextRequestId;

  ArrivalStream(Scenario scenario, KeyTables tables, OfferedLoad load, long seed) {
    this.scenario = scenario;
    this.tables = tables;
    this.load = load;

    random = new SplittableRandom(seed);
    level = load.getLevel(SLICE_NANOS / 2);
    demands = new DemandSampler(scenario, tables, level.mix());
    remainingIntegral = drawExponential();
  }

  /**
   * Returns the next arrival, or null if there is none before {@code horizonNanos}. The result may
   * be up to a millisecond past the horizon.
   */
  @Nullable Arrival findNext(long horizonNanos) {
    while (sliceStartNanos < horizonNanos) {
      double ratePerNano = level.rate() / 1e9;
      double sliceIntegral = ratePerNano * (SLICE_NANOS - sliceOffsetNanos);
      if (remainingIntegral < sliceIntegral) {
        sliceOffsetNanos += remainingIntegral / ratePerNano;
        remainingIntegral = drawExponential();
        return drawArrival(sliceStartNanos + (long) sliceOffsetNanos);
      }
      remainingIntegral -= sliceIntegral;
      sliceStartNanos += SLICE_NANOS;
      sliceOffsetNanos = 0;
      OfferedLoad.Mix previousMix = level.mix();
      level = load.getLevel(sliceStartNanos + SLICE_NANOS / 2);
      if (!level.mix().equals(previousMix)) {
        demands = new DemandSampler(scenario, tables, level.mix());
      }
    }
    return null;
  }

  // StrictMath, because generators on different hosts must compute the same stream.
  private double drawExponential() {
    return -StrictMath.log(1 - random.nextDouble());
  }

  private Arrival drawArrival(long timeNanos) {
    DemandSampler.Demand demand = demands.drawDemand(random);
    int gateway = random.nextInt(scenario.topology().gateways());
    boolean booking = random.nextDouble() < demand.bookingShare();
    int rider = booking ? random.nextInt(scenario.workload().riders()) : 0;
    int seat =
        booking && random.nextBoolean()
            ? random.nextInt(scenario.inventory().seats())
            : BookSeat.ANY_SEAT;
    return new Arrival(nextRequestId++, timeNanos, demand.key(), gateway, booking, rider, seat);
  }
}
