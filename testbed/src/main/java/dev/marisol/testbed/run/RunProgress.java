package dev.marisol.testbed.run;

import java.time.Duration;
import java.util.List;

/**
 * Live figures for about the latest second of the measured period. They are for display and for
 * early stops only: verdicts come from the checker. A ratio with no data is {@code NaN}.
 *
 * @param elapsed time since the start of the measured period
 * @param offeredRate original rider requests/s
 * @param goodput answered share, in [0, 1], of the requests that finished in the interval
 * @param hitRatio cache hits divided by cache lookups
 * @param storeUtilization busy share of the store's workers, in [0, 1]
 * @param lostRequests since the start of the measured period
 * @param activeFaults labels of the faults that have started and are not confirmed removed
 */
public record RunProgress(
    Duration elapsed,
    double offeredRate,
    double goodput,
    double hitRatio,
    double storeUtilization,
    long lostRequests,
    List<String> activeFaults) {}
