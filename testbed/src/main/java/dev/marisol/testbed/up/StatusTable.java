package dev.marisol.testbed.up;

import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import dev.marisol.services.store.replication.AwaitedReplicas;
import dev.marisol.services.store.replication.DirectoryConflict;
import dev.marisol.services.tier.Metric;
import dev.marisol.testbed.fault.LatestSamples.Sample;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Formats the nodes, controls and faults of a cluster for {@code marisol status}.
 *
 * @param hasNode whether a node belongs to the chain, which scaling changes
 * @param isCurrent whether a sample is recent enough to show its node's present state
 */
record StatusTable(
    Topology topology,
    Predicate<Integer> hasNode,
    NodeStates states,
    Collection<Sample> samples,
    Predicate<Sample> isCurrent) {
  private static final String ROW_FORMAT = "%-12s %8s  %-10s %12s %7s %10s %10s %10s%n";

  String formatStatus(ControlSet controls, List<String> conflicts, List<String> notes) {
    Map<Integer, Sample> samplesByNode =
        samples.stream().collect(Collectors.toMap(Sample::node, Function.identity()));
    StringBuilder table = new StringBuilder();
    table.append(
        ROW_FORMAT.formatted(
            "node", "pid", "state", "limit req/s", "queued", "backlog ms", "served", "shed"));
    Stream.of(Tier.values())
        .flatMap(tier -> topology.listSlots(tier).stream())
        .filter(hasNode)
        .forEach(node -> table.append(formatRow(node, samplesByNode.get(node))));
    for (Sample sample : new TreeMap<>(samplesByNode).values()) {
      long replicaMask = sample.getValue(Metric.STORE_AWAITED_REPLICAS);
      if (replicaMask != 0 && isResponsive(sample)) {
        table
            .append(AwaitedReplicas.describeWait(topology, sample.node(), replicaMask))
            .append(System.lineSeparator());
      }
    }
    Stream.of(conflicts, states.failures(), notes)
        .flatMap(List::stream)
        .forEach(line -> table.append(line).append(System.lineSeparator()));
    List<String> faults = states.listFaultLabels(topology);
    return table
        + "controls: %s%nactive faults: %s%n"
            .formatted(controls, faults.isEmpty() ? "none" : String.join("; ", faults));
  }

  private String formatRow(int node, @Nullable Sample sample) {
    String name = topology.getNodeName(node);
    if (sample == null) {
      return ROW_FORMAT.formatted(name, "-", "down", "-", "-", "-", "-", "-");
    }
    if (!isResponsive(sample)) {
      String state = states.stopped().contains(node) ? "paused" : "silent";
      return ROW_FORMAT.formatted(name, sample.incarnation(), state, "-", "-", "-", "-", "-");
    }
    long capacity = sample.getValue(Metric.MEASURED_CAPACITY);
    return ROW_FORMAT.formatted(
        name,
        sample.incarnation(),
        describeState(sample),
        capacity > 0 ? Long.toString(capacity) : "-",
        sample.getValue(Metric.QUEUE_LENGTH),
        Duration.ofNanos(sample.getValue(Metric.BACKLOG_NANOS)).toMillis(),
        sample.getValue(Metric.SERVED),
        sample.getValue(Metric.SHED));
  }

  private boolean isResponsive(Sample sample) {
    return isCurrent.test(sample) && !states.stopped().contains(sample.node());
  }

  private boolean hasSuccessor(Sample leader) {
    return samples.stream()
        .anyMatch(
            other ->
                other.getValue(Metric.STORE_LEADER) == 1
                    && topology.getShard(other.node()) == topology.getShard(leader.node())
                    && other.getValue(Metric.STORE_TERM) > leader.getValue(Metric.STORE_TERM));
  }

  private String describeState(Sample sample) {
    if (topology.getTier(sample.node()) != Tier.STORE) {
      return "up";
    }
    if (ConflictMonitor.getConflict(sample) != DirectoryConflict.NONE) {
      return "conflict";
    }
    if (sample.getValue(Metric.STORE_RECOVERING) == 1) {
      return "recovering";
    }
    if (sample.getValue(Metric.STORE_LEADER) == 0) {
      return "follower";
    }
    return hasSuccessor(sample) ? "deposed" : "leader";
  }
}
