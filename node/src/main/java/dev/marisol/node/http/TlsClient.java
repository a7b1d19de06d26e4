package dev.marisol.node.http;

import io.netty.channel.Channel;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLException;

/**
 * The client side of TLS for the connections to one address, with cheap handshakes: a timeout
 * closes its connection, so during a fault every attempt costs one. Sessions are resumed if the
 * server allows it. The server's certificate must be trusted by this JVM and match the host name of
 * the address. See journal/https-load.md.
 */
public final class TlsClient {
  /**
   * Netty's default also has ML-KEM, whose key is generated for every handshake, even if the server
   * does not use it, and takes a fifth of a connection's CPU time.
   */
  private static final String[] KEY_EXCHANGE_GROUPS = {
    "x25519", "secp256r1", "secp384r1", "secp521r1"
  };

  private final InetSocketAddress address;
  private final SslContext context;

  /** {@code protocol} is the only application protocol that is offered, such as {@code h2}. */
  public TlsClient(InetSocketAddress address, String protocol) {
    this.address = address;
    SslContextBuilder builder = SslContextBuilder.forClient();
    String host = address.getHostString();
    // Netty sends no server name without a dot, such as a container's. An IPv6 address has colons.
    if (!host.contains(".") && !host.contains(":")) {
      builder.serverName(new SNIHostName(host));
    }
    try {
      context =
          builder
              .trustManager(CachingTrustManager.wrapDefaultManager())
              .endpointIdentificationAlgorithm("HTTPS")
              .applicationProtocolConfig(
                  new ApplicationProtocolConfig(
                      ApplicationProtocolConfig.Protocol.ALPN,
                      ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                      ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                      protocol))
              .option(OpenSslContextOption.GROUPS, KEY_EXCHANGE_GROUPS)
              .option(OpenSslContextOption.USE_TASKS, false)
              .build();
    } catch (SSLException exception) {
      throw new UncheckedIOException("cannot initialize TLS", exception);
    }
  }

  /** Appends TLS to the pipeline of {@code channel}. The request's timeout covers the handshake. */
  public void addHandler(Channel channel) {
    SslHandler handler =
        context.newHandler(channel.alloc(), address.getHostString(), address.getPort());
    handler.setHandshakeTimeoutMillis(0);
    channel.pipeline().addLast(handler);
  }
}
