package dev.marisol.testbed.load;

import dev.marisol.services.membership.ChainMembership;

/**
 * A line from the runner to a generator, which answers all but {@link SetMembership} with one
 * {@link GeneratorEvent.Confirmed}. Times are values of {@link System#nanoTime} on the generator's
 * host.
 */
public sealed interface GeneratorCommand {
  /** See {@link LoadGenerator#warmUp}. Confirmed when none of its attempts is open. */
  record WarmUp(WarmUpLoad load) implements GeneratorCommand {}

  /** See {@link LoadGenerator#startMeasuring}. Confirmed at once. */
  record Measure(long originNanos) implements GeneratorCommand {}

  /**
   * See {@link LoadGenerator#setMembership}. Never confirmed, since an earlier command may be open.
   */
  record SetMembership(ChainMembership membership) implements GeneratorCommand {}

  /**
   * Sets the load of a live chain, over all generators. Confirmed at once.
   *
   * @param seed also makes the booking ids unique
   * @param originNanos the start of second 0 of each {@link RiderSample}
   */
  record SetRate(double requestsPerSecond, long seed, long originNanos)
      implements GeneratorCommand {}

  /** See {@link LoadGenerator#endMeasurementAt}. Confirmed when all of the period is decided. */
  record EndMeasurementAt(long endNanos) implements GeneratorCommand {}

  /** See {@link LoadGenerator#stopAt}. Confirmed when no request is open. */
  record StopAt(long endNanos) implements GeneratorCommand {}

  /** See {@link LoadGenerator#readBack}. Confirmed when the history is closed. */
  record ReadBack() implements GeneratorCommand {}
}
