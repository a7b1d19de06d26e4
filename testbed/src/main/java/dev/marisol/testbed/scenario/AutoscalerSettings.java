package dev.marisol.testbed.scenario;

import dev.marisol.services.settings.Tier;
import java.time.Duration;

/**
 * One entry of a scenario's {@code autoscaler}.
 *
 * @param startDelay the time from the decision to add nodes until their processes start
 * @param interval the time between decisions, over which the utilization is measured
 * @param scaleInDelay how long a lower count must have been recommended before nodes are removed
 */
public record AutoscalerSettings(
    Tier tier,
    double targetUtilization,
    int minCount,
    int maxCount,
    Duration startDelay,
    Duration interval,
    Duration scaleInDelay) {}
