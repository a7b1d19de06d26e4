package dev.marisol.node.http;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.netty.NettyEventLoop;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.Caller;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.services.protocol.ClientRequest;
import dev.marisol.services.settings.Inventory;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.util.AsciiString;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Calls one gateway's rider API through an {@link Http1Client}. It takes the same requests as
 * {@link RiderHttpClient}, and checks responses in the same way. Confined to its event loop.
 */
public final class RiderHttp1Client implements Caller {
  private static final int WARM_UP_REQUESTS_PER_CONNECTION = 8;

  private final NettyEventLoop loop;
  private final Http1Client client;
  private final RequestCodec requestCodec;
  private final ResponseCodec responseCodec;
  private final BooleanSupplier isWarmingUp;
  private int callCount;

  /**
   * While {@code isWarmingUp}, connections are short-lived, so that both ends compile the code that
   * a fault will run for every attempt.
   */
  public RiderHttp1Client(
      NettyEventLoop loop,
      InetSocketAddress gateway,
      Inventory inventory,
      ShadowTrains shadowTrains,
      BooleanSupplier isWarmingUp) {
    this.isWarmingUp = isWarmingUp;
    this.loop = loop;
    URI origin = URI.create("http://" + NetUtil.toSocketAddressString(gateway));
    client =
        new Http1Client(
            loop,
            origin,
            gateway,
            HttpLimits.MAX_RESPONSE_BODY_BYTES,
            /* variesLocalAddress= */ true);
    requestCodec = new RequestCodec(inventory, shadowTrains);
    responseCodec = new ResponseCodec(inventory);
  }

  @Override
  public void call(
      Message message, RequestContext context, long timeoutNanos, ReplyHandler handler) {
    Request request =
        requestCodec.encode(message, loop.nanoTime(), timeoutNanos, context.isRetry());
    Map<AsciiString, CharSequence> headers = new HashMap<>();
    request.forEachHeader(headers::put);
    if (isWarmingUp.getAsBoolean() && ++callCount % WARM_UP_REQUESTS_PER_CONNECTION == 0) {
      headers.put(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    }
    client.send(
        request.method(),
        request.target(),
        headers,
        request.body(),
        timeoutNanos,
        new Http1Client.ResponseHandler() {
          @Override
          public void onResponse(int statusCode, byte[] body) {
            handler.onReply(decodeReply(ClientRequest.removeClient(message), statusCode, body));
          }

          @Override
          public void onFailure(CallFailure failure) {
            handler.onFailure(failure);
          }
        });
  }

  private Message decodeReply(Message request, int statusCode, byte[] body) {
    try {
      return responseCodec.decode(request, statusCode, body);
    } catch (ProblemException exception) {
      return new MalformedReply(request, statusCode, exception.toString());
    }
  }
}
