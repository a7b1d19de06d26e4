package dev.marisol.proxy;

import java.util.function.LongConsumer;

/** A connection or an exchange, which its {@link ProxyLoop} visits to apply timeouts. */
abstract class LoopMember {
  /** The index in the loop's list, or -1. The list needs no hashing and no node per request. */
  int memberIndex = -1;

  /** Called every {@link ProxyLoop#SWEEP_PERIOD_NANOS}. It may remove any member. */
  abstract void checkTimeouts(long nowNanos);

  /** Returns a member that runs {@code check}, for a class that has another superclass. */
  static LoopMember of(LongConsumer check) {
    return new LoopMember() {
      @Override
      void checkTimeouts(long nowNanos) {
        check.accept(nowNanos);
      }
    };
  }
}
