package dev.marisol.runtime;

import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Everything through which a service reaches time, randomness, the network and the disk.
 *
 * @param random seeded, and confined to {@code loop}
 * @param replication present on store nodes only
 */
public record Environment(
    EventLoop loop,
    Transport transport,
    RandomGenerator random,
    @Nullable Replication replication) {
  /** A second loop and port, so that heartbeats and syncs never share a queue with rider work. */
  public record Replication(
      EventLoop loop, Transport transport, Storage storage, LaunchGenerations generations) {}
}
