package dev.marisol.runtime.simulated;

/** Something that happens on one {@link SimulatedLoop}. It is in the queue at most once. */
abstract class Event {
  final SimulatedLoop loop;

  /** The next event in this one's slot of the {@link EventQueue}. */
  Event next = this;

  /** When it is due, while it waits outside the wheel of the {@link EventQueue}. */
  long tick;

  /** How many times its loop takes it, and runs it. */
  int itemCount = 1;

  Event(SimulatedLoop loop) {
    this.loop = loop;
  }

  abstract void run();

  boolean isCancelled() {
    return false;
  }
}
