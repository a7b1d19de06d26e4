package dev.marisol.testbed.up;

import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.store.replication.AwaitedReplicas;
import dev.marisol.services.tier.Metric;
import dev.marisol.testbed.cluster.ProcessCluster;
import dev.marisol.testbed.cluster.ProcessGroup;
import dev.marisol.testbed.fault.ActionExecutor;
import dev.marisol.testbed.fault.FaultInjector;
import dev.marisol.testbed.fault.Futures;
import dev.marisol.testbed.fault.LatestSamples.Sample;
import dev.marisol.testbed.scenario.Action;
import dev.marisol.testbed.scenario.Fault;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Carries out control requests, and answers in text for a terminal. Confined to the event loop. */
final class ClusterConsole {
  private static final Duration START_TIMEOUT = Duration.ofSeconds(30);
  private static final String ROW_FORMAT = "%-12s %8s  %-10s %12s %7s %10s %10s %10s%n";

  private final Scenario scenario;
  private final ProcessGroup group;
  private final ProcessCluster cluster;
  private final FaultInjector injector;
  private final ActionExecutor actions;
  private CompletableFuture<?> lastDiskDamage = Futures.getCompleted();
  private int nextFaultIndex;
  private int nextActionIndex;

  ClusterConsole(
      Scenario scenario,
      ControlSet controls,
      ProcessGroup group,
      ProcessCluster cluster,
      FaultInjector injector) {
    this.scenario = scenario;
    this.group = group;
    this.cluster = cluster;
    this.injector = injector;
    actions = new ActionExecutor(scenario, controls, injector, group.getRecorder()::recordEvent);
  }

  /** Throws {@link BadRequestException} or {@code ScenarioException} for an invalid request. */
  CompletableFuture<String> handleRequest(ControlRequest request) {
    if (request instanceof ControlRequest.SetControls change) {
      return setControls(change.controls());
    }
    return request instanceof ControlRequest.InjectFault injection
        ? injectFault(injection)
        : CompletableFuture.completedFuture(formatStatus());
  }

  private CompletableFuture<String> setControls(String name) {
    ControlSet controls;
    try {
      controls = ControlSet.parseSwitchTarget(name);
    } catch (IllegalArgumentException e) {
      throw new BadRequestException(String.valueOf(e.getMessage()), e);
    }
    return Futures.limitTime(
            group.getLoop(),
            START_TIMEOUT,
            "controls " + controls + " stay pending: the wait for a paused node",
            actions.executeAction(
                nextActionIndex++, new Action.SetControls(Duration.ZERO, controls)))
        .thenApply(done -> "controls are now %s%n".formatted(controls));
  }

  private CompletableFuture<String> injectFault(ControlRequest.InjectFault request) {
    String type = request.keys().get("type");
    if ("surge".equals(type) || "release".equals(type)) {
      throw new BadRequestException(type + " needs the load of marisol run; up generates none");
    }
    Fault fault = ScenarioDocument.parseFault(request.keys(), scenario);
    boolean damagesDisk =
        fault instanceof Fault.Restart restart && restart.disk() != Fault.Disk.KEEP;
    if (damagesDisk && !lastDiskDamage.isDone()) {
      throw new BadRequestException("disk must be keep until the last damaged replica is back");
    }
    CompletableFuture<FaultInjector.ActiveFault> started =
        injector
            .injectFault(nextFaultIndex++, fault)
            .thenCompose(
                active ->
                    injector
                        .endKills(fault instanceof Fault.Restart ? active.targetNodes() : Set.of())
                        .thenApply(done -> active));
    CompletableFuture<Void> removed = started.thenCompose(FaultInjector.ActiveFault::removed);
    if (damagesDisk) {
      lastDiskDamage = removed;
    }
    CompletableFuture<Void> applied =
        Futures.limitTime(
            group.getLoop(),
            START_TIMEOUT,
            fault.getLabel() + " stays pending: the wait for a role's holder or a paused node",
            started.thenCompose(FaultInjector.ActiveFault::applied));
    return applied
        .thenCompose(done -> request.waitsForRemoval() ? removed : applied)
        .thenCombine(
            started,
            (done, active) ->
                "%s %s %s%n"
                    .formatted(
                        Fault.formatType(fault.type()),
                        request.waitsForRemoval() ? "ended on" : "applied to",
                        active.targetNodes().stream()
                            .map(scenario.topology()::getNodeName)
                            .collect(Collectors.joining(", "))));
  }

  private String formatStatus() {
    Map<Integer, Sample> samplesByNode =
        group.getRecorder().getLatestSamples().getSamples().stream()
            .collect(Collectors.toMap(Sample::node, Function.identity()));
    StringBuilder table = new StringBuilder();
    table.append(
        ROW_FORMAT.formatted(
            "node", "pid", "state", "limit req/s", "queued", "backlog ms", "served", "shed"));
    cluster
        .getPids()
        .forEach((node, pid) -> table.append(formatRow(node, pid, samplesByNode.get(node))));
    for (Sample sample : new TreeMap<>(samplesByNode).values()) {
      long replicaMask = sample.getValue(Metric.STORE_AWAITED_REPLICAS);
      if (replicaMask != 0 && injector.isRunning(sample.node())) {
        table
            .append(AwaitedReplicas.describeWait(scenario.topology(), sample.node(), replicaMask))
            .append(System.lineSeparator());
      }
    }
    List<String> faults = new ArrayList<>(injector.listActiveFaults());
    injector
        .listKilledNodes()
        .forEach(node -> faults.add("kill " + scenario.topology().getNodeName(node)));
    return table
        + "controls: %s%nactive faults: %s%n"
            .formatted(
                actions.getControls(), faults.isEmpty() ? "none" : String.join("; ", faults));
  }

  private String formatRow(int node, long pid, @Nullable Sample sample) {
    String name = scenario.topology().getNodeName(node);
    if (sample == null) {
      return ROW_FORMAT.formatted(name, "-", "down", "-", "-", "-", "-", "-");
    }
    long capacity = sample.getValue(Metric.MEASURED_CAPACITY);
    return ROW_FORMAT.formatted(
        name,
        pid,
        describeState(sample),
        capacity > 0 ? Long.toString(capacity) : "-",
        sample.getValue(Metric.QUEUE_LENGTH),
        Duration.ofNanos(sample.getValue(Metric.BACKLOG_NANOS)).toMillis(),
        sample.getValue(Metric.SERVED),
        sample.getValue(Metric.SHED));
  }

  private String describeState(Sample sample) {
    if (!injector.isRunning(sample.node())) {
      return "paused";
    }
    if (scenario.topology().getTier(sample.node()) != Tier.STORE) {
      return "up";
    }
    if (sample.getValue(Metric.STORE_RECOVERING) == 1) {
      return "recovering";
    }
    return sample.getValue(Metric.STORE_LEADER) == 1 ? "leader" : "follower";
  }
}
