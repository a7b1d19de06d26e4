package dev.marisol.runtime;

import java.util.List;

/**
 * What the runner tells a store replica about the machines of its shard. A generation is 0 for an
 * original machine, and higher for each one that replaces it under the same node index.
 *
 * @param own the generation of this machine
 * @param admitted by replica index, the generations that the runner has seen the shard admit. A
 *     missing element is 0. With them, a shard whose disks are all older than a repair still starts
 */
public record LaunchGenerations(int own, List<Integer> admitted) {
  /** Those of a shard without repairs. */
  public static final LaunchGenerations ORIGINAL = new LaunchGenerations(0, List.of());

  public LaunchGenerations {
    admitted = List.copyOf(admitted);
  }
}
