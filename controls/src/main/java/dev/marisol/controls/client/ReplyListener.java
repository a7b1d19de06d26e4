package dev.marisol.controls.client;

import java.util.function.Consumer;

/**
 * Receives the one reply to a call. A failure is a reply too; see {@link Protocol}.
 *
 * @param <R> the type of the reply
 */
@FunctionalInterface
public interface ReplyListener<R> {
  /** Ends the call. Must not throw. */
  void onReply(R reply);

  /** Warns that the server has gone silent or lost messages. The call may yet be answered. */
  default void onSilence() {}

  /**
   * Returns a listener that gives its reply to {@code replyHandler}, and its warnings to this one.
   */
  default ReplyListener<R> interceptReply(Consumer<R> replyHandler) {
    ReplyListener<R> outer = this;
    return new ReplyListener<>() {
      @Override
      public void onReply(R reply) {
        replyHandler.accept(reply);
      }

      @Override
      public void onSilence() {
        outer.onSilence();
      }
    };
  }
}
