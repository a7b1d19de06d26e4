package dev.marisol.runtime.rpc;

import dev.marisol.runtime.Connection;
import dev.marisol.runtime.Frame;
import dev.marisol.runtime.Message;
import java.util.function.LongSupplier;

/**
 * The responder of a call that an {@link RpcServer} has received. A long queue can keep its
 * components in a reused entry, and create an equal responder for the reply.
 *
 * @param channel shared by all calls of one connection
 * @param receivedAtNanos see {@link Frame.Reply}
 * @param clockOffsetNanos converts a time on this node's clock to the caller's
 */
public record RpcResponder(
    ReplyChannel channel, long callId, long receivedAtNanos, long clockOffsetNanos)
    implements Responder {
  /** Where the replies of one connection go, and the backlog that each reports. */
  public record ReplyChannel(Connection connection, LongSupplier backlogNanos) {}

  @Override
  public void reply(Message reply) {
    if (callId != Frame.ONE_WAY) {
      long backlogNanos = channel.backlogNanos().getAsLong();
      Message shifted = reply.shiftTimes(clockOffsetNanos);
      channel.connection().send(new Frame.Reply(callId, backlogNanos, receivedAtNanos, shifted));
    }
  }
}
