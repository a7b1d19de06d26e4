package dev.marisol.runtime;

import java.util.List;

/** One end of an ordered stream of frames. A partition drops frames without closing it. */
public interface Connection {
  /** Queues {@code frame} without blocking. Has no effect once the connection is closed. */
  void send(Frame frame);

  void close();

  /**
   * Returns the requests that this closed connection never wrote, if it was closed only so that a
   * new one can take them.
   */
  default List<Frame.Request> listRequestsToResend() {
    return List.of();
  }
}
