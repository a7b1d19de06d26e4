package dev.marisol.testbed.report;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The round trips of the latest probes of each gateway. Not thread-safe. */
final class ProbeHistory {
  /** A gateway that is short of CPU answers some probes promptly. */
  private static final int RETAINED_PROBE_COUNT = 6;

  private final Map<String, Deque<Double>> millisByGateway = new HashMap<>();

  void addProbe(String gateway, double roundTripMillis) {
    Deque<Double> latest = millisByGateway.computeIfAbsent(gateway, name -> new ArrayDeque<>());
    latest.addLast(roundTripMillis);
    if (latest.size() > RETAINED_PROBE_COUNT) {
      latest.removeFirst();
    }
  }

  /** Returns the slowest recent round trip of each gateway that has been probed. */
  SortedMap<String, Double> findSlowestProbes() {
    SortedMap<String, Double> slowest = new TreeMap<>();
    millisByGateway.forEach((gateway, latest) -> slowest.put(gateway, Collections.max(latest)));
    return slowest;
  }
}
