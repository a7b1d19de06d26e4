package dev.marisol.proxy;

import static dev.marisol.proxy.ProxyFixture.createCertificate;
import static dev.marisol.proxy.ProxyFixture.getAddress;
import static dev.marisol.proxy.ProxyFixture.readMetric;
import static dev.marisol.proxy.ProxyFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.proxy.ProxyFixture.TestUpstream;
import dev.marisol.proxy.RawConnection.Head;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.EOFException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import javax.net.ssl.ExtendedSSLSession;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TlsTest {
  @RegisterExtension final ProxyFixture fixture = new ProxyFixture();
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "IP:127.0.0.1, true, true, false, 200",
    "IP:127.0.0.1, true, true, true, 200",
    "IP:127.0.0.1, false, true, false, 502",
    "DNS:other.invalid, true, true, false, 502",
    "DNS:other.invalid, true, true, true, 502",
    "DNS:other.invalid, false, false, false, 200"
  })
  void sendsARequestOnlyToAnUpstreamWithATrustedCertificateForItsName(
      String subjectName,
      boolean isTrusted,
      boolean verifies,
      boolean usesHttp2,
      int expectedStatus)
      throws Exception {
    ProxySettings.Tls identity = createCertificate(directory, subjectName);
    TestUpstream upstream =
        fixture
            .createUpstream()
            .serve((head, server) -> server.writeOk(head.listValues("x-forwarded-proto").get(0)));
    ProxyServer secure =
        fixture.startProxy(options -> options.tls = identity, upstream.getAddress());
    RawConnection client =
        fixture.connect(
            fixture.startProxy(
                options -> {
                  options.caFile = isTrusted ? identity.certificateFile() : null;
                  options.verifiesCertificates = verifies;
                  options.usesHttp2 = usesHttp2;
                },
                "https://" + getAddress(secure)));

    Head response = client.writeGet("/").readHead();
    assertThat(response.getStatus()).isEqualTo(expectedStatus);
    assertThat(client.readBody(response)).contains(expectedStatus == 200 ? "https" : "not sent");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endsABodyWithoutALengthOnlyAtTheUpstreamsCloseNotify(boolean sendsCloseNotify)
      throws Exception {
    ProxySettings.Tls identity = createCertificate(directory, "IP:127.0.0.1");
    TestUpstream upstream = fixture.createUpstream();
    RawConnection client =
        fixture
            .connect(
                fixture.startProxy(
                    options -> options.caFile = identity.certificateFile(),
                    "https://" + upstream.getAddress()))
            .writeGet("/");
    Socket socket = upstream.accept().socket;
    RawConnection server = new RawConnection(startTlsServer(socket, identity));
    server.readHead();
    server.writeLines("HTTP/1.0 200 OK\n\nhalf");
    Head response = client.readHead();

    if (sendsCloseNotify) {
      server.close();
      assertThat(client.readBody(response)).isEqualTo("half");
    } else {
      socket.close();
      assertThatThrownBy(() -> client.readBody(response)).isInstanceOf(EOFException.class);
    }
  }

  @Test
  void namesAHostWithoutADotInTheHandshake() throws Exception {
    ProxySettings.Tls identity = createCertificate(directory, "DNS:backend");
    TestUpstream upstream = fixture.createUpstream();
    fixture
        .connect(
            fixture.startProxy(
                options -> {
                  options.caFile = identity.certificateFile();
                  options.resolver = name -> new InetAddress[] {upstream.socket.getInetAddress()};
                },
                "https://backend:" + upstream.socket.getLocalPort()))
        .writeGet("/");

    SSLSocket server = startTlsServer(upstream.accept().socket, identity);
    assertThat(((ExtendedSSLSession) server.getSession()).getRequestedServerNames())
        .containsExactly(new SNIHostName("backend"));
  }

  @Test
  void findsARestartedUpstreamThatSpeaksOnlyHttp2Healthy() throws Exception {
    ProxySettings.Tls identity = createCertificate(directory, "IP:127.0.0.1");
    Socket reserved = fixture.reservePort();
    ProxyServer proxy =
        fixture.startProxy(
            options -> {
              options.caFile = identity.certificateFile();
              options.usesHttp2 = true;
            },
            "https://127.0.0.1:" + reserved.getLocalPort());
    assertThat(fixture.connect(proxy).writeGet("/").readStatus()).isEqualTo(502);
    assertThat(readMetric(proxy, "upstream_up")).isZero();

    reserved.close();
    fixture
        .createUpstream(reserved.getLocalPort())
        .serveConnections(
            connection -> {
              SSLSocket server = startTlsServer(connection.socket, identity);
              SSLParameters parameters = server.getSSLParameters();
              parameters.setApplicationProtocols(new String[] {"h2"});
              server.setSSLParameters(parameters);
              server.getInputStream().readAllBytes();
            });
    waitUntil(() -> readMetric(proxy, "upstream_up") == 1);
  }

  private static SSLSocket startTlsServer(Socket socket, ProxySettings.Tls identity)
      throws Exception {
    JdkSslContext context =
        (JdkSslContext)
            SslContextBuilder.forServer(
                    identity.certificateFile().toFile(), identity.keyFile().toFile())
                .sslProvider(SslProvider.JDK)
                .build();
    return (SSLSocket) context.context().getSocketFactory().createSocket(socket, null, true);
  }

  @Test
  void refusesToStartWithTheKeyOfAnotherCertificate() throws Exception {
    ProxySettings.Tls mismatch =
        new ProxySettings.Tls(
            createCertificate(directory, "DNS:first").certificateFile(),
            createCertificate(directory, "DNS:second").keyFile());

    assertThatThrownBy(() -> fixture.startProxy(options -> options.tls = mismatch, "127.0.0.1:1"))
        .hasMessageContaining("tls_key " + mismatch.keyFile());
  }
}
