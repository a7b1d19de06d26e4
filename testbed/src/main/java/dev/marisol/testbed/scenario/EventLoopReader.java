package dev.marisol.testbed.scenario;

/**
 * Reads {@code gateway.event_loops}. The default is sized for the planned load, as an operator
 * would size it, since a loop that is not needed costs wake-ups and a part of the edge cache. See
 * journal/gateway-event-loops.md.
 */
final class EventLoopReader {
  private static final int MAX_COUNT = 64;
  private static final int MAX_DEFAULT_COUNT = 4;

  /**
   * Keeps a loop about a fifth busy. An overloaded HTTP/1.1 gateway cannot refuse in time, so it
   * needs room for surges, retries and their connections.
   */
  private static final double HTTP1_RATE_PER_LOOP = 4000;

  /** Keeps a loop about half busy. It can refuse several times as many requests. */
  private static final double H2C_RATE_PER_LOOP = 150_000;

  private EventLoopReader() {}

  /** {@code peakRate} is the highest rate of the profile, in the requests that cost CPU. */
  static int readCount(Field root, double peakRate) {
    Field gateway = root.get("gateway");
    if (!gateway.get("event_loops").isAbsent()) {
      return gateway.get("event_loops").readInt(1, MAX_COUNT);
    }
    // A sweep varies this factor, and must measure one chain at all of its rates.
    double plannedRate = peakRate / root.get("workload").get("rate_factor").readDouble(0.001, 1000);
    double gatewayRate =
        plannedRate / root.get("topology").get("gateways").readInt(1, Integer.MAX_VALUE);
    boolean isHttp1 =
        root.get("service").isAbsent()
            && root.get("rider").get("protocol").readEnum(Scenario.Rider.Protocol.class)
                == Scenario.Rider.Protocol.HTTP1;
    double neededCount = gatewayRate / (isHttp1 ? HTTP1_RATE_PER_LOOP : H2C_RATE_PER_LOOP);
    double maxCount =
        gateway.get("cpu").isAbsent()
            ? MAX_DEFAULT_COUNT
            : Math.min(MAX_DEFAULT_COUNT, ScenarioReader.readCores(gateway));
    return (int) Math.ceil(Math.min(neededCount, maxCount));
  }
}
