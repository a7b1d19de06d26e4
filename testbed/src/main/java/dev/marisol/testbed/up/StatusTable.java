package dev.marisol.testbed.up;

import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import dev.marisol.services.store.replication.AwaitedReplicas;
import dev.marisol.services.store.replication.DirectoryConflict;
import dev.marisol.services.tier.Metric;
import dev.marisol.testbed.fault.FaultInjector;
import dev.marisol.testbed.fault.LatestSamples.Sample;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Formats the nodes, controls and faults of a cluster for {@code marisol status}. */
record StatusTable(Topology topology, FaultInjector injector, IntPredicate isRunning) {
  private static final String ROW_FORMAT = "%-12s %8s  %-10s %12s %7s %10s %10s %10s%n";

  String formatStatus(ControlSet controls, Collection<Sample> samples, List<String> notes) {
    Map<Integer, Sample> samplesByNode =
        samples.stream().collect(Collectors.toMap(Sample::node, Function.identity()));
    StringBuilder table = new StringBuilder();
    table.append(
        ROW_FORMAT.formatted(
            "node", "pid", "state", "limit req/s", "queued", "backlog ms", "served", "shed"));
    for (int node = 0; node < topology.countNodes(); node++) {
      table.append(formatRow(node, samplesByNode.get(node)));
    }
    for (Sample sample : new TreeMap<>(samplesByNode).values()) {
      long replicaMask = sample.getValue(Metric.STORE_AWAITED_REPLICAS);
      if (replicaMask != 0 && isRunning.test(sample.node())) {
        table
            .append(AwaitedReplicas.describeWait(topology, sample.node(), replicaMask))
            .append(System.lineSeparator());
      }
    }
    Stream.concat(ConflictMonitor.describeConflicts(topology, samples).stream(), notes.stream())
        .forEach(line -> table.append(line).append(System.lineSeparator()));
    List<String> faults = new ArrayList<>(injector.listActiveFaults());
    injector.listKilledNodes().forEach(node -> faults.add("kill " + topology.getNodeName(node)));
    return table
        + "controls: %s%nactive faults: %s%n"
            .formatted(controls, faults.isEmpty() ? "none" : String.join("; ", faults));
  }

  private String formatRow(int node, @Nullable Sample sample) {
    String name = topology.getNodeName(node);
    if (sample == null) {
      return ROW_FORMAT.formatted(name, "-", "down", "-", "-", "-", "-", "-");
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

  private String describeState(Sample sample) {
    if (!isRunning.test(sample.node())) {
      return "paused";
    }
    if (topology.getTier(sample.node()) != Tier.STORE) {
      return "up";
    }
    if (ConflictMonitor.getConflict(sample) != DirectoryConflict.NONE) {
      return "conflict";
    }
    if (sample.getValue(Metric.STORE_RECOVERING) == 1) {
      return "recovering";
    }
    return sample.getValue(Metric.STORE_LEADER) == 1 ? "leader" : "follower";
  }
}
