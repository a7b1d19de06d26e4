package dev.marisol.testbed.load;

import dev.marisol.controls.RequestContext;
import dev.marisol.node.http.Http1Client;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.netty.NettyEventLoop;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.Caller;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ServiceSpec;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.net.InetAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;

/** Creates the clients that send a {@link ServiceRequest} and pass on a {@link ServiceReply}. */
final class ServiceClients {
  private ServiceClients() {}

  /**
   * Each request's path is appended to that of {@code url}.
   *
   * @param maxBodyBytes how much of each response's body is kept
   */
  static Caller createClient(
      NettyEventLoop loop, URI url, Scenario.Rider.Protocol protocol, int maxBodyBytes) {
    return new AddressBalancer(
        loop,
        ServiceSpec.getUnresolvedAddress(url),
        InetAddress::getAllByName,
        address ->
            switch (protocol) {
              case HTTP1 -> new Http1Caller(new Http1Client(loop, url, address, maxBodyBytes), url);
              case H2C -> new ServiceHttp2Client(loop, url, address, maxBodyBytes);
            });
  }

  private record Http1Caller(Http1Client client, URI url) implements Caller {
    @Override
    public void call(
        Message message, RequestContext context, long timeoutNanos, ReplyHandler handler) {
      ServiceRequest request = (ServiceRequest) message;
      client.send(
          request.method(),
          request.getTarget(url),
          request.headers(),
          request.body().getBytes(StandardCharsets.UTF_8),
          timeoutNanos,
          new Http1Client.ResponseHandler() {
            private HttpHeaders headers = EmptyHttpHeaders.INSTANCE;

            @Override
            public void onHeaders(HttpHeaders received) {
              headers = received;
            }

            @Override
            public void onResponse(int statusCode, byte[] body) {
              handler.onReply(request.judgeResponse(url, statusCode, headers::getAll, body));
            }

            @Override
            public void onFailure(CallFailure failure) {
              handler.onFailure(failure);
            }
          });
    }
  }
}
