package dev.marisol.testbed.up;

import dev.marisol.services.membership.ChainMembership;
import dev.marisol.services.membership.HashRanges;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import dev.marisol.testbed.cluster.ClusterLayout;
import dev.marisol.testbed.fault.ActionExecutor;
import dev.marisol.testbed.fault.ClusterScaler;
import dev.marisol.testbed.scenario.Machine;
import dev.marisol.testbed.scenario.ResourceEstimate;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.up.HostMessage.Report;
import dev.marisol.testbed.up.HostMessage.TierRanges;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;

/**
 * Carries out {@code marisol scale}. The host that gets the command chooses the tier's nodes among
 * the hosts that reply, and puts the result in its reports. Every host adopts the newest that it
 * hears of, so a change needs no particular host, and one that was cut off catches up. Confined to
 * the event loop.
 */
public final class LiveScaling {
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
  private final long maxNodeCount = ResourceEstimate.countFittingNodes(Machine.detectLocal());
  private final Map<Tier, TierRanges> latestByTier = new EnumMap<>(Tier.class);

  LiveScaling(
      Scenario scenario,
      ClusterLayout layout,
      LocalNodes nodes,
      ActionExecutor actions,
      IntSupplier actionIndexes) {
    this.scenario = scenario;
    this.layout = layout;
    this.nodes = nodes;
    this.actions = actions;
    this.actionIndexes = actionIndexes;
  }

  /** Returns {@code scenario} with the spares that the command may start. */
  public static Scenario addSpares(Scenario scenario) {
    Topology topology = scenario.topology();
    return scenario.withSpares(
        tier -> {
          int count = topology.countNodes(tier);
          int limit = Math.max(MIN_LIMIT, MAX_GROWTH_FACTOR * count);
          return Math.max(topology.countSlots(tier), Math.min(limit, count + MAX_SPARE_COUNT));
        });
  }

  List<TierRanges> listChanges() {
    return List.copyOf(latestByTier.values());
  }

  /** Returns how many further nodes fit in this host's memory. */
  int countFreeSlots() {

    return (int) Math.max(0, maxNodeCount - nodes.selectNodes(node -> true).size());
  }

  /** Completes once this host's nodes have the change, or throws and changes nothing. */
  CompletableFuture<String> scaleTier(String tierName, int count, List<Report> reports) {
    Tier tier = parseTier(tierName);
    Topology topology = scenario.topology();
    if (count < 1 || count > topology.countSlots(tier)) {
      throw new BadRequestException(
          "COUNT must be from 1 to %d for the %s tier, got %d"
              .formatted(topology.countSlots(tier), tierName, count));
    }
    reports.forEach(report -> adoptChanges(report.tiers()));
    TierRanges previous =
        latestByTier.getOrDefault(tier, new TierRanges(0, tier, getScaler().getHomeRanges(tier)));
    Set<Integer> owners = selectOwners(previous, count, reports);
    HashRanges ranges =
        owners.equals(previous.ranges().listOwners())
            ? previous.ranges()
            : previous.ranges().resize(owners);
    // The time orders the changes of hosts that are cut off from each other.
    long version = Math.max(previous.version() + 1, System.currentTimeMillis());
    Map<Integer, String> knownFailures = nodes.cluster().getFailures();
    List<Integer> members =
        owners.stream().map(index -> topology.getNodeIndex(tier, index)).toList();
    return applyChange(new TierRanges(version, tier, ranges))
        .thenApply(
            done -> {
              nodes.requireNoFailure(members, knownFailures);
              return "the %s tier now has %s%n".formatted(tierName, nodes.joinNames(members));
            });
  }

  /** Applies those of {@code changes} that are newer than this host's. */
  void adoptChanges(List<TierRanges> changes) {
    for (TierRanges change : changes) {
      TierRanges latest = latestByTier.get(change.tier());
      if ((latest == null || change.isNewerThan(latest))
          && change.ranges().listOwners().last() < scenario.topology().countSlots(change.tier())) {
        var unused = applyChange(change);
      }
    }
  }

  private CompletableFuture<Void> applyChange(TierRanges change) {
    latestByTier.put(change.tier(), change);
    return actions.resizeTier(actionIndexes.getAsInt(), change.tier(), change.ranges());
  }

  /** Removes the nodes of silent hosts first, and adds nodes only on hosts that have room. */
  private Set<Integer> selectOwners(TierRanges previous, int count, List<Report> reports) {
    Map<Integer, Integer> freeSlotsByHost = new HashMap<>();
    freeSlotsByHost.put(layout.hostIndex(), countFreeSlots());
    reports.stream()
        .filter(Report::isServing)
        .forEach(report -> freeSlotsByHost.put(report.host(), report.freeSlotCount()));

    Tier tier = previous.tier();
    Set<Integer> owners = previous.ranges().listOwners();
    owners.stream()
        .sorted(
            Comparator.comparing(
                    (Integer index) -> freeSlotsByHost.containsKey(getHost(tier, index)))
                .thenComparing(Comparator.reverseOrder()))
        .limit(Math.max(0, owners.size() - count))
        .toList()
        .forEach(owners::remove);
    for (int index = 0;
        index < scenario.topology().countSlots(tier) && owners.size() < count;
        index++) {
      int host = getHost(tier, index);
      if (freeSlotsByHost.getOrDefault(host, 0) > 0 && owners.add(index)) {
        freeSlotsByHost.merge(host, -1, Integer::sum);
      }
    }
    if (owners.size() < count) {
      throw new BadRequestException(
          "the hosts that reply have room for %d %s nodes, got COUNT %d; nothing was changed"
              .formatted(owners.size(), tier.getName(), count));
    }
    return owners;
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

  private int getHost(Tier tier, int tierIndex) {
    return layout.hostsByNode().get(scenario.topology().getNodeIndex(tier, tierIndex));
  }

  private ClusterScaler getScaler() {
    return nodes.injector().getScaler();
  }
}
