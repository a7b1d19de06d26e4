package dev.marisol.testbed.phase;

import dev.marisol.services.membership.ChainMembership;
import dev.marisol.testbed.load.LoadCounts;
import dev.marisol.testbed.load.WarmUpLoad;

/**
 * The operations that a runner offers on its load generators. Methods do not block; they are called
 * on the runner's event loop and run their callbacks there. Times are on that loop's clock.
 */
public interface LoadControl {
  /** Sends {@code load}; {@code onFinished} runs when no attempt is open. */
  void warmUp(WarmUpLoad load, Runnable onFinished);

  /** Starts the measured arrivals, with time zero at {@code originNanos}, until {@link #stopAt}. */
  void startMeasuring(long originNanos);

  /** Makes riders pick their gateways from {@code membership}. */
  void setMembership(ChainMembership membership);

  /** Returns the latest counts, summed over the generators of this host. */
  LoadCounts getCounts();

  /**
   * Ends the measured period at {@code endNanos}, and keeps the load running. {@code onDecided}
   * runs when no request or journey of that period can still succeed or fail.
   */
  void endMeasurementAt(long endNanos, Runnable onDecided);

  /** Ends the arrivals at {@code endNanos}; {@code onFinished} runs when no attempt is open. */
  void stopAt(long endNanos, Runnable onFinished);

  /** Reads every attempted booking back; {@code onDone} runs when the histories are closed. */
  void readBack(Runnable onDone);
}
