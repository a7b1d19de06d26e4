package dev.marisol.controls;

/** A scheduled task. */
public interface Timer {
  /** Prevents the task from running. Has no effect once it has run. */
  void cancel();
}
