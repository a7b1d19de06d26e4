package dev.marisol.node.http;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Connector;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.netty.ConnectionLifecycle;
import dev.marisol.runtime.netty.NettyEventLoop;
import dev.marisol.runtime.rpc.Caller;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.runtime.rpc.RpcClient;
import dev.marisol.services.settings.Inventory;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.SplittableRandom;

/**
 * Calls one gateway's rider API over h2c, with the timeouts and reconnects of {@link RpcClient}. It
 * takes rider requests and {@code ReadCapacity}, and checks each response against its request: an
 * invalid one becomes a {@link MalformedReply}. Confined to its event loop.
 */
public final class RiderHttpClient implements Caller {
  private final RpcClient client;

  /** Creates a client that connects on first use. */
  public RiderHttpClient(
      NettyEventLoop loop,
      InetSocketAddress gateway,
      Inventory inventory,
      ShadowTrains shadowTrains) {
    String authority = NetUtil.toSocketAddressString(gateway);
    Connector connector =
        (unusedNodeIndex, onOpen, onFailure) -> {
          var lifecycle = new ConnectionLifecycle(loop, onOpen, onFailure);
          lifecycle.connect(
              gateway,
              channel ->
                  channel
                      .pipeline()
                      .addLast(
                          new Http2ClientSession(
                              loop,
                              channel,
                              lifecycle,
                              authority,
                              inventory,
                              shadowTrains,
                              this::isCallPending)));
        };
    client = new RpcClient(loop, connector, new SplittableRandom(), 0, new RpcClient.Listener() {});
  }

  @Override
  public void call(
      Message request, RequestContext context, long timeoutNanos, ReplyHandler handler) {
    client.call(request, context, timeoutNanos, handler);
  }

  /** Opens the connection ahead of its first use. */
  public void connectIfIdle() {
    client.connectIfIdle();
  }

  private boolean isCallPending(long callId) {
    return client.getPendingCalls().contains(callId);
  }
}
