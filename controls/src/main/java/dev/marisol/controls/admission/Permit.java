package dev.marisol.controls.admission;

import org.jspecify.annotations.Nullable;

/**
 * The result of {@link AdmissionController#acquire}. Thread-safe. Every method may be called any
 * number of times, on a refused permit too; only the first release has an effect.
 */
public interface Permit extends AutoCloseable {
  /** Returns why the request was refused, or null if it was admitted. */
  @Nullable ShedReason getShedReason();

  /** Returns whether the request was admitted. */
  default boolean isGranted() {
    return getShedReason() == null;
  }

  /**
   * Returns whether the request is not expected to meet its deadline, and was admitted only because
   * the idle service must be measured again. A caller may run synthetic work in its place.
   */
  boolean isProbe();

  /** Marks the end of queueing: the request now holds a worker, connection or other resource. */
  void start();

  /** Releases the permit without measuring it, as after a failure that took no real work. */
  void discard();

  /** Releases the permit. If it was started, the time since then is a service time sample. */
  @Override
  void close();
}
