package dev.marisol.node.http;

/** The flow-control state of one open HTTP/2 stream. Each session adds its own in a subclass. */
class Http2Stream {
  final int id;

  /** The send window less the remote end's initial window size, which may change at any time. */
  long windowDelta;

  byte[] outgoingBody = Request.NO_BODY;
  int sentByteCount;

  /** The time after which no part of {@link #outgoingBody} may be written to the socket. */
  long expiryNanos = Response.NO_EXPIRY;

  Http2Stream(int id) {
    this.id = id;
  }
}
