package dev.marisol.proxy;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http2.Http2SecurityUtil;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SupportedCipherSuiteFilter;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.Pattern;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLException;

/** Creates the TLS contexts of both sides. */
final class TlsContexts {
  /** A host name of one label, as {@link SNIHostName} accepts it. */
  private static final Pattern SINGLE_LABEL =
      Pattern.compile("\\p{Alnum}(?:[\\p{Alnum}-]{0,61}\\p{Alnum})?");

  private TlsContexts() {}

  static SslContext createServerContext(ProxySettings.Tls tls) throws IOException {
    try {
      SslContext context =
          SslContextBuilder.forServer(tls.certificateFile().toFile(), tls.keyFile().toFile())
              .ciphers(Http2SecurityUtil.CIPHERS, SupportedCipherSuiteFilter.INSTANCE)
              .applicationProtocolConfig(
                  createAlpn(ApplicationProtocolNames.HTTP_2, ApplicationProtocolNames.HTTP_1_1))
              .build();
      checkHandshake(context);
      return context;
    } catch (IllegalArgumentException | SSLException | DecoderException failure) {
      throw new IOException(
          "tls_certificate %s and tls_key %s must be a PEM certificate chain and its unencrypted PKCS #8 key, as `openssl pkey` writes it: %s"
              .formatted(tls.certificateFile(), tls.keyFile(), failure.getMessage()),
          failure);
    }
  }

  /** A key that does not fit the certificate shows only in a handshake, so one is run in memory. */
  private static void checkHandshake(SslContext serverContext) throws SSLException {
    SslHandler clientHandler =
        SslContextBuilder.forClient()
            .trustManager(InsecureTrustManagerFactory.INSTANCE)
            .endpointIdentificationAlgorithm(null)
            .build()
            .newHandler(ByteBufAllocator.DEFAULT);
    EmbeddedChannel server =
        new EmbeddedChannel(serverContext.newHandler(ByteBufAllocator.DEFAULT));
    EmbeddedChannel client = new EmbeddedChannel(clientHandler);
    try {
      while (!clientHandler.handshakeFuture().isSuccess()) {
        if (moveBytes(client, server) + moveBytes(server, client) == 0) {
          throw new SSLException("the handshake did not complete");
        }
      }
    } finally {
      client.finishAndReleaseAll();
      server.finishAndReleaseAll();
    }
  }

  /** Returns the number of buffers that it has moved. */
  private static int moveBytes(EmbeddedChannel source, EmbeddedChannel target) {
    Object[] buffers = source.outboundMessages().toArray();
    source.outboundMessages().clear();
    target.writeInbound(buffers);
    return buffers.length;
  }

  /** Returns a context that offers only {@code protocol}, and checks the server's name. */
  static SslContext createClientContext(
      ProxySettings.Upstreams upstreams, String host, String protocol) throws IOException {
    SslContextBuilder builder =
        SslContextBuilder.forClient().applicationProtocolConfig(createAlpn(protocol));
    // Netty itself names only a host with a dot, and a container's name has none.
    if (SINGLE_LABEL.matcher(host).matches()) {
      builder.serverName(new SNIHostName(host));
    }
    Path caFile = upstreams.caFile();
    try {
      if (!upstreams.verifiesCertificates()) {
        builder.trustManager(InsecureTrustManagerFactory.INSTANCE);
      } else if (caFile != null) {
        builder.trustManager(caFile.toFile());
      }
      return builder
          .endpointIdentificationAlgorithm(upstreams.verifiesCertificates() ? "HTTPS" : null)
          .build();
    } catch (IllegalArgumentException failure) {
      throw new IOException(
          "upstream_ca must be a file of PEM certificates, got " + caFile, failure);
    }
  }

  private static ApplicationProtocolConfig createAlpn(String... protocols) {
    return new ApplicationProtocolConfig(
        ApplicationProtocolConfig.Protocol.ALPN,
        ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
        ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
        protocols);
  }
}
