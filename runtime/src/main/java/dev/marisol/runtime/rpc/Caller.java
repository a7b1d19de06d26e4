package dev.marisol.runtime.rpc;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Message;

/** The client of one server. */
public interface Caller {
  /** Sends {@code request}. {@code handler} runs on the event loop, never inside this call. */
  void call(Message request, RequestContext context, long timeoutNanos, ReplyHandler handler);
}
