package dev.marisol.testbed.scenario;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.proxy.ProxySettings;
import dev.marisol.proxy.UpstreamAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ProxyConfigurationTest {
  private static final String REQUIRED_KEYS = "listen: 127.0.0.1:8080\nupstream: api_1:3000\n";

  @TempDir Path directory;

  private ProxySettings readSettings(String yaml, Map<String, List<String>> options)
      throws IOException {
    return ProxyConfiguration.read(
            Files.writeString(directory.resolve("proxy.yaml"), yaml), options)
        .settings();
  }

  @Test
  void fileWithAByteOrderMarkAndCrlfEqualsTheSameOptions() throws IOException {
    String yaml =
        """
        \ufefflisten: "[::1]:8080"
        upstream: [127.0.0.1:3000, "https://api.test"]
        timeout: 2s
        critical: POST /holds/**
        long_poll: [/updates, "GET /chat/{room}"]
        mode: off
        trust_forwarded: true
        """;
    Map<String, List<String>> options =
        Map.of(
            "--listen", List.of("[::1]:8080"),
            "--upstream", List.of("http://127.0.0.1:3000/", " https://api.test:443"),
            "--timeout", List.of("2000ms"),
            "--critical", List.of("POST /holds/**"),
            "--long-poll", List.of("/updates", "GET /chat/*"),
            "--mode", List.of("off"),
            "--trust-forwarded", List.of("true"));

    assertThat(readSettings(yaml.replace("\n", "\r\n"), Map.of()))
        .isEqualTo(ProxyConfiguration.read(null, options).settings());
  }

  @Test
  void singleValueInTheFileIsSplitAtCommasAsAnOptionIs() throws IOException {
    String yaml = "listen: 127.0.0.1:8080\nupstream: %s\nexempt: %s\ncritical: %s\n";

    assertThat(readSettings(yaml.formatted("a:1,b:2", "/up,/ready", "/pay, PUT /hold"), Map.of()))
        .isEqualTo(
            readSettings(
                yaml.formatted("[a:1, b:2]", "[/up, /ready]", "[/pay, PUT /hold]"), Map.of()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\n", "\r\n"})
  void lineEndOfTheKeyFileIsNoPartOfTheKey(String lineEnd) throws IOException {
    Files.writeString(directory.resolve("key"), "0123456789abcdef" + lineEnd);

    assertThat(
            readSettings(REQUIRED_KEYS + "waiting_room_key: key", Map.of()).clients().ticketKey())
        .isEqualTo(new SecretKeySpec("0123456789abcdef".getBytes(US_ASCII), "HmacSHA256"));
  }

  @Test
  void syntaxErrorNamesANoBreakSpace() {
    assertThatThrownBy(() -> readSettings(REQUIRED_KEYS + "timeout:\u00a02s\nmode: off", Map.of()))
        .hasMessageContaining("line 3 has a no-break space");
  }

  @Test
  void optionOverridesTheFileWhosePathsAreRelativeToIt() throws IOException {
    Path caFile = Files.createFile(directory.resolve("ca.pem"));

    ProxySettings settings =
        readSettings(
            REQUIRED_KEYS + "upstream_ca: ca.pem",
            Map.of("--upstream", List.of("https://api.test")));

    assertThat(settings.upstreams().addresses())
        .containsExactly(new UpstreamAddress("api.test", 443, true));
    assertThat(settings.upstreams().caFile()).isEqualTo(caFile);
    assertThat(settings.upstreams().verifiesCertificates()).isTrue();
    assertThat(settings.forwardingHeaders()).isEqualTo(ProxySettings.ForwardingHeaders.REPLACE);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          timeuot: 2s          | proxy.yaml:3: unknown key timeuot; did you mean
          timeout: 2           | proxy.yaml:3: timeout must be a duration
          critical: [/a, b]    | proxy.yaml:3: critical.1 must be a route
          mode: observe        | mode must be one of enforce, observe-only, off, got "observe"
          metrics: 9090        | metrics must be a local HOST:PORT
          tls_key: proxy.yaml  | tls_certificate must be a readable PEM file, got no value
          upstream_ca: ca.pem  | upstream_ca needs an https upstream
          client_header: "a b" | proxy.yaml:3: client_header must be the name of a header or cookie
          client_burst: 0      | client_burst must be an integer from 1 to 4096
          waiting_room_key: k  | waiting_room_key must be a readable file
          event_loops: 0       | event_loops must be an integer from 1 to 64
          """)
  void errorNamesTheLineAndTheKey(String line, String expectedMessage) {
    assertThatThrownBy(() -> readSettings(REQUIRED_KEYS + line, Map.of()))
        .isInstanceOf(ScenarioException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"3000", "api", "api:0", "api:70000", "http://api/v1", "ftp://api", "a:1,a:1"})
  void refusesAnInvalidUpstream(String value) {
    assertThatThrownBy(
            () -> readSettings(REQUIRED_KEYS, Map.of("--upstream", List.of(value.split(",")))))
        .hasMessageStartingWith("--upstream: upstream");
  }
}
