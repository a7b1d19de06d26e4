package dev.marisol.testbed.load;

/** One of the event loops of a generator. They divide its {@link ArrivalSources} round robin. */
record LoopShare(int loopIndex, int loopCount) {
  static final LoopShare ALL_REQUESTS = new LoopShare(0, 1);
}
