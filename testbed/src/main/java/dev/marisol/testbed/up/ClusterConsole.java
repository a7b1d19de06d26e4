package dev.marisol.testbed.up;

import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.cluster.ProcessCluster;
import dev.marisol.testbed.cluster.ProcessGroup;
import dev.marisol.testbed.fault.ActionExecutor;
import dev.marisol.testbed.fault.FaultInjector;
import dev.marisol.testbed.fault.Futures;
import dev.marisol.testbed.scenario.Action;
import dev.marisol.testbed.scenario.Fault;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Carries out control requests, and answers in text for a terminal. Confined to the event loop. */
final class ClusterConsole {
  private static final Duration START_TIMEOUT = Duration.ofSeconds(30);

  /** Longer than another host waits for its own nodes, so that its reason arrives. */
  private static final Duration FORWARD_TIMEOUT = START_TIMEOUT.multipliedBy(2);

  private final Scenario scenario;
  private final ProcessGroup group;
  private final ProcessCluster cluster;
  private final FaultInjector injector;
  private final ActionExecutor actions;
  private final OtherHosts otherHosts;
  private HostMessage.Controls latestControls;
  private CompletableFuture<Void> latestSwitch = Futures.getCompleted();
  private CompletableFuture<?> lastDiskDamage = Futures.getCompleted();
  private int nextFaultIndex;
  private int nextActionIndex;

  ClusterConsole(
      Scenario scenario,
      ControlSet controls,
      ProcessGroup group,
      ProcessCluster cluster,
      FaultInjector injector,
      OtherHosts otherHosts) {
    this.otherHosts = otherHosts;
    latestControls = new HostMessage.Controls(0, controls.name());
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
    HostMessage.Controls change = new HostMessage.Controls(latestControls.version() + 1, name);
    return Futures.limitTime(
            group.getLoop(),
            START_TIMEOUT,
            "controls " + controls + " stay pending: the wait for a paused node",
            adoptControls(change).copy())
        .thenCombine(
            otherHosts.forwardRequest(change, FORWARD_TIMEOUT, Set.of()),
            (done, unconfirmed) -> "controls are now %s%n%s".formatted(controls, unconfirmed));
  }

  /** Switches this host's nodes to {@code change} unless they have it, or a newer one, already. */
  CompletableFuture<Void> adoptControls(HostMessage.Controls change) {
    if (change.isNewerThan(latestControls)) {
      Action action =
          new Action.SetControls(Duration.ZERO, ControlSet.parseSwitchTarget(change.name()));
      latestControls = change;
      latestSwitch = actions.executeAction(nextActionIndex++, action);
    }
    return latestSwitch;
  }

  private CompletableFuture<String> injectFault(ControlRequest.InjectFault request) {
    Fault fault = parseFault(request.keys());
    if (damagesDisk(fault)
        && (!lastDiskDamage.isDone()
            || otherHosts.listReports().stream().anyMatch(HostMessage.Report::damagesDisk))) {
      throw new BadRequestException("disk must be keep until the last damaged replica is back");
    }
    return otherHosts.equals(OtherHosts.NONE)
        ? applyFault(new HostMessage.FaultKeys(request.keys(), request.waitsForRemoval()))
        : injectOnAllHosts(request, fault);
  }

  /** Roles are resolved here, so that every host applies the fault to the same nodes. */
  private CompletableFuture<String> injectOnAllHosts(
      ControlRequest.InjectFault request, Fault fault) {
    var targets = injector.resolveTargets("target", fault.targets());
    var fromNodes = injector.resolveTargets("from", fault.from());
    return Futures.limitTime(
            group.getLoop(),
            START_TIMEOUT,
            fault.getLabel() + " was not applied: the wait for a role's holder",
            CompletableFuture.allOf(targets, fromNodes))
        .thenCompose(
            resolved -> {
              Map<String, String> keys = new LinkedHashMap<>(request.keys());
              keys.replace("target", "[" + joinNames(targets.join()) + "]");
              keys.replace("from", "[" + joinNames(fromNodes.join()) + "]");
              var message = new HostMessage.FaultKeys(keys, request.waitsForRemoval());
              return applyFault(message)
                  .thenCombine(
                      otherHosts.forwardRequest(
                          message, FORWARD_TIMEOUT.plus(fault.duration()), targets.join()),
                      String::concat);
            });
  }

  private Fault parseFault(Map<String, String> keys) {
    String type = keys.get("type");
    if ("surge".equals(type) || "release".equals(type)) {
      throw new BadRequestException(type + " needs the load of marisol run; up generates none");
    }
    if ("external".equals(type)) {
      throw new BadRequestException(
          "external declares a fault to the checker of marisol run; up has none");
    }
    return ScenarioDocument.parseFault(keys, scenario);
  }

  private static boolean damagesDisk(Fault fault) {
    return fault instanceof Fault.Restart restart && restart.disk() != Fault.Disk.KEEP;
  }

  /** Applies this host's share of a fault. */
  CompletableFuture<String> applyFault(HostMessage.FaultKeys request) {
    Fault fault = parseFault(request.keys());
    CompletableFuture<FaultInjector.ActiveFault> started =
        injector
            .injectFault(nextFaultIndex++, fault)
            .thenCompose(
                active ->
                    injector
                        .endKills(fault instanceof Fault.Restart ? active.targetNodes() : Set.of())
                        .thenApply(done -> active));
    CompletableFuture<Void> removed = started.thenCompose(FaultInjector.ActiveFault::removed);
    if (damagesDisk(fault)) {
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
                        joinNames(active.targetNodes())));
  }

  /** Records that another host has started {@code nodes} anew. */
  void forgetKills(Set<Integer> nodes) {
    var unused = injector.endKills(nodes);
  }

  /** A node's own host knows best: this one may have missed a fault. */
  boolean isRunning(int node) {
    return otherHosts.listReports().stream()
        .flatMap(report -> report.nodes().stream())
        .filter(report -> report.node() == node)
        .map(HostMessage.NodeReport::isRunning)
        .findFirst()
        .orElse(injector.isRunning(node));
  }

  HostMessage.Report createReport(int host, long incarnation, List<HostMessage.NodeReport> nodes) {
    return new HostMessage.Report(
        host,
        incarnation,
        nodes,
        cluster.describeFailures(),
        latestControls,
        !lastDiskDamage.isDone());
  }

  private String joinNames(Set<Integer> nodes) {
    return nodes.stream().map(scenario.topology()::getNodeName).collect(Collectors.joining(", "));
  }

  private String formatStatus() {
    List<String> notes = new ArrayList<>(cluster.describeFailures());
    otherHosts.listReports().forEach(report -> notes.addAll(report.failures()));
    notes.addAll(otherHosts.describeHosts());
    return new StatusTable(scenario.topology(), injector, this::isRunning)
        .formatStatus(
            actions.getControls(), group.getRecorder().getLatestSamples().getSamples(), notes);
  }
}
