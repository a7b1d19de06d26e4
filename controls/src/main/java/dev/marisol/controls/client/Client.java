package dev.marisol.controls.client;

import dev.marisol.controls.routing.Health;

/**
 * Sends calls to one server, or to one of a group.
 *
 * @param <Q> the type of the requests
 * @param <R> the type of the replies
 */
@FunctionalInterface
public interface Client<Q, R> {
  /** Sends {@code call} without blocking. {@code listener} gets exactly one reply. */
  void sendCall(Call<Q> call, ReplyListener<R> listener);

  /**
   * Returns whether a server answers now, may soon, or neither, in which case a call fails at once.
   */
  default Health getHealth() {
    return Health.HEALTHY;
  }

  /**
   * Returns whether a probe is unanswered for longer than usual, even if the server is not yet
   * suspect.
   */
  default boolean isSilent() {
    return false;
  }

  /**
   * Returns the round trip of the link, or of the fastest link to a group; 0 if none is measured.
   */
  default long getRoundTripNanos() {
    return 0;
  }

  /** Returns the queue delay that the server reports, or the least in a group. */
  default long getBacklogNanos() {
    return 0;
  }
}
