package dev.marisol.proxy;

/** Answers one request of a client. */
interface RequestHandler extends StreamListener {
  /** Begins the work. The response may be complete before this returns. */
  void start();
}
