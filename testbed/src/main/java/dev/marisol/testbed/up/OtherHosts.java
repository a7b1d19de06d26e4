package dev.marisol.testbed.up;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The rest of a chain that is up, as its console sees it. Confined to the event loop. */
interface OtherHosts {
  /** A chain on one host. */
  OtherHosts NONE = new OtherHosts() {};

  /** Starts to exchange reports. Requests are refused until {@link #acceptRequests}. */
  default void startReports(ClusterConsole console) {}

  default void acceptRequests() {}

  /**
   * Completes with a line for each host that did not confirm {@code request}, or fails if such a
   * host has one of {@code requiredNodes}.
   */
  default CompletableFuture<String> forwardRequest(
      HostMessage request, Duration timeout, Set<Integer> requiredNodes) {
    return CompletableFuture.completedFuture("");
  }

  /** Returns the latest report of each host that replies. */
  default List<HostMessage.Report> listReports() {
    return List.of();
  }

  /** Returns a line for each host, with its nodes and whether it replies. */
  default List<String> describeHosts() {
    return List.of();
  }
}
