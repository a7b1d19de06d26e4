package dev.marisol.testbed.up;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the runners of {@code marisol up --hosts} send each other. The receiver validates it. */
sealed interface HostMessage {
  /** Sent to every other host at a fixed interval. {@code nodes} are those that have a process. */
  record Report(
      int host,
      long incarnation,
      List<NodeReport> nodes,
      List<String> failures,
      Controls controls,
      boolean damagesDisk)
      implements HostMessage {}

  /** A control set by name. Every host takes the newest that it hears of. */
  record Controls(long version, String name) implements HostMessage {
    boolean isNewerThan(Controls other) {
      return version != other.version ? version > other.version : name.compareTo(other.name) > 0;
    }
  }

  /** The keys of a fault, in which no target is a role. */
  record FaultKeys(Map<String, String> keys, boolean waitsForRemoval) implements HostMessage {}

  /** The reply to every other message; {@code failure} is null if it was carried out. */
  record Result(@Nullable String failure) implements HostMessage {}

  /** A node's latest sample, whose {@code nanoTime} is on the clock of its host. */
  record NodeReport(
      int node, long pid, long nanoTime, long ageNanos, boolean isRunning, List<Long> values) {}
}
