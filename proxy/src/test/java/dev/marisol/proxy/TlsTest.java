package dev.marisol.proxy;

import static dev.marisol.proxy.ProxyFixture.createCertificate;
import static dev.marisol.proxy.ProxyFixture.getAddress;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.proxy.ProxyFixture.TestUpstream;
import dev.marisol.proxy.RawConnection.Head;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
