package dev.marisol.testbed.load;

/**
 * The requests of a generator that one of its event loops sends. Reads are dealt out in turn, so
 * that one key can have more of them than a thread can send. The first loop sends every booking,
 * and reads it back.
 */
record LoopShare(int loopIndex, int loopCount) {
  static final LoopShare ALL_REQUESTS = new LoopShare(0, 1);

  boolean contains(Arrival arrival) {
    return (arrival.booking() ? 0 : arrival.requestId() % loopCount) == loopIndex;
  }
}
