package dev.marisol.testbed.report;

import java.util.List;
import java.util.Map;

/**
 * The state that the live page's forms show and change. It holds no secret.
 *
 * @param expiryNanos when a request expires that is made now, on the cluster's clock. A JavaScript
 *     number may round it by some nanoseconds
 * @param loadRate the requests/s of the chain's load
 * @param scenarioRate the requests/s that a load of 100% has
 * @param hasLoadFailed whether a generator has died
 * @param targets names that a fault can have as its target
 */
public record ControlPanel(
    long expiryNanos,
    double loadRate,
    double scenarioRate,
    boolean hasLoadFailed,
    String controls,
    Map<String, Integer> nodeCountsByTier,
    List<String> targets) {}
