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
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Carries out control requests, and answers in text for a terminal. Confined to the event loop. */
final class ClusterConsole {
  private static final Duration START_TIMEOUT = Duration.ofSeconds(30);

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
    return new StatusTable(scenario.topology(), injector)
        .formatStatus(
            actions.getControls(),
            group.getRecorder().getLatestSamples().getSamples(),
            cluster.getPids(),
            cluster.describeFailures());
  }
}
