package dev.marisol.controls.client;

/**
 * All that the filters of a {@link ClientStack} know about a transport's replies.
 *
 * @param <R> the type of the replies, which includes failures
 */
public interface Protocol<R> {
  /** Returns what {@code reply} means. */
  Outcome classifyReply(R reply);

  /** Returns a reply that has {@code outcome}, which is never {@link Outcome#ANSWERED}. */
  R createRefusal(Outcome outcome);
}
