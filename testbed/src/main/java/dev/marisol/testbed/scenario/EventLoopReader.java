package dev.marisol.testbed.scenario;

import dev.marisol.services.settings.Topology;

/**
 * Reads {@code gateway.event_loops}. The default is sized for the planned load and for the loss of
 * other gateways, as an operator would size it. It is no higher, since a loop that is not needed
 * costs wake-ups and a part of the edge cache. See journal/gateway-event-loops.md.
 */
final class EventLoopReader {
  private static final int MAX_COUNT = 64;
  private static final int MAX_DEFAULT_COUNT = 4;
  private static final int ZONE_COUNT = 3;

  /**
   * Keeps a loop about a fifth busy. An overloaded HTTP/1.1 gateway cannot refuse in time, so it
   * needs room for surges, retries and their connections. That room also covers lost gateways.
   */
  private static final double HTTP1_RATE_PER_LOOP = 4000;

  /** The most that a loop gets after the loss. That keeps it 60% to 90% busy, by the host. */
  private static final double H2C_RATE_PER_LOOP = 130_000;

  private EventLoopReader() {}

  /** {@code peakRate} is the highest rate of the profile, in the requests that cost CPU. */
  static int readCount(Field root, Topology topology, double peakRate) {
    Field gateway = root.get("gateway");
    if (!gateway.get("event_loops").isAbsent()) {
      return gateway.get("event_loops").readInt(1, MAX_COUNT);
    }
    // A sweep varies this factor, and must measure one chain at all of its rates.
    double plannedRate = peakRate / root.get("workload").get("rate_factor").readDouble(0.001, 1000);
    double gatewayRate = plannedRate / topology.gateways();
    boolean isHttp1 =
        root.get("service").isAbsent()
            && root.get("rider").get("protocol").readEnum(Scenario.Rider.Protocol.class)
                == Scenario.Rider.Protocol.HTTP1;
    double neededCount =
        isHttp1
            ? gatewayRate / HTTP1_RATE_PER_LOOP
            : gatewayRate * computeLossFactor(topology) / H2C_RATE_PER_LOOP;
    double maxCount =
        gateway.get("cpu").isAbsent()
            ? MAX_DEFAULT_COUNT
            : Math.min(MAX_DEFAULT_COUNT, ScenarioReader.readCores(gateway));
    return (int) Math.ceil(Math.min(neededCount, maxCount));
  }

  /**
   * Returns the factor by which a gateway's load rises once its cell has lost the gateways of one
   * zone and one more. A cell of 6 keeps 3, so the factor is 2.
   */
  private static double computeLossFactor(Topology topology) {
    int gatewayCount = topology.gateways() / topology.cells();
    int lostCount = (gatewayCount + ZONE_COUNT - 1) / ZONE_COUNT + 1;
    return (double) gatewayCount / Math.max(1, gatewayCount - lostCount);
  }
}
