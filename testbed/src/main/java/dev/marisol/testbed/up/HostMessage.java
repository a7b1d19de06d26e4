package dev.marisol.testbed.up;

import static dev.marisol.testbed.hosts.HostLinks.checkRange;
import static java.util.Objects.requireNonNull;

import dev.marisol.services.tier.Metric;
import dev.marisol.testbed.hosts.HostList;
import java.util.List;
import java.util.Map;
import org.apache.commons.lang3.Validate;
import org.jspecify.annotations.Nullable;

/** What the runners of {@code marisol up --hosts} send each other. The receiver validates it. */
sealed interface HostMessage {
  /**
   * Throws {@link IllegalArgumentException} unless another of {@code hosts} may have sent this.
   *
   * @param hostsByNode the index of each node's host
   */
  default void checkBounds(HostList hosts, List<Integer> hostsByNode) {}

  /** Sent to every other host at a fixed interval. {@code nodes} are those that have a process. */
  record Report(
      int host,
      long incarnation,
      List<NodeReport> nodes,
      List<String> failures,
      Controls controls,
      boolean damagesDisk)
      implements HostMessage {
    public Report {
      nodes = List.copyOf(nodes);
      failures = List.copyOf(failures);
      requireNonNull(controls, "controls");
    }

    @Override
    public void checkBounds(HostList hosts, List<Integer> hostsByNode) {
      hosts.checkOtherHost(host);
      controls.checkBounds(hosts, hostsByNode);
      int metricCount = Metric.values().length;
      for (NodeReport report : nodes) {
        checkRange("node", report.node(), 0, hostsByNode.size() - 1);
        checkRange("host of node " + report.node(), hostsByNode.get(report.node()), host, host);
        checkRange("values length", report.values().size(), metricCount, metricCount);
      }
    }
  }

  /** A control set by name. Every host takes the newest that it hears of. */
  record Controls(long version, String name) implements HostMessage {
    public Controls {
      requireNonNull(name, "name");
    }

    /** The highest version would leave none for the next switch. */
    @Override
    public void checkBounds(HostList hosts, List<Integer> hostsByNode) {
      checkRange("version", version, 0, Integer.MAX_VALUE);
    }

    boolean isNewerThan(Controls other) {
      return version != other.version ? version > other.version : name.compareTo(other.name) > 0;
    }
  }

  /** The keys of a fault, in which no target is a role. */
  record FaultKeys(Map<String, String> keys, boolean waitsForRemoval) implements HostMessage {
    public FaultKeys {
      Validate.noNullElements(keys.values(), "keys must have no null value");
    }
  }

  /** The reply to every other message; {@code failure} is null if it was carried out. */
  record Result(@Nullable String failure) implements HostMessage {}

  /** A node's latest sample, whose {@code nanoTime} is on the clock of its host. */
  record NodeReport(
      int node, long pid, long nanoTime, long ageNanos, boolean isRunning, List<Long> values) {
    public NodeReport {
      values = List.copyOf(values);
    }
  }
}
