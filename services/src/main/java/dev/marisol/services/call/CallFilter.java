package dev.marisol.services.call;

import dev.marisol.runtime.rpc.ReplyHandler;

/** One control on a call. {@link CallStacks} lists them in order. */
@FunctionalInterface
interface CallFilter {
  /**
   * Passes {@code call} to {@code next} any number of times. {@code handler} gets one outcome,
   * never inside this method.
   */
  void filterCall(Call call, ReplyHandler handler, Destination next);
}
