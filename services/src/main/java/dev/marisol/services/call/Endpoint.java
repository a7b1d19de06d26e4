package dev.marisol.services.call;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.QueueDelayLimit;
import dev.marisol.controls.cache.RefillLimiter;
import dev.marisol.controls.cache.ReportedBacklog;
import dev.marisol.controls.client.Call;
import dev.marisol.controls.client.Client;
import dev.marisol.controls.client.ReplyListener;
import dev.marisol.controls.routing.Health;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.Caller;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.runtime.rpc.RpcClient;

/**
 * A connection to another node, with what is known of its health and backlog. This base class knows
 * only whether the connection is open.
 */
public class Endpoint implements Client<Message, Message>, Caller, RpcClient.Listener {
  /** Learns what the failure detector finds, if there is one. */
  public interface Observer {
    default void onUnhealthy() {}

    default void onRoundTripMeasured(long roundTripNanos) {}
  }

  protected final EventLoop loop;
  protected final RpcClient client;

  private final ReportedBacklog backlog;
  private final RefillLimiter limiter;
  private final RecentReplies replies;
  private final int nodeIndex;

  public Endpoint(
      Environment environment, int nodeIndex, QueueDelayLimit limit, RecentReplies replies) {
    this.nodeIndex = nodeIndex;
    this.replies = replies;
    this.loop = environment.loop();

    this.backlog = new ReportedBacklog(loop);
    this.limiter = new RefillLimiter(limit, backlog);
    this.client =
        new RpcClient(loop, environment.transport(), environment.random(), nodeIndex, this);
  }

  @Override
  public Health getHealth() {
    return client.isDown() ? Health.DOWN : Health.HEALTHY;
  }

  /** Returns the round trip of a ping, or 0 if none is measured. */
  @Override
  public long getRoundTripNanos() {
    return 0;
  }

  /** Tells the pending calls that they may never be answered. */
  final void warnPendingCalls() {
    client.getPendingCalls().listHandlers().forEach(ReplyHandler::onEndpointSilent);
  }

  /** Fails the pending calls as timed out. Without a failure detector they keep waiting. */
  void abandonPendingCalls() {}

  /** Connects now, and keeps {@link #getHealth} current while there are no calls. */
  public void keepAlive() {
    client.connectIfIdle();
  }

  /** Undoes {@link #keepAlive}, but leaves the connection open. */
  public void stopKeepAlive() {}

  /** Ends the connection and its timers, for a node that has left its tier. */
  public void close() {
    client.close();
  }

  /** Returns a lower bound on the backlog that the node last reported. */
  @Override
  public final long getBacklogNanos() {
    return backlog.getBacklogNanos();
  }

  /** Returns whether the node has enough queued work to refuse background work. */
  public final boolean hasBacklog() {
    return !limiter.hasHeadroom(Priority.BACKGROUND, Deadline.NONE);
  }

  @Override
  public void call(
      Message request, RequestContext context, long timeoutNanos, ReplyHandler handler) {
    replies.recordCall(nodeIndex);
    client.call(request, context, timeoutNanos, handler);
  }

  @Override
  public final void sendCall(Call<Message> call, ReplyListener<Message> listener) {
    call(
        call.request(),
        call.context(),
        call.timeoutNanos(),
        new ReplyHandler() {
          @Override
          public void onReply(Message reply) {
            listener.onReply(reply);
          }

          @Override
          public void onFailure(CallFailure failure) {
            listener.onReply(ChainProtocol.toRefusal(call.request(), failure));
          }

          @Override
          public void onEndpointSilent() {
            listener.onSilence();
          }
        });
  }

  /** Sends a message that has no reply. */
  public final void send(Message message) {
    client.send(message);
  }

  @Override
  public final boolean enforcesDeadlines() {
    return true;
  }

  @Override
  public void onReplyReceived(long backlogNanos) {
    backlog.recordBacklog(backlogNanos);
    replies.recordReply(nodeIndex);
  }
}
