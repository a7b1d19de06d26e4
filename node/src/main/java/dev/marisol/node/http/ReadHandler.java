package dev.marisol.node.http;

import dev.marisol.controls.NanoClock;

/** The application of an {@link HttpServer}, for each {@link PlainRead}. */
interface ReadHandler {
  /** Leaves every request to {@link HttpHandler#handle}. */
  ReadHandler NONE =
      new ReadHandler() {
        @Override
        public int findKey(byte[] path, int start, int end) {
          return PlainRead.INVALID;
        }

        @Override
        public void handleRead(PlainRead read, long startNanos, Origin origin, int streamId) {
          throw new IllegalStateException("no path has the key " + read.key());
        }
      };

  /** The connection on which a read has arrived. */
  interface Origin {
    /** Returns the clock of the connection's event loop. */
    NanoClock getClock();

    boolean isHttp1();

    /** Returns false once the client has reset the stream, which then needs no real response. */
    boolean isWaiting(int streamId);

    void sendResponse(int streamId, Response response);
  }

  /**
   * Returns the key that {@code path} names from {@code start} to {@code end}, or {@link
   * PlainRead#INVALID} if the request needs {@link HttpHandler#handle}.
   */
  int findKey(byte[] path, int start, int end);

  /** Sends one response to {@code origin}, at once or later, even if this method throws. */
  void handleRead(PlainRead read, long startNanos, Origin origin, int streamId);
}
