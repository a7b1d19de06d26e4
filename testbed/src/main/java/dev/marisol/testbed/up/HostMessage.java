package dev.marisol.testbed.up;

import static dev.marisol.testbed.hosts.HostLinks.checkRange;
import static java.util.Objects.requireNonNull;

import dev.marisol.services.membership.ChainMembership;
import dev.marisol.services.membership.HashRanges;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.tier.Metric;
import dev.marisol.testbed.hosts.HostList;
import dev.marisol.testbed.repair.RepairReport;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.commons.lang3.Validate;

/** What the runners of {@code marisol up --hosts} send each other. The receiver validates it. */
sealed interface HostMessage {
  /**
   * Throws {@link IllegalArgumentException} unless another of {@code hosts} may have sent this.
   *
   * @param hostsByNode the index of each node's host before any repair
   */
  default void checkBounds(HostList hosts, List<Integer> hostsByNode) {}

  /**
   * Returns the version of a change that follows {@code lastVersion}. The time orders the changes
   * of hosts that are cut off from each other.
   */
  static long createVersion(long lastVersion) {
    return Math.max(lastVersion + 1, System.currentTimeMillis());
  }

  /**
   * Asks for a {@link Report}. A host joins by naming itself among {@code addedHosts}.
   *
   * @param marks the sender's, which show whether it is of the receiver's chain
   * @param settingsHash of the sender's scenario and controls. A host with others replies with
   *     {@link OtherSettings}, and takes nothing from the request
   */
  record GetReport(List<String> addedHosts, ChainMarks marks, int settingsHash)
      implements HostMessage {
    public GetReport {
      requireNonNull(marks, "marks");
      addedHosts = List.copyOf(addedHosts);
    }
  }

  /** The reply of a host that was started with another scenario or other controls. */
  record OtherSettings(boolean isServing) implements HostMessage {}

  /**
   * The state of a host.
   *
   * @param nodes those that have a process
   * @param nodesWithFiles the replicas whose directories held files when the host started
   * @param unusedReplicas while the host starts, those that have files on it, but run elsewhere
   * @param agreeingHosts the other hosts that reply to it with its history and all its restores
   * @param marks see {@link KnownMarks#getSharedMarks}
   * @param observedMarks those that its replicas have reported since it started
   * @param confirmedShards see {@link ReportFilter}
   * @param awaitedFaultIds the faults that this host has sent, and that may still be applied
   * @param tiers the latest change of each tier that has been scaled
   * @param addedHosts the hosts that have joined, as far as this one has heard
   * @param freeSlotCount how many further nodes fit on the host
   * @param sentRate the requests/s of {@code load} that the host sends
   */
  record Report(
      int host,
      boolean isServing,
      List<NodeReport> nodes,
      NodeStates states,
      Controls controls,
      Set<Integer> nodesWithFiles,
      Set<Integer> unusedReplicas,
      Set<Integer> agreeingHosts,
      ChainMarks marks,
      ChainMarks observedMarks,
      Set<Integer> confirmedShards,
      Set<Long> awaitedFaultIds,
      RepairReport repairs,
      List<TierRanges> tiers,
      List<String> addedHosts,
      int freeSlotCount,
      Load load,
      double sentRate)
      implements HostMessage {
    public Report {
      nodes = List.copyOf(nodes);
      tiers = List.copyOf(tiers);
      addedHosts = List.copyOf(addedHosts);
      nodesWithFiles = Set.copyOf(nodesWithFiles);
      unusedReplicas = Set.copyOf(unusedReplicas);
      agreeingHosts = Set.copyOf(agreeingHosts);
      awaitedFaultIds = Set.copyOf(awaitedFaultIds);
      confirmedShards = Set.copyOf(confirmedShards);
      requireNonNull(states, "states");
      requireNonNull(repairs, "repairs");
      requireNonNull(marks, "marks");
      requireNonNull(observedMarks, "observedMarks");
      requireNonNull(controls, "controls");
      requireNonNull(load, "load");
    }

    @Override
    public void checkBounds(HostList hosts, List<Integer> hostsByNode) {
      hosts.checkOtherHost(host);
      controls.checkBounds(hosts, hostsByNode);
      load.checkBounds(hosts, hostsByNode);
      tiers.forEach(tier -> checkRange("version", tier.version(), 0, Long.MAX_VALUE / 2));
      unusedReplicas.forEach(node -> checkRange("unused replica", node, 0, hostsByNode.size() - 1));
      agreeingHosts.forEach(
          other ->
              checkRange("agreeing host", other, 0, hosts.originalCount() + addedHosts.size() - 1));
      int metricCount = Metric.values().length;
      for (int node :
          Stream.of(
                  states.streamNodes(),
                  nodesWithFiles.stream(),
                  nodes.stream().map(NodeReport::node))
              .flatMap(stream -> stream)
              .toList()) {
        checkRange("node", node, 0, hostsByNode.size() - 1);
        int nodeHost = repairs.locations().getHost(node, hostsByNode);
        checkRange("host of node " + node, nodeHost, host, host);
      }
      for (NodeReport report : nodes) {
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
      checkRange("version", version, 0, Long.MAX_VALUE / 2);
    }

    boolean isNewerThan(Controls other) {
      return version != other.version ? version > other.version : name.compareTo(other.name) > 0;
    }
  }

  /** The rate of the whole chain's load. Every host takes the newest that it hears of. */
  record Load(long version, double requestsPerSecond) implements HostMessage {
    static final Load NONE = new Load(0, 0);

    /** Returns the load of {@code --load}, which every later command replaces. */
    static Load createInitial(double requestsPerSecond) {
      return new Load(0, requestsPerSecond);
    }

    @Override
    public void checkBounds(HostList hosts, List<Integer> hostsByNode) {
      checkRange("version", version, 0, Long.MAX_VALUE / 2);
      Validate.isTrue(
          Double.isFinite(requestsPerSecond) && requestsPerSecond >= 0,
          "requestsPerSecond must be finite and at least 0, got %s",
          requestsPerSecond);
    }

    boolean isNewerThan(Load other) {
      return version != other.version
          ? version > other.version
          : requestsPerSecond > other.requestsPerSecond;
    }
  }

  /** The nodes of a tier and their keys. Every host takes the newest that it hears of. */
  record TierRanges(long version, Tier tier, HashRanges ranges) {
    public TierRanges {
      requireNonNull(ranges, "ranges");
      Validate.isTrue(
          ChainMembership.TIERS.contains(tier),
          "tier must be in %s, got %s",
          ChainMembership.TIERS,
          tier);
    }

    boolean isNewerThan(TierRanges other) {
      return version != other.version
          ? version > other.version
          : !ranges.equals(other.ranges)
              && ranges.toString().compareTo(other.ranges.toString()) > 0;
    }
  }

  /**
   * The keys of a fault, in which no target is a role.
   *
   * @param hostsByTarget where the sender expects each target. That host applies the fault to it or
   *     fails, so a target that moves meanwhile is not skipped in silence
   */
  record FaultKeys(
      long id,
      String label,
      Map<String, String> keys,
      Map<Integer, Integer> hostsByTarget,
      boolean waitsForRemoval)
      implements HostMessage {
    public FaultKeys {
      requireNonNull(label, "label");
      hostsByTarget = Map.copyOf(hostsByTarget);
      Validate.noNullElements(keys.values(), "keys must have no null value");
    }
  }

  /** Asks which of {@code replicas} have intact files. The reply lists those. */
  record FileVerification(Set<Integer> replicas) implements HostMessage {
    public FileVerification {
      replicas = Set.copyOf(replicas);
    }

    @Override
    public void checkBounds(HostList hosts, List<Integer> hostsByNode) {
      replicas.forEach(node -> checkRange("replica", node, 0, hostsByNode.size() - 1));
    }
  }

  /** The reply to a fault or a switch: lines for the terminal, or the reason for its failure. */
  record Result(boolean isSuccess, String text) implements HostMessage {
    public Result {
      requireNonNull(text, "text");
    }
  }

  /** A node's latest sample, whose {@code nanoTime} is on the clock of its host. */
  record NodeReport(int node, long pid, long nanoTime, long ageNanos, List<Long> values) {
    public NodeReport {
      values = List.copyOf(values);
    }
  }
}
