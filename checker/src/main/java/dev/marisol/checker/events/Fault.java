package dev.marisol.checker.events;

import java.util.List;
import java.util.Locale;

/**
 * One fault, merged over the hosts that applied it.
 *
 * @param endNanos when its removal was confirmed, or {@link #NOT_REMOVED}; the start for a kill or
 *     flush
 * @see Event.FaultStarted
 */
public record Fault(
    FaultType type,
    String target,
    List<Integer> nodes,
    List<Integer> fromNodes,
    long startNanos,
    long endNanos,
    double factor,
    long latencyNanos,
    boolean damagedDisk) {

  /** The end of a fault whose removal was not confirmed. */
  public static final long NOT_REMOVED = Long.MAX_VALUE / 2;

  /** Returns a description such as {@code restart cache-3}. */
  public String getLabel() {
    return (type.name().toLowerCase(Locale.ROOT) + " " + target).strip();
  }

  /** Returns the name of a host in a {@code target}. */
  public static String formatHost(int hostIndex) {
    return "host-" + hostIndex;
  }

  public Fault withEnd(long newEndNanos) {
    return new Fault(
        type, target, nodes, fromNodes, startNanos, newEndNanos, factor, latencyNanos, damagedDisk);
  }

  public boolean targetsHost(int hostIndex) {
    return List.of(target.split(",", -1)).contains(formatHost(hostIndex));
  }

  /** Returns whether the fault was in effect at some time in [fromNanos, toNanos]. */
  public boolean overlaps(long fromNanos, long toNanos) {
    return startNanos <= toNanos && (type == FaultType.KILL || fromNanos <= endNanos);
  }
}
