package dev.marisol.services.call;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.services.protocol.Refusal;

/**
 * Withholds an upstream layer's hedge from a shard that is leaderless or far away. That is then why
 * the first attempt is overdue, and the hedge would only double the shard's load.
 */
record HedgeSuppressionFilter(ShardClient shard, long minHedgeAgeNanos, EventLoop loop)
    implements CallFilter {
  @Override
  public void filterCall(Call call, ReplyHandler handler, Destination next) {
    RequestContext context = call.context();
    if (context.isRetry()
        && context.deadline().getElapsedNanos() >= minHedgeAgeNanos
        && shard.isDelayed()) {
      handler.replyLater(loop, Refusal.NOT_FORWARDED);
    } else {
      next.sendCall(call, handler);
    }
  }
}
