package dev.marisol.testbed.load;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.netty.NettyEventLoop;
import dev.marisol.runtime.netty.PollSchedule;
import dev.marisol.runtime.netty.Sockets;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.Caller;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.testbed.scenario.Scenario.Rider.Protocol;
import dev.marisol.testbed.scenario.ScenarioDocument;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http2.DefaultHttp2GoAwayFrame;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.ExtendedSSLSession;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SNIServerName;
import javax.net.ssl.SSLSession;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The clients against an https server that closes each connection after one response. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write fails the request.
class ServiceTlsTest {
  private static final String PASSWORD = "changeit";

  @TempDir static Path directory;

  @AutoClose
  private final NettyEventLoop loop = NettyEventLoop.start("test", PollSchedule.IMMEDIATE);

  private volatile SslContext serverContext;
  private volatile Protocol serverProtocol;
  private volatile List<SNIServerName> serverNames;
  private int port;

  /** Both certificates are self-signed, for localhost. */
  @BeforeAll
  static void createCertificates() throws Exception {
    for (String name : List.of("trusted", "untrusted")) {
      List<String> command = new ArrayList<>();
      command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
      command.addAll(List.of("-genkeypair -keyalg EC -dname CN=localhost -keystore".split(" ")));
      command.addAll(List.of(directory.resolve(name).toString(), "-storepass", PASSWORD));
      assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
    }
  }

  @BeforeEach
  void startServer() throws Exception {
    System.setProperty("javax.net.ssl.trustStore", directory.resolve("trusted").toString());
    System.setProperty("javax.net.ssl.trustStorePassword", PASSWORD);
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    port = ((InetSocketAddress) Sockets.listen(loop, address, this::acceptClient).get()).getPort();
  }

  @AfterEach
  void clearProperties() {
    System.clearProperty("javax.net.ssl.trustStore");
    System.clearProperty("javax.net.ssl.trustStorePassword");
  }

  private void configureServer(String keyStoreName, Protocol protocol) throws Exception {
    var keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    char[] password = PASSWORD.toCharArray();
    keys.init(KeyStore.getInstance(directory.resolve(keyStoreName).toFile(), password), password);
    serverProtocol = protocol;
    serverContext =
        SslContextBuilder.forServer(keys)
            .applicationProtocolConfig(
                new ApplicationProtocolConfig(
                    ApplicationProtocolConfig.Protocol.ALPN,
                    ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                    ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                    protocol == Protocol.HTTP1 ? "http/1.1" : "h2"))
            .build();
  }

  private void acceptClient(Channel channel) {
    channel
        .pipeline()
        .addLast(
            serverContext.newHandler(channel.alloc()),
            serverProtocol == Protocol.HTTP1
                ? new HttpServerCodec()
                : Http2FrameCodecBuilder.forServer().build(),
            new SimpleChannelInboundHandler<>() {
              @Override
              protected void channelRead0(ChannelHandlerContext context, Object message) {
                if (message instanceof HttpRequest) {
                  SSLSession session =
                      context.pipeline().get(SslHandler.class).engine().getSession();
                  serverNames = ((ExtendedSSLSession) session).getRequestedServerNames();
                  var response =
                      new DefaultFullHttpResponse(
                          HttpVersion.HTTP_1_1, HttpResponseStatus.NO_CONTENT);
                  HttpUtil.setKeepAlive(response, false);
                  context.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
                } else if (message instanceof Http2HeadersFrame request) {
                  context.write(new DefaultHttp2GoAwayFrame(Http2Error.NO_ERROR));
                  context.writeAndFlush(
                      new DefaultHttp2HeadersFrame(new DefaultHttp2Headers().status("204"), true)
                          .stream(request.stream()));
                }
              }

              @Override
              public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                context.close();
              }
            });
  }

  private Caller createClient(String host, Protocol protocol) {
    return ServiceClients.createClient(
        loop, URI.create("https://" + host + ":" + port), protocol, 0);
  }

  private String sendRequest(Caller client) throws Exception {
    var service =
        ScenarioDocument.parse(
                "{service: {url: 'https://localhost', requests: [{path: /}]}, workload: {rate: 1}}",
                "test")
            .resolve()
            .service();
    ServiceRequest request = RequestTemplate.createAll(service).get(0).createRequest(0, 0);
    CompletableFuture<String> outcome = new CompletableFuture<>();
    ReplyHandler handler =
        new ReplyHandler() {
          @Override
          public void onReply(Message reply) {
            outcome.complete(((ServiceReply) reply).getLabel());
          }

          @Override
          public void onFailure(CallFailure failure) {
            outcome.complete(failure.name());
          }
        };
    loop.execute(() -> client.call(request, RequestContext.DEFAULT, SECONDS.toNanos(30), handler));
    return outcome.get();
  }

  @ParameterizedTest
  @EnumSource
  void refusesAnUntrustedCertificateRightAfterATrustedOne(Protocol protocol) throws Exception {
    configureServer("trusted", protocol);
    Caller client = createClient("localhost", protocol);
    assertThat(sendRequest(client)).isEqualTo("204");
    assertThat(sendRequest(client)).isEqualTo("204");
    assertThat(sendRequest(createClient("127.0.0.1", protocol))).isEqualTo("NOT_SENT");

    configureServer("untrusted", protocol);

    assertThat(sendRequest(client)).isEqualTo("NOT_SENT");
    assertThat(sendRequest(client)).isEqualTo("NOT_SENT");
  }

  @Test
  void sendsAServerNameWithoutADot() throws Exception {
    configureServer("trusted", Protocol.HTTP1);

    assertThat(sendRequest(createClient("localhost", Protocol.HTTP1))).isEqualTo("204");
    assertThat(serverNames).containsExactly(new SNIHostName("localhost"));
  }

  @Test
  void sendsNoHttp2ToAServerThatDoesNotOfferIt() throws Exception {
    configureServer("trusted", Protocol.HTTP1);

    assertThat(sendRequest(createClient("localhost", Protocol.H2C))).isEqualTo("NOT_SENT");
  }
}
