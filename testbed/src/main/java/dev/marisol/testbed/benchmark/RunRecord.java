package dev.marisol.testbed.benchmark;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The part of one entry of {@code runs} in {@code result.json} that the benchmark table shows.
 *
 * @param unmet what gave the run an exit status other than 0; empty before format version 3
 * @param exitStatus that of the run's whole file
 * @param omitsUnanswered whether its latencies are only lower bounds, because format version 1 left
 *     out the requests without an answer
 */
public record RunRecord(
    String scenario,
    String controls,
    long seed,
    double scale,
    int nodeCount,
    boolean simulated,
    String verdict,
    @Nullable Double recoverySeconds,
    @Nullable Double lostRequests,
    @Nullable Double lostBookings,
    @Nullable Double slowLostRequests,
    @Nullable Double maxP99LatencyMs,
    @Nullable Double lateFailures,
    @Nullable Double exemptLateFailures,
    @Nullable Double maxShedLatencyMs,
    PreTrigger preTrigger,
    Map<String, String> promises,
    List<String> unmet,
    int exitStatus,
    boolean omitsUnanswered) {

  /** The figures of the 10 s before the trigger. A simulated run has no CPU figure. */
  public record PreTrigger(@Nullable Double p99LatencyMs, @Nullable Double cpuUsPerRequest) {}
}
