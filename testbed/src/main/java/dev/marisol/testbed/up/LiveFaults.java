package dev.marisol.testbed.up;

import dev.marisol.checker.events.FaultType;
import dev.marisol.services.settings.Tier;
import dev.marisol.testbed.cluster.ClusterLayout;
import dev.marisol.testbed.fault.DiskGuard;
import dev.marisol.testbed.fault.FaultInjector;
import dev.marisol.testbed.fault.Futures;
import dev.marisol.testbed.fault.HostGroup;
import dev.marisol.testbed.fault.TargetResolver;
import dev.marisol.testbed.scenario.Fault;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testbed.scenario.Target;
import dev.marisol.testbed.up.HostMessage.FaultKeys;
import dev.marisol.testbed.up.HostMessage.Report;
import dev.marisol.testbed.up.NodeStates.FaultSummary;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.exception.ExceptionUtils;

/**
 * Applies the faults of {@code marisol fault}. Each is applied or refused before its request
 * expires; none is queued. Confined to the event loop.
 */
final class LiveFaults {
  private static final Duration REMOVAL_TIMEOUT = Duration.ofMinutes(5);

  /** Longer than another host waits for its own nodes, so that its reason arrives. */
  static final Duration FORWARD_TIMEOUT = LocalNodes.CONFIRMATION_TIMEOUT.multipliedBy(2);

  private final Scenario scenario;
  private final ClusterLayout layout;
  private final LocalNodes nodes;
  private final OtherHosts otherHosts;
  private final SecureRandom random = new SecureRandom();

  /** With the nodes that each acts on. A partition or a drain acts on those of every host. */
  private final Map<FaultSummary, Predicate<Integer>> activeFaults = new LinkedHashMap<>();

  private final List<Integer> reservedDisks = new ArrayList<>();
  private int nextFaultIndex;

  LiveFaults(Scenario scenario, ClusterLayout layout, LocalNodes nodes, OtherHosts otherHosts) {
    this.layout = layout;
    this.scenario = scenario;
    this.nodes = nodes;
    this.otherHosts = otherHosts;
  }

  NodeStates getLocalStates() {
    // A host that only keeps a replica's fault for a possible move cannot tell whether it lasts.
    List<FaultSummary> effectiveFaults =
        activeFaults.entrySet().stream()
            .filter(entry -> nodes.cluster().listLocalSlots().stream().anyMatch(entry.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    return nodes.getStates(effectiveFaults, reservedDisks);
  }

  /** Returns the labels of the active faults of which this host has no share. */
  Set<String> listRemoteLabels() {
    NodeStates states = getLocalStates();
    Set<String> labels =
        new TreeSet<>(
            states
                .mergeReports(otherHosts.listRecentReports())
                .listFaultLabels(scenario.topology()));
    states.listFaultLabels(scenario.topology()).forEach(labels::remove);
    return labels;
  }

  CompletableFuture<Set<Integer>> verifyLocalFiles(Set<Integer> replicas) {
    return nodes.verifyFiles(replicas);
  }

  /**
   * Applies a fault on every host that has a share of it, but on none after {@code expiryNanos}.
   */
  CompletableFuture<String> injectFault(ControlRequest.InjectFault request, long expiryNanos) {
    Fault fault = parseFault(request.keys());
    return verifyFiles(fault)
        .thenCompose(verified -> injectVerifiedFault(request, fault, verified, expiryNanos));
  }

  /**
   * Completes with the replicas that have intact files, in the shards that {@code fault} damages.
   */
  private CompletableFuture<Set<Integer>> verifyFiles(Fault fault) {
    Set<Integer> replicas =
        fault.damagesDisk()
            ? Set.copyOf(DiskGuard.listShardReplicas(scenario.topology(), fault.targets()))
            : Set.of();
    return nodes
        .verifyFiles(replicas)
        .thenCombine(
            otherHosts.verifyFiles(replicas),
            (local, remote) ->
                Stream.concat(local.stream(), remote.stream()).collect(Collectors.toSet()));
  }

  private CompletableFuture<String> injectVerifiedFault(
      ControlRequest.InjectFault request, Fault fault, Set<Integer> verified, long expiryNanos) {
    return otherHosts
        .refreshReports()
        .thenCompose(
            reports -> {
              // Roles are resolved here, so that every host applies the fault to the same nodes.
              NodeStates states = getLocalStates().mergeReports(reports).limitIntactTo(verified);
              Set<Integer> targets = resolveTargets(fault, fault.targets(), states);
              Map<String, String> keys = new LinkedHashMap<>(request.keys());
              keys.replace("target", formatList(targets));
              keys.replace("from", formatList(resolveTargets(fault, fault.from(), states)));
              FaultKeys message =
                  new FaultKeys(
                      random.nextLong(),
                      fault.getLabel(),
                      keys,
                      targets.stream()
                          .collect(Collectors.toMap(node -> node, layout.hostsByNode()::get)),
                      request.waitsForRemoval());
              otherHosts.requireHosts(targets, reports);
              requireApplicable(message, states);
              Set<Integer> affected = requireAffectedNodes(fault, targets, states);
              Duration timeout =
                  request.waitsForRemoval()
                      ? FORWARD_TIMEOUT.plus(fault.duration()).plus(REMOVAL_TIMEOUT)
                      : FORWARD_TIMEOUT;
              return applyShare(message, latestReports -> nodes.loop().nanoTime() < expiryNanos)
                  // Other hosts may have applied their shares, so the client must not repeat the
                  // request.
                  .exceptionallyCompose(
                      failure ->
                          CompletableFuture.failedFuture(
                              new IOException(
                                  ExceptionUtils.getRootCause(failure).getMessage(), failure)))
                  .thenCombine(
                      otherHosts.forwardFault(
                          message, targets, involvesAllHosts(fault), expiryNanos, timeout),
                      (localNotes, remoteNotes) ->
                          "%s %s %s%n%s%s%s"
                              .formatted(
                                  Fault.formatType(fault.type()),
                                  request.waitsForRemoval() ? "ended on" : "applied to",
                                  nodes.joinNames(affected),
                                  describeSkippedNodes(targets, affected),
                                  localNotes,
                                  remoteNotes));
            });
  }

  /**
   * Applies this host's share of a fault. It reports the disks that it will damage as not intact
   * before it asks for the others' reports, so of two hosts that race, one sees the other's.
   *
   * @param isAwaited whether, by the latest reports, the command still waits for this fault
   */
  CompletableFuture<String> applyShare(FaultKeys request, Predicate<List<Report>> isAwaited) {
    Fault fault = parseFault(request.keys());
    Set<Integer> targets =
        collectTargets(fault).stream()
            .filter(node -> request.hostsByTarget().getOrDefault(node, -1) == layout.hostIndex())
            .collect(Collectors.toCollection(TreeSet::new));
    if (targets.isEmpty() && !involvesAllHosts(fault)) {
      return CompletableFuture.completedFuture("");
    }
    Set<Integer> damagedDisks = fault.damagesDisk() ? targets : Set.of();
    reservedDisks.addAll(damagedDisks);
    return otherHosts
        .refreshReports()
        .thenCompose(
            reports -> {
              damagedDisks.forEach(reservedDisks::remove);
              requireLocalTargets(request, targets);
              if (!isAwaited.test(reports)) {
                throw new CompletionException(
                    new IOException(request.label() + " was not applied: the request expired"));
              }
              NodeStates states = getLocalStates();
              requireNoTransition(request, targets, states);
              requireIntactMajority(request, fault, states.mergeReports(reports));
              return startShare(request, fault, targets);
            });
  }

  private CompletableFuture<String> startShare(
      FaultKeys request, Fault fault, Set<Integer> targets) {
    Map<String, String> localKeys = new LinkedHashMap<>(request.keys());
    localKeys.put("target", formatList(targets));
    Fault share = involvesAllHosts(fault) ? fault : parseFault(localKeys);
    boolean isRestart = fault instanceof Fault.Restart;
    Map<Integer, String> knownFailures = isRestart ? Map.of() : nodes.cluster().getFailures();
    // Without a role, a fault starts at once.
    FaultInjector.ActiveFault active = nodes.injector().injectFault(nextFaultIndex++, share).join();
    CompletableFuture<Void> applied =
        CompletableFuture.allOf(
            active.applied(), nodes.injector().endKills(isRestart ? targets : Set.of()));
    FaultSummary summary = new FaultSummary(request.id(), request.label(), fault.damagesDisk());
    activeFaults.put(
        summary, actsOnAllHosts(fault) ? node -> true : collectTargets(share)::contains);
    CompletableFuture<Void> removed = active.removed().thenRun(() -> activeFaults.remove(summary));
    UnaryOperator<String> checkTargets =
        notes -> {
          nodes.requireNoFailure(targets, knownFailures);
          return notes;
        };
    CompletableFuture<String> result =
        nodes.waitForNodes(applied, LocalNodes.CONFIRMATION_TIMEOUT).thenApply(checkTargets);
    if (!request.waitsForRemoval()) {
      return result;
    }
    CompletableFuture<Void> due = Futures.sleep(nodes.loop(), fault.duration().toNanos());
    return result
        .thenCompose(notes -> due)
        .thenCompose(
            elapsed ->
                isRestart || fault instanceof Fault.Drain
                    ? Futures.limitTime(
                        nodes.loop(),
                        REMOVAL_TIMEOUT,
                        "the start of " + nodes.joinNames(targets),
                        removed.thenApply(started -> ""))
                    : nodes.waitForNodes(removed, LocalNodes.CONFIRMATION_TIMEOUT))
        .thenApply(checkTargets);
  }

  /** The senders enforce a partition and the callers avoid a drained node, on whichever host. */
  private static boolean actsOnAllHosts(Fault fault) {
    return fault instanceof Fault.Partition || fault instanceof Fault.Drain;
  }

  /** Any host may become that of a replica, whose faults go on unless they act on its process. */
  private static boolean involvesAllHosts(Fault fault) {
    return switch (fault.type()) {
      case KILL, RESTART, PAUSE -> false;
      default ->
          actsOnAllHosts(fault)
              || fault.targets().stream().anyMatch(target -> target.tier() == Tier.STORE);
    };
  }

  private void requireApplicable(FaultKeys request, NodeStates states) {
    Fault fault = parseFault(request.keys());
    requireIntactMajority(request, fault, states);
    Set<Integer> targets = collectTargets(fault);
    requireNoTransition(request, targets, states);
    for (Target target : fault instanceof Fault.Drain ? fault.targets() : List.<Target>of()) {
      if (nodes.injector().getScaler().getHomeRanges(target.tier()).listOwners().stream()
          .map(index -> scenario.topology().getNodeIndex(target.tier(), index))
          .noneMatch(node -> !targets.contains(node) && nodes.canServe(node, states))) {
        throw new BadRequestException(
            "%s was not applied: it must leave a node of the %s tier running, to take the traffic"
                .formatted(request.label(), target.tier().getName()));
      }
    }
  }

  /**
   * Returns the {@code targets} on which {@code fault} takes effect now, and refuses it if there is
   * none. A kill and a restart decide when a node has a process. Every other type acts on one.
   */
  private Set<Integer> requireAffectedNodes(Fault fault, Set<Integer> targets, NodeStates states) {
    if (fault.type() == FaultType.KILL || fault.type() == FaultType.RESTART) {
      return targets;
    }
    Set<Integer> affected =
        targets.stream().filter(node -> !states.down().contains(node)).collect(Collectors.toSet());
    if (affected.isEmpty()) {
      throw new BadRequestException(
          "%s was not applied: no process runs for %s"
              .formatted(fault.getLabel(), nodes.joinNames(targets)));
    }
    return affected;
  }

  /** Returns a line that names the {@code targets} that are not {@code affected}, if any. */
  private String describeSkippedNodes(Set<Integer> targets, Set<Integer> affected) {
    List<Integer> skipped = targets.stream().filter(node -> !affected.contains(node)).toList();
    return skipped.isEmpty()
        ? ""
        : "no process runs for %s; one that starts while the fault lasts gets it too%n"
            .formatted(nodes.joinNames(skipped));
  }

  /** A repair or a resize may have taken a target from this host since the fault was sent. */
  private void requireLocalTargets(FaultKeys request, Set<Integer> targets) {
    Set<Integer> absentNodes = new TreeSet<>(targets);
    absentNodes.removeAll(nodes.selectNodes(targets::contains));
    if (!absentNodes.isEmpty()) {
      throw new NotReadyException(
          "%s was not applied: %s has just been moved or removed"
              .formatted(request.label(), nodes.joinNames(absentNodes)));
    }
  }

  /** An operation would wait for the one in progress, and so take effect at an unknown time. */
  private void requireNoTransition(FaultKeys request, Set<Integer> targets, NodeStates states) {
    List<Integer> busyNodes = targets.stream().filter(states.inTransition()::contains).toList();
    if (!busyNodes.isEmpty()) {
      throw new NotReadyException(
          "%s was not applied: %s is still starting or stopping"
              .formatted(request.label(), nodes.joinNames(busyNodes)));
    }
  }

  private void requireIntactMajority(FaultKeys request, Fault fault, NodeStates states) {
    if (!fault.damagesDisk()) {
      return;
    }
    if (states.faults().stream()
        .anyMatch(other -> other.damagesDisk() && other.id() != request.id())) {
      throw new BadRequestException("disk must be keep until the last damaged replica is back");
    }
    List<Integer> blockingReplicas =
        DiskGuard.listBlockingReplicas(scenario.topology(), fault.targets(), states.intact());
    if (!blockingReplicas.isEmpty()) {
      throw new BadRequestException(
          "disk must be keep: %s may hold the only copy of a booking. Down, silent, not caught up, or with missing or damaged files: %s"
              .formatted(
                  nodes.joinNames(collectTargets(fault)), nodes.joinNames(blockingReplicas)));
    }
  }

  private Set<Integer> resolveTargets(Fault fault, List<Target> targets, NodeStates states) {
    TargetResolver resolver =
        new TargetResolver(
            nodes.loop(),
            HostGroup.SINGLE_HOST,
            nodes.samples(),
            node -> !states.stopped().contains(node));
    Set<Integer> resolved = new TreeSet<>();
    for (Target target : targets) {
      List<Integer> selected = resolver.findNodes(target);
      if (selected.isEmpty()) {
        throw new NotReadyException(
            "%s was not applied: no replica is %s".formatted(fault.getLabel(), target.name()));
      }
      List<Integer> existing =
          selected.stream().filter(nodes.injector().getScaler()::hasNode).toList();
      if (existing.isEmpty()) {
        throw new BadRequestException(
            "%s was not applied: the chain has no %s".formatted(fault.getLabel(), target.name()));
      }
      resolved.addAll(existing);
    }
    return resolved;
  }

  private static Set<Integer> collectTargets(Fault fault) {
    if (Stream.concat(fault.targets().stream(), fault.from().stream())
        .anyMatch(Target.Role.class::isInstance)) {
      throw new BadRequestException("a forwarded fault must name no role, got " + fault.getLabel());
    }
    return fault.targets().stream()
        .flatMap(target -> target.nodeIndexes().stream())
        .collect(Collectors.toSet());
  }

  private String formatList(Set<Integer> indexes) {
    return "[" + nodes.joinNames(indexes) + "]";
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
}
