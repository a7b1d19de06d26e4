package dev.marisol.testbed.scenario;

import dev.marisol.node.process.JvmCommand;
import dev.marisol.services.settings.Tier;
import java.util.List;
import java.util.Locale;

/**
 * What a scenario needs on real processes, generators included, in its worst state: collapsed with
 * controls off. journal/automatic-sizing.md has the measurements behind the constants.
 *
 * @param processMemoryBytes the part of {@code memoryBytes} that does not depend on the rate
 */
public record ResourceEstimate(double cores, long processMemoryBytes, long memoryBytes) {
  private static final long MEBIBYTE = 1 << 20;
  private static final double IDLE_CORES_PER_NODE = 0.005;

  /** The other constants include the ticks, heartbeats and probes of the default's replicas. */
  private static final int INCLUDED_REPLICA_COUNT = 15;

  private static final double IDLE_CORES_PER_FURTHER_REPLICA = 0.04;
  private static final double WORK_SECONDS_PER_REQUEST = 115e-6;

  /**
   * Above this rate, every node runs optimized code on large batches, and its queues are bounded.
   */
  private static final double MAX_UNBATCHED_RATE = 45_000;

  private static final double BATCHED_SECONDS_PER_REQUEST = 20e-6;
  private static final long BATCHED_BYTES_PER_REQUEST_RATE = 15_000;

  /** What HTTP/1.1 adds in the generator and the gateway, with a connection for each attempt. */
  private static final double HTTP1_SECONDS_PER_REQUEST = 200e-6;

  /** Wake-ups cost this per request, until the nodes are busy enough to batch their messages. */
  private static final double WAKE_UP_SECONDS_PER_REQUEST = 400e-6;

  /** Among hundreds of nodes, only the large tier wakes for each request. */
  private static final double COMPACT_WAKE_UP_SECONDS_PER_REQUEST = 280e-6;

  private static final double MAX_WAKE_UP_CORES_PER_NODE = 0.1;

  /** An estimate from message counts: a booking also reaches every replica and the change feed. */
  private static final double READS_PER_BOOKING = 4;

  /** Leaves cores for restarts and compilation, since a host out of CPU invalidates a run. */
  private static final double MAX_CPU_UTILIZATION = 0.75;

  private static final long RUNNER_BYTES = 1280 * MEBIBYTE;
  private static final long NODE_BYTES = 150 * MEBIBYTE;
  private static final long COMPACT_NODE_BYTES = 64 * MEBIBYTE;

  /** Open attempts and queued work of a collapse, per request/s. */
  private static final long BYTES_PER_REQUEST_RATE = 100_000;

  /** Garbage that a collapse leaves in gateways and booking nodes, until their heaps are full. */
  private static final long GARBAGE_BYTES_PER_REQUEST_RATE = 250_000;

  private static final long MAX_GARBAGE_BYTES_PER_NODE = 2048 * MEBIBYTE;

  /** What the 64 store attempts of each request add when no pool bounds them. */
  private static final double STORM_SECONDS_PER_REQUEST = 290e-6;

  private static final long STORM_BYTES_PER_REQUEST_RATE = 550_000;

  /** A row of the generators' schedule, and room for the garbage collector. */
  private static final long BYTES_PER_OPEN_JOURNEY = 64;

  /** Returns the memory that all generators need for the riders between two requests. */
  public static long estimateJourneyBytes(Scenario scenario) {
    OfferedLoad load = OfferedLoad.fromScenario(scenario);
    return Math.round(
        BYTES_PER_OPEN_JOURNEY
            * scenario.workload().populations().stream()
                .mapToDouble(each -> each.countOpenJourneys(load.selectStarts(each).getPeakRate()))
                .sum());
  }

  /** Counts the surges of single populations, which are often many times the whole rate. */
  public static ResourceEstimate of(Scenario scenario) {
    OfferedLoad load = OfferedLoad.fromScenario(scenario);
    List<Fault.LoadChange> surges =
        load.changes().stream().filter(change -> change.population() != null).toList();
    return estimateResources(scenario, new OfferedLoad(load.profile(), surges, null).getPeakRate());
  }

  /** Returns what the scenario needs if all its surges coincide with the peak of its profile. */
  static ResourceEstimate ofPeak(Scenario scenario) {
    return estimateResources(
        scenario,
        OfferedLoad.applyChanges(
            scenario.workload().rateProfile().getMaxRate(),
            OfferedLoad.fromScenario(scenario).changes().stream()
                .filter(change -> change.factor() > 1)
                .toList()));
  }

  private static ResourceEstimate estimateResources(Scenario scenario, double rate) {
    int nodeCount = scenario.topology().countSlots();
    boolean isCompact = nodeCount >= JvmCommand.MIN_COMPACT_NODE_COUNT;
    long nodeBytes = isCompact ? COMPACT_NODE_BYTES : NODE_BYTES;
    double wakeUpSeconds =
        isCompact ? COMPACT_WAKE_UP_SECONDS_PER_REQUEST : WAKE_UP_SECONDS_PER_REQUEST;
    long processBytes = RUNNER_BYTES + nodeCount * nodeBytes;
    double savedBookingRate =
        Math.min(rate * scenario.workload().bookingShare(), scenario.store().capacity());
    double readEquivalents = rate + (READS_PER_BOOKING - 1) * savedBookingRate;
    double stormRate =
        scenario.booking().maxConcurrency() > JvmCommand.MAX_BOUNDING_POOL_SIZE ? rate : 0;
    double http1Rate = scenario.rider().protocol() == Scenario.Rider.Protocol.HTTP1 ? rate : 0;
    double unbatchedShare = Math.min(1, MAX_UNBATCHED_RATE / rate);
    double workSeconds =
        unbatchedShare * WORK_SECONDS_PER_REQUEST
            + (1 - unbatchedShare) * BATCHED_SECONDS_PER_REQUEST;
    double openBytes =
        unbatchedShare * BYTES_PER_REQUEST_RATE
            + (1 - unbatchedShare) * BATCHED_BYTES_PER_REQUEST_RATE;
    double busyCores =
        nodeCount * IDLE_CORES_PER_NODE
            + Math.max(0, scenario.topology().countNodes(Tier.STORE) - INCLUDED_REPLICA_COUNT)
                * IDLE_CORES_PER_FURTHER_REPLICA
            + http1Rate * HTTP1_SECONDS_PER_REQUEST
            + stormRate * STORM_SECONDS_PER_REQUEST
            + readEquivalents * workSeconds
            + Math.min(readEquivalents * wakeUpSeconds, nodeCount * MAX_WAKE_UP_CORES_PER_NODE);
    int queueingNodeCount = scenario.topology().gateways() + scenario.topology().bookingNodes();
    double garbageBytes =
        Math.min(
            rate * GARBAGE_BYTES_PER_REQUEST_RATE,
            (double) queueingNodeCount * MAX_GARBAGE_BYTES_PER_NODE);
    return new ResourceEstimate(
        busyCores / MAX_CPU_UTILIZATION,
        processBytes,
        processBytes
            + estimateJourneyBytes(scenario)
            + Math.round(
                rate * openBytes
                    + Math.max(garbageBytes, stormRate * STORM_BYTES_PER_REQUEST_RATE)));
  }

  /** Returns how many idle nodes and their runner fit in the memory of {@code machine}. */
  public static long countFittingNodes(Machine machine) {
    return (machine.memoryBytes() - RUNNER_BYTES) / NODE_BYTES;
  }

  public boolean fits(Machine machine) {
    return cores <= machine.cores() && memoryBytes <= machine.memoryBytes();
  }

  /** Returns whether {@code machine} is too small even without spare cores. */
  boolean exhaustsMachine(Machine machine) {
    return cores * MAX_CPU_UTILIZATION > machine.cores() || memoryBytes > machine.memoryBytes();
  }

  public static String formatMemory(long bytes) {
    return String.format(Locale.ROOT, "%.1f GiB", bytes / (1024.0 * MEBIBYTE));
  }
}
