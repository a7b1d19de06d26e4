package dev.marisol.proxy;

/** Answers one request of a client. */
interface RequestHandler extends StreamListener {
  /** Begins the work. The response may be complete before this returns. */
  void start();

  /**
   * Called if the client has closed its output during the response, and the connection cannot tell
   * whether it still reads.
   */
  default void onInputClosed() {}
}
