package dev.marisol.testbed.up;

import dev.marisol.checker.events.Fault;
import dev.marisol.peers.PeerPresets;
import dev.marisol.services.membership.ChainMembership;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import dev.marisol.testbed.cluster.ClusterLayout;
import dev.marisol.testbed.cluster.LiveLoad;
import dev.marisol.testbed.cluster.ProcessCluster;
import dev.marisol.testbed.cluster.ProcessGroup;
import dev.marisol.testbed.fault.ActionExecutor;
import dev.marisol.testbed.fault.FaultInjector;
import dev.marisol.testbed.repair.RepairCoordinator;
import dev.marisol.testbed.report.ControlPanel;
import dev.marisol.testbed.run.PinnedDirectory;
import dev.marisol.testbed.scenario.Action;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.Target;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Carries out control requests, and answers in text for a terminal. Confined to the event loop. */
final class ClusterConsole {
  private final Scenario scenario;
  private final ClusterLayout layout;
  private final PinnedDirectory directory;
  private final LocalNodes nodes;
  private final LiveFaults faults;
  private final ActionExecutor actions;
  private final LiveScaling scaling;
  private final ConflictMonitor conflicts;
  private final RepairCoordinator repairs;
  private final LiveMembership membership;
  private final OtherHosts otherHosts;
  private final ChainLoad load;
  private HostMessage.Controls latestControls;
  private CompletableFuture<String> latestSwitch = CompletableFuture.completedFuture("");
  private int nextActionIndex;

  ClusterConsole(
      Scenario scenario,
      ControlSet controls,
      ClusterLayout layout,
      ProcessGroup group,
      ProcessCluster cluster,
      FaultInjector injector,
      ConflictMonitor conflicts,
      RepairCoordinator repairs,
      LiveMembership membership,
      OtherHosts otherHosts,
      LiveLoad localLoad) {
    this.membership = membership;
    this.repairs = repairs;
    this.conflicts = conflicts;
    this.otherHosts = otherHosts;
    latestControls = new HostMessage.Controls(0, controls.name());
    this.scenario = scenario;
    this.layout = layout;
    directory = group.getDirectory();
    nodes =
        new LocalNodes(
            scenario.topology(),
            group.getLoop(),
            group.getRecorder().getLatestSamples(),
            cluster,
            injector);
    faults = new LiveFaults(scenario, layout, nodes, otherHosts);
    actions = new ActionExecutor(scenario, controls, injector, group.getRecorder()::recordEvent);
    HostQuorum quorum =
        new HostQuorum(
            layout.hostIndex(),
            membership::countHosts,
            host -> repairs.getReport().locations().isRetired(host),
            otherHosts);
    scaling =
        new LiveScaling(
            scenario, layout, nodes, actions, () -> nextActionIndex++, membership, quorum);
    load = new ChainLoad(layout, localLoad, quorum, group.getRecorder(), () -> nextActionIndex++);
  }

  ChainLoad getLoad() {
    return load;
  }

  LiveScaling getScaling() {
    return scaling;
  }

  LiveFaults getFaults() {
    return faults;
  }

  HostMessage.Controls getLatestControls() {
    return latestControls;
  }

  /** Throws {@link BadRequestException} or {@code ScenarioException} for an invalid request. */
  CompletableFuture<String> handleRequest(ControlRequest request) {
    if (request instanceof ControlRequest.ReadClock reading) {
      if (!directory.getKey().equals(reading.directoryKey())) {
        throw new BadRequestException(
            "no cluster is up in this directory: its %s is a copy of that in %s"
                .formatted(ControlEndpoint.FILE_NAME, directory.getPath().toAbsolutePath()));
      }
      return CompletableFuture.completedFuture(Long.toString(nodes.loop().nanoTime()));
    }
    if (request instanceof ControlRequest.DescribeStore) {
      return CompletableFuture.completedFuture(StoreDescription.CODEC.encode(describeStore()));
    }
    if (request instanceof ControlRequest.SetControls change) {
      return otherHosts
          .refreshReports()
          .thenCompose(
              reports -> {
                requireUnexpired(change.expiryNanos());
                return setControls(change.controls(), reports);
              });
    }
    if (request instanceof ControlRequest.SetRetired change) {
      return otherHosts.refreshReports().thenApply(reports -> setRetired(change));
    }
    if (request instanceof ControlRequest.ScaleTier change) {
      return otherHosts
          .refreshReports()
          .thenCompose(
              reports -> {
                requireUnexpired(change.expiryNanos());
                requireDirectory();
                return scaling.scaleTier(change.tier(), change.count(), reports);
              });
    }
    if (request instanceof ControlRequest.SetLoad change) {
      return otherHosts
          .refreshReports()
          .thenCompose(
              reports -> {
                requireUnexpired(change.expiryNanos());
                requireDirectory();
                return load.setRate(LoadRate.parseRate(change.rate(), scenario), reports);
              });
    }
    if (request instanceof ControlRequest.InjectFault injection) {
      requireUnexpired(injection.expiryNanos());
      requireDirectory();
      return faults.injectFault(injection, injection.expiryNanos());
    }
    return otherHosts
        .refreshReports()
        .thenApply(
            reports ->
                new StatusTable(
                        scenario.topology(),
                        nodes.injector().getScaler()::hasNode,
                        faults.getLocalStates().mergeReports(reports),
                        nodes.samples().getSamples(),
                        nodes::isCurrent)
                    .formatStatus(
                        actions.getControls(),
                        conflicts.describeConflicts(),
                        Stream.concat(
                                otherHosts
                                    .describeHosts(nodes.injector().getScaler()::hasNode)
                                    .stream(),
                                Stream.concat(
                                    repairs.describeRepairs().stream(),
                                    load.describeLoad(reports).stream()))
                            .toList()));
  }

  /** Returns what the forms of the live page show. */
  ControlPanel describePanel() {
    Topology topology = scenario.topology();
    Map<String, Integer> nodeCountsByTier = new LinkedHashMap<>();
    List<String> targets = new ArrayList<>();
    for (Tier tier : Tier.values()) {
      List<Integer> members =
          topology.listSlots(tier).stream().filter(nodes.injector().getScaler()::hasNode).toList();
      if (ChainMembership.TIERS.contains(tier)) {
        nodeCountsByTier.put(tier.getName(), members.size());
      }
      targets.add(tier.getName());
      members.forEach(node -> targets.add(topology.getNodeName(node)));
    }
    for (int shard = 0; shard < topology.storeShards(); shard++) {
      targets.addAll(List.of("store-" + shard, "store-" + shard + "-leader"));
    }
    return new ControlPanel(
        nodes.loop().nanoTime() + ControlClient.REQUEST_LIFETIME.toNanos(),
        load.getLatestLoad().requestsPerSecond(),
        LoadRate.getScenarioRate(scenario),
        load.hasFailed(),
        actions.getControls().name(),
        nodeCountsByTier,
        targets);
  }

  private StoreDescription describeStore() {
    Topology topology = scenario.topology();
    return new StoreDescription(
        DataLayout.fromScenario(scenario),
        scenario.yaml(),
        layout.token(),
        layout.addresses(),
        IntStream.range(0, topology.storeShards())
            .mapToObj(shard -> Target.parse("store-" + shard, topology).nodeIndexes())
            .toList());
  }

  private String setRetired(ControlRequest.SetRetired change) {
    requireUnexpired(change.expiryNanos());
    int host =
        IntStream.range(0, membership.countHosts())
            .filter(index -> Fault.formatHost(index).equals(change.host()))
            .findAny()
            .orElseThrow(
                () ->
                    new BadRequestException(
                        "HOST must be from host-0 to %s, got %s"
                            .formatted(
                                Fault.formatHost(membership.countHosts() - 1), change.host())));
    try {
      repairs.setRetired(host, change.isRetired());
    } catch (IllegalArgumentException refusal) {
      throw new BadRequestException(String.valueOf(refusal.getMessage()), refusal);
    }
    return change.isRetired()
        ? "%s is retired; stop it once marisol status shows that it has 0 replicas left%n"
            .formatted(change.host())
        : "%s takes replicas again%n".formatted(change.host());
  }

  private void requireDirectory() {
    if (!directory.isAtPath()) {
      throw new BadRequestException(
          "the chain's directory was moved; move it back to "
              + directory.getPath().toAbsolutePath());
    }
  }

  private void requireUnexpired(long expiryNanos) {
    if (nodes.loop().nanoTime() >= expiryNanos) {
      throw new NotReadyException("the request expired before the cluster read it");
    }
  }

  private CompletableFuture<String> setControls(String name, List<HostMessage.Report> reports) {
    try {
      PeerPresets.validateSettings(scenario.toChainSettings(ControlSet.parseSwitchTarget(name)));
    } catch (IllegalArgumentException e) {
      throw new BadRequestException(String.valueOf(e.getMessage()), e);
    }
    long lastVersion =
        reports.stream()
            .mapToLong(report -> report.controls().version())
            .reduce(latestControls.version(), Math::max);
    HostMessage.Controls change =
        new HostMessage.Controls(HostMessage.createVersion(lastVersion), name);
    return adoptControls(change)
        .thenCombine(
            otherHosts.forwardChange(change, LiveFaults.FORWARD_TIMEOUT),
            (localNotes, remoteNotes) ->
                "controls are now %s%n%s%s".formatted(name, localNotes, remoteNotes));
  }

  /** Switches this host's nodes to {@code change} unless they have it, or a newer one, already. */
  CompletableFuture<String> adoptControls(HostMessage.Controls change) {
    if (change.isNewerThan(latestControls)) {
      Action action =
          new Action.SetControls(Duration.ZERO, ControlSet.parseSwitchTarget(change.name()));
      Map<Integer, String> knownFailures = nodes.cluster().getFailures();
      latestControls = change;
      latestSwitch =
          nodes
              .waitForNodes(
                  actions.executeAction(nextActionIndex++, action), LocalNodes.CONFIRMATION_TIMEOUT)
              .thenApply(
                  notes -> {
                    nodes.requireNoFailure(nodes.cluster().listLocalSlots(), knownFailures);
                    return notes;
                  });
    }
    return latestSwitch;
  }
}
