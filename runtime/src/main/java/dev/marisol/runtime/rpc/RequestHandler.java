package dev.marisol.runtime.rpc;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Message;

/** The server side of a call. It may reply at once or later. */
@FunctionalInterface
public interface RequestHandler {
  void handle(Message request, RequestContext context, Responder responder);
}
