package dev.marisol.services.call;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.routing.Health;
import dev.marisol.runtime.rpc.ReplyHandler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** A healthy destination whose calls the test completes. */
final class RecordingDestination implements Destination {
  final ArrayDeque<ReplyHandler> attempts = new ArrayDeque<>();
  final List<RequestContext> contexts = new ArrayList<>();

  @Override
  public Health getHealth() {
    return Health.HEALTHY;
  }

  @Override
  public void sendCall(Call call, ReplyHandler handler) {
    contexts.add(call.context());
    attempts.add(handler);
  }
}
