package dev.marisol.checker.events;

/** The types of fault, named as in scenario files. */
public enum FaultType {
  RESTART,
  KILL,
  FLUSH,
  PAUSE,
  PARTITION,
  DELAY,
  SLOWDOWN,
  SURGE,
  ERROR,
  SLOW_DISK,
  CPU_LIMIT,
  RELEASE,
  COMMAND,
  /** Applied to hosts by something other than the testbed, with an unknown effect. */
  EXTERNAL,
  /** A graceful stop, which excuses nothing. {@link Event.PresenceChanged} has its downtime. */
  DRAIN,
  PACKET_LOSS,
  PACKET_LIMIT;

  /** Returns whether the target's process may not run while the fault is in effect. */
  public boolean stopsProcess() {
    return this == RESTART || this == KILL || this == PAUSE || this == EXTERNAL;
  }
}
