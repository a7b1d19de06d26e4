package dev.marisol.testbed.run;

/** Receives the progress of one run. A runner never calls it from two threads at once. */
public interface ProgressListener {
  /** Discards all progress. */
  ProgressListener SILENT = new ProgressListener() {};

  /** Reports a step outside the measured period, such as {@code starting 43 nodes}. */
  default void onPhase(String description) {}

  /** Reports that the load has ended, so that nothing of this run is measured any more. */
  default void onLoadEnded() {}

  /** Reports the figures of the measured period, once per second of the run's clock. */
  default void onProgress(RunProgress progress) {}

  /**
   * Returns whether the caller needs no more of this run. The simulated runner polls it after each
   * {@link #onProgress} and then returns at once, leaving a run directory that cannot be checked.
   */
  default boolean isStopRequested() {
    return false;
  }
}
