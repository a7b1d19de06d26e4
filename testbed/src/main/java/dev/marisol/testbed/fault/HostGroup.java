package dev.marisol.testbed.fault;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * The hosts that share one run. Each host runs the same sequence of phases and faults, and they
 * stay consistent by exchanging numbers only.
 */
@FunctionalInterface
public interface HostGroup {
  /** A run on one host, or in a simulation. */
  HostGroup SINGLE_HOST = (key, localValue) -> CompletableFuture.completedFuture(localValue);

  /**
   * Completes on the event loop with the largest value that any host gives for {@code key}, once
   * every host that is not lost has given one. A host uses each key once.
   */
  CompletableFuture<Long> agreeOnMaximum(String key, long localValue);

  /** Completes once every host that is not lost has reached {@code key}. */
  default CompletableFuture<Void> waitForHosts(String key) {
    return agreeOnMaximum(key, 0).thenRun(() -> {});
  }

  /** Completes once {@code nodes} run, which each host has just started its share of. */
  default CompletableFuture<Void> waitForNodes(String key, List<Integer> nodes) {
    return waitForHosts(key);
  }

  /** Returns whether each host records the nodes of all hosts, and not only its own. */
  default boolean recordsAllNodes() {
    return false;
  }

  default boolean isOnHost(int node, int hostIndex) {
    return hostIndex == 0;
  }

  /**
   * Completes with the time, from time zero, at which a host was last lost or returned, or with 0.
   * Every host gets the same time.
   */
  default CompletableFuture<Duration> agreeOnLastOutage(String key) {
    return CompletableFuture.completedFuture(Duration.ZERO);
  }

  /** Returns whether this is the host that does what must be done only once. */
  default boolean isFirstHost() {
    return true;
  }

  /**
   * Completes on the first host with the {@code localBytes} of every host, and fails if one is
   * lost. On the others it completes at once with nothing, and they must stay in the run until the
   * first has their bytes. A run calls it at most once.
   */
  default CompletableFuture<List<byte[]>> gatherBytes(byte[] localBytes) {
    return CompletableFuture.completedFuture(List.of(localBytes));
  }

  /** Gives the other hosts the latest figures of this one. */
  default void shareProgress(HostProgress progress) {}

  /** Returns the latest figures of each other host. */
  default List<HostProgress> listOtherProgress() {
    return List.of();
  }

  /** Returns time zero on the loop's clock if this runner rejoins a run that has begun. */
  default OptionalLong findOriginNanos() {
    return OptionalLong.empty();
  }
}
