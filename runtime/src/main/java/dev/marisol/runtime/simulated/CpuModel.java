package dev.marisol.runtime.simulated;

import dev.marisol.runtime.Message;
import dev.marisol.runtime.netty.PollSchedule;
import java.util.function.ToLongFunction;

/**
 * Makes a simulated process pay for its CPU. Its loops then run in iterations, as real ones do.
 *
 * @param schedule of the loop that serves requests
 * @param overheadNanos is called once for each occurrence, and returns its CPU time
 * @param requestWeight the number of real requests that one simulated request stands for, which
 *     divides the number of frames and connections that one poll takes
 */
public record CpuModel(
    PollSchedule schedule, ToLongFunction<Overhead> overheadNanos, double requestWeight) {
  /** A message that may stand for a new connection, of which a poll accepts only a few. */
  public interface ConnectingMessage extends Message {
    boolean opensConnection();
  }

  /** What a process pays for besides its messages. */
  public enum Overhead {
    WAKE_UP,
    /** A wake-up after so long a sleep that the core has lost all its caches. */
    COLD_WAKE_UP,
    /** A poll without a wait, or one read or write of a connection. */
    SOCKET_CALL,
    /** Being stopped at the limit and resumed. */
    THROTTLING
  }
}
