package dev.marisol.controls.admission;

import org.jspecify.annotations.Nullable;

/**
 * The result of an {@code acquire} method. Thread-safe. Every method may be called any number of
 * times, on a refused permit too; only the first release has an effect.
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

  /**
   * Releases the permit of a request that timed out, or failed with a server error such as a 5xx. A
   * {@link WorkerGate} does not count it as completed work.
   */
  default void closeAsFailure() {
    close();
  }

  /**
   * Begins a wait that is not load, such as for a slow client to send or read a body. Until {@link
   * #resume}, the request occupies no slot of an adaptive limit and its latency does not grow.
   * Pauses may overlap. They take no lock, and are ignored while they add up to less than 10 ms.
   */
  default void pause() {}

  /** Ends the wait that {@link #pause} began. */
  default void resume() {}

  /** Releases the permit. If it was started, the time since then is a service time sample. */
  @Override
  void close();
}
