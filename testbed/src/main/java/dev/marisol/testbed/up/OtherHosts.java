package dev.marisol.testbed.up;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** The rest of a chain that is up, as its console sees it. Confined to the event loop. */
interface OtherHosts {
  /** A chain on one host. */
  OtherHosts NONE = new OtherHosts() {};

  /** Starts to exchange reports. Requests are refused until {@link #acceptRequests}. */
  default void startReports(ClusterConsole console) {}

  default void acceptRequests() {}

  /** Completes with one of {@code shards} that no other host has files of, once that is known. */
  default CompletableFuture<Optional<Integer>> findShardWithoutFiles(Set<Integer> shards) {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  /**
   * Completes with the latest reports of the other hosts, once one of them serves, or all that have
   * a replica have reported. These know every mark that a starting shard could contradict.
   */
  default CompletableFuture<List<HostMessage.Report>> waitForReports() {
    return CompletableFuture.completedFuture(List.of());
  }

  /** Returns a line for each other host whose reports do not count now, with the reason. */
  default List<String> describeAbsentHosts() {
    return List.of();
  }

  /**
   * Returns how the marks or added hosts in a report have contradicted this host's, if they have.
   */
  default Optional<String> findHostConflict() {
    return Optional.empty();
  }

  /**
   * Sends a control set or a load to every host. Completes with a line for each host or node that
   * adopts it later, or fails if a process died.
   */
  default CompletableFuture<String> forwardChange(HostMessage change, Duration timeout) {
    return CompletableFuture.completedFuture("");
  }

  /**
   * Sends {@code fault} to the hosts of {@code targets}, or with {@code isForAllHosts} to all. No
   * host applies it after the result has completed, which fails unless the targets' hosts confirm.
   */
  default CompletableFuture<String> forwardFault(
      HostMessage.FaultKeys fault,
      Set<Integer> targets,
      boolean isForAllHosts,
      long expiryNanos,
      Duration timeout) {
    return CompletableFuture.completedFuture("");
  }

  /** Throws unless each other host of {@code nodes} accepts requests, by {@code reports}. */
  default void requireHosts(Set<Integer> nodes, List<HostMessage.Report> reports) {}

  /** Returns the latest report of each other host that replies. */
  default List<HostMessage.Report> listRecentReports() {
    return List.of();
  }

  /** Completes with a report from each host that replies, which it made after this call. */
  default CompletableFuture<List<HostMessage.Report>> refreshReports() {
    return CompletableFuture.completedFuture(List.of());
  }

  /**
   * Completes with those of {@code replicas} that other hosts find intact by reading their files.
   */
  default CompletableFuture<Set<Integer>> verifyFiles(Set<Integer> replicas) {
    return CompletableFuture.completedFuture(Set.of());
  }

  /** Returns whether another host has been seen to serve riders. Thread-safe. */
  default boolean isChainServing() {
    return false;
  }

  /** Returns a line for each host, with its nodes and whether it replies. */
  default List<String> describeHosts(Predicate<Integer> hasNode) {
    return List.of();
  }
}
