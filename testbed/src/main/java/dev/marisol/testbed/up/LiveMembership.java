package dev.marisol.testbed.up;

import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import dev.marisol.testbed.cluster.ProcessGroup;
import dev.marisol.testbed.cluster.RetryingWriter;
import dev.marisol.testbed.hosts.HostList;
import dev.marisol.testbed.run.JsonFiles;
import dev.marisol.testbed.up.HostMessage.TierRanges;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What has changed about the members of a chain that is up: the hosts that have joined, and the
 * latest resize of each tier. Both only grow, so hosts merge what they hear in any order. It saves
 * each change in the {@link MembershipFile}. Confined to the event loop.
 */
final class LiveMembership {
  private final Topology topology;
  private final ProcessGroup group;
  private final PrintWriter out;
  private final List<Consumer<HostList>> hostListeners = new ArrayList<>();
  private final Map<Tier, TierRanges> changesByTier = new EnumMap<>(Tier.class);

  /** Null on one machine. */
  private volatile @Nullable HostList hosts;

  private final RetryingWriter file;

  /** The number of entries of {@code --added-hosts}. */
  private final int listedAddedCount;

  /** {@code hosts} must include those of {@code saved}. */
  LiveMembership(
      Topology topology,
      @Nullable HostList hosts,
      int listedAddedCount,
      MembershipFile saved,
      ProcessGroup group,
      PrintWriter out) {
    this.topology = topology;
    this.hosts = hosts;
    this.listedAddedCount = listedAddedCount;
    this.group = group;
    this.out = out;
    file =
        new RetryingWriter(
            group,
            this::prepareWrite,
            error -> out.printf("cannot update %s: %s%n", MembershipFile.FILE_NAME, error));
    saved.listChanges(topology).forEach(this::mergeChange);
  }

  /** Must be called only with several hosts. Thread-safe. */
  HostList getHosts() {
    return Objects.requireNonNull(hosts, "hosts");
  }

  int countHosts() {
    return hosts == null ? 1 : hosts.names().size();
  }

  /** Returns the added hosts that the operator has named, without those that only a file has. */
  List<String> listNamedEntries() {
    return getHosts().listAddedEntries().subList(0, listedAddedCount);
  }

  /** Passes {@code listener} each longer list of hosts. */
  void addHostListener(Consumer<HostList> listener) {
    hostListeners.add(listener);
  }

  /** Adopts the added hosts that another host knows of, or returns why they contradict these. */
  Optional<String> mergeAddedHosts(List<String> addedEntries) {
    HostList merged;
    try {
      merged = getHosts().mergeAddedEntries(addedEntries);
    } catch (IllegalArgumentException contradiction) {
      return Optional.of(String.valueOf(contradiction.getMessage()));
    }
    if (!merged.equals(hosts)) {
      for (int host = countHosts(); host < merged.names().size(); host++) {
        out.printf("%s has joined.%n", merged.describeHost(host));
      }
      hosts = merged;
      hostListeners.forEach(listener -> listener.accept(merged));
      var unused = saveMembership();
    }
    return Optional.empty();
  }

  List<TierRanges> listChanges() {
    return List.copyOf(changesByTier.values());
  }

  /** Returns whether this host knows of a resize or an added host that another's lists lack. */
  ReportFilter.LaterMembership compareWith(List<TierRanges> changes, List<String> addedEntries) {
    return new ReportFilter.LaterMembership(
        changesByTier.values().stream()
            .anyMatch(
                own ->
                    changes.stream()
                        .filter(other -> other.tier() == own.tier())
                        .allMatch(own::isNewerThan)),
        getHosts().listAddedEntries().size() > Math.max(listedAddedCount, addedEntries.size()));
  }

  Optional<TierRanges> findChange(Tier tier) {
    return Optional.ofNullable(changesByTier.get(tier));
  }

  /** Records {@code change} if it is the newest of its tier and fits the topology. */
  boolean mergeChange(TierRanges change) {
    TierRanges latest = changesByTier.get(change.tier());
    boolean isAdopted =
        (latest == null || change.isNewerThan(latest))
            && change.ranges().listOwners().last() < topology.countSlots(change.tier());
    if (isAdopted) {
      changesByTier.put(change.tier(), change);
    }
    return isAdopted;
  }

  /** Completes with the error of the first attempt, if it failed. Further ones then follow. */
  CompletableFuture<Optional<IOException>> saveMembership() {
    return file.requestWrite();
  }

  private ProcessGroup.BlockingTask prepareWrite() {
    MembershipFile contents =
        MembershipFile.create(
            hosts == null ? List.of() : hosts.listAddedEntries(), topology, listChanges());
    return () -> {
      group.getDirectory().requireAtPath();
      JsonFiles.replaceFile(
          group.getDirectory().getPath().resolve(MembershipFile.FILE_NAME), contents);
    };
  }
}
