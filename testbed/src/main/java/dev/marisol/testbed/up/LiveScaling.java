package dev.marisol.testbed.up;

import dev.marisol.services.membership.ChainMembership;
import dev.marisol.services.membership.HashRanges;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import dev.marisol.testbed.cluster.ClusterLayout;
import dev.marisol.testbed.fault.ActionExecutor;
import dev.marisol.testbed.fault.Autoscaler;
import dev.marisol.testbed.fault.ClusterScaler;
import dev.marisol.testbed.fault.Futures;
import dev.marisol.testbed.scenario.Machine;
import dev.marisol.testbed.scenario.ResourceEstimate;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.up.HostMessage.Report;
import dev.marisol.testbed.up.HostMessage.TierRanges;
import java.io.IOException;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;

/**
 * Carries out {@code marisol scale} and the resizes of autoscalers. The host that gets the command
 * chooses the tier's nodes among the hosts that reply, and puts the result in its reports. Every
 * host adopts the newest that it hears of, so a change needs no particular host, and one that was
 * cut off catches up. Confined to the event loop.
 */
public final class LiveScaling implements Autoscaler.Resizer {
  /** A tier can grow to this multiple of its initial count, and at least to {@link #MIN_LIMIT}. */
  private static final int MAX_GROWTH_FACTOR = 4;

  private static final int MIN_LIMIT = 32;

  /** Every process knows the address of every spare, so their number stays small. */
  private static final int MAX_SPARE_COUNT = 256;

  private final Scenario scenario;
  private final ClusterLayout layout;
  private final LocalNodes nodes;
  private final ActionExecutor actions;
  private final IntSupplier actionIndexes;
  private final LiveMembership membership;
  private final HostQuorum quorum;
  private final long maxNodeCount = ResourceEstimate.countFittingNodes(Machine.detectLocal());
  private final Set<Tier> startedTiers = EnumSet.noneOf(Tier.class);

  LiveScaling(
      Scenario scenario,
      ClusterLayout layout,
      LocalNodes nodes,
      ActionExecutor actions,
      IntSupplier actionIndexes,
      LiveMembership membership,
      HostQuorum quorum) {
    this.membership = membership;
    this.quorum = quorum;
    this.scenario = scenario;
    this.layout = layout;
    this.nodes = nodes;
    this.actions = actions;
    this.actionIndexes = actionIndexes;
  }

  /**
   * Returns {@code scenario} with the spares that the command may start, and {@code reservedCount}
   * more in each tier.
   */
  public static Scenario addSpares(Scenario scenario, int reservedCount) {
    Topology topology = scenario.topology();
    return scenario.withSpares(
        tier -> {
          int count = topology.countNodes(tier);
          int limit = Math.max(MIN_LIMIT, MAX_GROWTH_FACTOR * count);
          return Math.max(topology.countSlots(tier), Math.min(limit, count + MAX_SPARE_COUNT))
              + reservedCount;
        });
  }

  /** Returns how many further nodes fit in this host's memory. */
  int countFreeSlots() {

    return (int) Math.max(0, maxNodeCount - nodes.selectNodes(node -> true).size());
  }

  /**
   * Completes once this host's nodes have the change, and fails if a node that it adds, on any
   * host, does not run by then. Throws if it changes nothing.
   */
  CompletableFuture<String> scaleTier(String tierName, int count, List<Report> reports) {
    Tier tier = parseTier(tierName);
    long maxCount = listHosts(tier).stream().filter(host -> host < membership.countHosts()).count();
    if (count < 1 || count > maxCount) {
      throw new BadRequestException(
          "COUNT must be from 1 to %d for the %s tier, got %d"
              .formatted(maxCount, tierName, count));
    }
    Set<Integer> owners = selectOwners(tier, count, reports);
    if (owners.size() < count) {
      throw new BadRequestException(
          "the hosts that reply have room for %d %s nodes, got COUNT %d; nothing was changed"
              .formatted(owners.size(), tierName, count));
    }
    List<Integer> previousMembers = listNodes(tier, getLatestChange(tier).ranges().listOwners());
    List<String> knownFailures = mergeStates(reports).failures();
    return setOwners(tier, owners)
        .thenCompose(done -> membership.saveMembership())
        .thenCompose(
            saveError -> {
              if (saveError.isPresent()) {
                throw new CompletionException(
                    new IOException(
                        "the %s tier was resized, but a restart undoes that until %s can be written: %s"
                            .formatted(tierName, MembershipFile.FILE_NAME, saveError.get())));
              }
              return quorum.otherHosts().refreshReports();
            })
        .thenApply(
            laterReports -> {
              NodeStates states = mergeStates(laterReports);
              List<Integer> members = listNodes(tier, owners);
              List<Integer> stopped =
                  members.stream().filter(node -> !nodes.canServe(node, states)).toList();
              String summary =
                  "the %s tier now has %s%s%n"
                      .formatted(
                          tierName,
                          nodes.joinNames(members),
                          stopped.isEmpty() ? "" : "; not running: " + nodes.joinNames(stopped));
              if (!previousMembers.containsAll(stopped)) {
                String reasons =
                    states.failures().stream()
                        .filter(failure -> !knownFailures.contains(failure))
                        .collect(Collectors.joining(System.lineSeparator()));
                throw new CompletionException(new IOException((summary + reasons).strip()));
              }
              return summary;
            });
  }

  /**
   * Every host runs the autoscalers on the samples of all nodes, but only the first that serves
   * acts, and only with a majority.
   */
  @Override
  public CompletableFuture<Void> resizeTier(String key, Tier tier, int expectedCount, int count) {
    return quorum
        .otherHosts()
        .refreshReports()
        .thenCompose(
            reports -> {
              if (!quorum.hasMajority()
                  || reports.stream()
                      .anyMatch(
                          report -> report.isServing() && report.host() < layout.hostIndex())) {
                return Futures.getCompleted();
              }
              Set<Integer> owners = selectOwners(tier, count, reports);
              // The selection has adopted the resizes in the reports.
              Set<Integer> previousOwners = getLatestChange(tier).ranges().listOwners();
              return previousOwners.size() != expectedCount || owners.equals(previousOwners)
                  ? Futures.getCompleted()
                  : setOwners(tier, owners);
            });
  }

  /** The nodes of a host that is cut off are idle, whatever the load of the chain. */
  @Override
  public boolean canMeasureTier() {
    return quorum.hasMajority();
  }

  @Override
  public OptionalInt findCount(Tier tier) {
    return OptionalInt.of(getLatestChange(tier).ranges().listOwners().size());
  }

  /**
   * Applies the resizes of {@code tiers} that this host has saved, or heard of during its start,
   * and every later one.
   */
  CompletableFuture<Void> startScaling(List<Tier> tiers) {
    startedTiers.addAll(tiers);
    return Futures.runAll(
        tiers.stream().flatMap(tier -> membership.findChange(tier).stream()).toList(),
        this::applyChange);
  }

  /** Applies those of {@code changes} that are newer than this host's. */
  void adoptChanges(List<TierRanges> changes) {
    for (TierRanges change : changes) {
      if (membership.mergeChange(change) && startedTiers.contains(change.tier())) {
        var unused = applyChange(change);
      }
    }
  }

  private CompletableFuture<Void> setOwners(Tier tier, Set<Integer> owners) {
    TierRanges previous = getLatestChange(tier);
    HashRanges ranges =
        owners.equals(previous.ranges().listOwners())
            ? previous.ranges()
            : previous.ranges().resize(owners);
    TierRanges change = new TierRanges(HostMessage.createVersion(previous.version()), tier, ranges);
    membership.mergeChange(change);
    return applyChange(change);
  }

  private CompletableFuture<Void> applyChange(TierRanges change) {
    return CompletableFuture.allOf(
        membership.saveMembership(),
        actions.resizeTier(actionIndexes.getAsInt(), change.tier(), change.ranges()));
  }

  private TierRanges getLatestChange(Tier tier) {
    return membership
        .findChange(tier)
        .orElseGet(() -> new TierRanges(0, tier, getScaler().getHomeRanges(tier)));
  }

  private Set<Integer> selectOwners(Tier tier, int count, List<Report> reports) {
    reports.forEach(report -> adoptChanges(report.tiers()));
    Map<Integer, Integer> freeSlotsByHost = new HashMap<>();
    freeSlotsByHost.put(layout.hostIndex(), countFreeSlots());
    reports.stream()
        .filter(Report::isServing)
        .forEach(report -> freeSlotsByHost.put(report.host(), report.freeSlotCount()));
    freeSlotsByHost.keySet().removeIf(quorum::isRetired);
    NodeStates states = mergeStates(reports);
    return new OwnerSelector(listHosts(tier), layout.hostCount(), freeSlotsByHost)
        .selectOwners(
            getLatestChange(tier).ranges().listOwners(),
            index -> nodes.canServe(scenario.topology().getNodeIndex(tier, index), states),
            index -> getScaler().isDrained(scenario.topology().getNodeIndex(tier, index)),
            count);
  }

  private NodeStates mergeStates(List<Report> reports) {
    return nodes.getStates(List.of(), List.of()).mergeReports(reports);
  }

  private List<Integer> listNodes(Tier tier, Set<Integer> owners) {
    return owners.stream().map(index -> scenario.topology().getNodeIndex(tier, index)).toList();
  }

  private Tier parseTier(String name) {
    Tier tier =
        ChainMembership.TIERS.stream()
            .filter(candidate -> candidate.getName().equals(name))
            .findAny()
            .orElseThrow(
                () ->
                    new BadRequestException(
                        "TIER must be gateway, booking or cache, got '" + name + "'"));
    if (scenario.autoscalers().stream().anyMatch(autoscaler -> autoscaler.tier() == tier)) {
      throw new BadRequestException("TIER must not have an autoscaler, got '" + name + "'");
    }
    return tier;
  }

  /** Returns the host of each slot of {@code tier}. */
  private List<Integer> listHosts(Tier tier) {
    return scenario.topology().listSlots(tier).stream().map(layout.hostsByNode()::get).toList();
  }

  private ClusterScaler getScaler() {
    return nodes.injector().getScaler();
  }
}
