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
  COMMAND;

  /** Returns whether the target's process does not run while the fault is in effect. */
  public boolean stopsProcess() {
    return this == RESTART || this == KILL || this == PAUSE;
  }
}
