package dev.marisol.proxy;

import static dev.marisol.proxy.ProxyFixture.getAddress;
import static dev.marisol.proxy.ProxyFixture.readMetric;
import static dev.marisol.proxy.ProxyFixture.runInBackground;
import static dev.marisol.proxy.ProxyFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.controls.Mode;
import dev.marisol.proxy.ProxyFixture.Hop;
import dev.marisol.proxy.ProxyFixture.TestUpstream;
import dev.marisol.proxy.RawConnection.Head;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** How the proxy uses the gate, whose own behavior the library's tests cover. */
class AdmissionTest {
  @RegisterExtension final ProxyFixture fixture = new ProxyFixture();
  private TestUpstream upstream;
  private ProxyServer proxy;

  @BeforeEach
  void startProxy() throws IOException {
    upstream = fixture.createUpstream();
    proxy = fixture.startProxy(Hop.HTTP1, upstream);
  }

  @Test
  void shedsAnExpiredRequestUnlessItIsExemptOrTheModeIsSwitched() throws IOException {
    upstream.serve((head, server) -> server.writeOk(""));
    RawConnection client = fixture.connect(proxy);
    String expired = "Request-Timeout-Ms: 0";
    int port = proxy.getAddress().getPort();

    Head shed = client.writeGet("/", expired).readHead();
    assertThat(shed.listValues("retry-after")).containsExactly("1");
    assertThat(client.readBody(shed))
        .isEqualTo("{\"status\":429,\"code\":\"shed\",\"detail\":\"deadline_expired\"}");
    assertThat(client.writeGet("/healthz", expired).readStatus()).isEqualTo(200);
    assertThat(client.writeGet("/", "Request-Timeout-Ms: soon").readStatus()).isEqualTo(400);
    try (ControlSocket unused = ControlSocket.open(proxy.getAddress(), proxy::setMode)) {
      assertThat(ControlSocket.switchMode(/* host= */ null, port, Mode.OBSERVE_ONLY)).isEqualTo(1);
      assertThat(client.writeGet("/", expired).readStatus()).isEqualTo(200);
      assertThat(ControlSocket.switchMode(/* host= */ null, port, Mode.OFF)).isEqualTo(1);
      assertThat(client.writeGet("/", expired).readStatus()).isEqualTo(200);
    }
    assertThat(ControlSocket.switchMode(/* host= */ null, port, Mode.ENFORCE)).isZero();
    assertThat(readMetric(proxy, "shed_total")).isEqualTo(2);
  }

  @ParameterizedTest
  @EnumSource
  void answersEachRequestOfABurstOfManyBatchesWithItsOwnBody(Hop hop) throws IOException {
    upstream.serve((head, server) -> server.writeOk(server.readBody(head)));
    ProxyServer front = fixture.startProxy(hop, upstream);
    List<RawConnection> clients = new ArrayList<>();
    for (int index = 0; index < 8 * StartQueue.MIN_BATCH_SIZE; index++) {
      clients.add(fixture.connect(front));
    }

    for (int round = 0; round < 5; round++) {
      for (int index = 0; index < clients.size(); index++) {
        clients
            .get(index)
            .writeLines("POST / HTTP/1.1\nHost: shop\nContent-Length: 4\n\n" + (1000 + index));
      }
      for (int index = 0; index < clients.size(); index++) {
        assertThat(clients.get(index).readMessageBody()).isEqualTo(Integer.toString(1000 + index));
      }
    }
  }

  @Test
  void switchesOnlyTheNamedOneOfSeveralProxiesOnAPort() throws IOException {
    int port = proxy.getAddress().getPort();
    InetSocketAddress otherAddress = new InetSocketAddress("127.0.0.2", port);
    List<String> switches = new CopyOnWriteArrayList<>();
    try (ControlSocket unusedFirst =
            ControlSocket.open(proxy.getAddress(), mode -> switches.add("first"));
        ControlSocket unusedSecond =
            ControlSocket.open(otherAddress, mode -> switches.add("second"))) {
      assertThatThrownBy(() -> ControlSocket.switchMode(/* host= */ null, port, Mode.OFF))
          .hasMessageContaining("127.0.0.1 and 127.0.0.2");
      assertThat(ControlSocket.switchMode(otherAddress.getAddress(), port, Mode.OFF)).isEqualTo(1);
    }

    assertThat(switches).containsExactly("second");
  }

  @Test
  void controlSocketIsInADirectoryOfItsOwnerAlone() throws IOException {
    int port = proxy.getAddress().getPort();
    try (ControlSocket unused = ControlSocket.open(proxy.getAddress(), mode -> {});
        DirectoryStream<Path> directories =
            Files.newDirectoryStream(
                Path.of(System.getProperty("java.io.tmpdir")), "marisol-proxy-" + port + "-*")) {
      assertThat(
              PosixFilePermissions.toString(
                  Files.getPosixFilePermissions(directories.iterator().next())))
          .isEqualTo("rwx------");
    }
  }

  @Test
  void keepsThePermitOfAClientThatLeftUntilTheUpstreamAnswers() throws Exception {
    RawConnection client = fixture.connect(proxy).writeGet("/");
    RawConnection server = upstream.accept();
    server.readHead();
    client.close();
    assertThat(server.readUntilClosed()).isEmpty();
    waitUntil(() -> readMetric(proxy, "connections") == 0);
    assertThat(readMetric(proxy, "running")).isEqualTo(1);

    server.writeOk("late");
    waitUntil(() -> readMetric(proxy, "running") == 0);
  }

  @Test
  void releasesThePermitAtTheHeadOfTheResponseAndRecordsItsLatencyByRoute() throws IOException {
    upstream.serve((head, server) -> server.writeLines("HTTP/1.1 200 OK\n\n"));
    for (int eventId = 1; eventId <= 3; eventId++) {
      fixture.connect(proxy).writeGet("/events/" + eventId).readHead();
    }

    assertThat(readMetric(proxy, "running")).isZero();
    assertThat(readMetric(proxy, "responses_total{code=\"200\"")).isEqualTo(3);
    assertThat(readMetric(proxy, "latency_seconds_count{route=\"GET /events/*\"}")).isEqualTo(2);
  }

  @ParameterizedTest
  @EnumSource(names = {"HTTP1", "HTTP2"})
  void drainAnswersTheRequestsInProgressAndClosesIdleConnections(Hop hop) throws Exception {
    ProxyServer front =
        hop == Hop.HTTP1
            ? proxy
            : fixture.startProxy(options -> options.usesHttp2 = true, getAddress(proxy));
    RawConnection idle = fixture.connect(proxy);
    RawConnection busy = fixture.connect(front).writeGet("/");
    RawConnection server = upstream.accept();
    server.readHead();

    FutureTask<Integer> drain = runInBackground(() -> proxy.drain(Duration.ofSeconds(10)));
    assertThat(idle.readUntilClosed()).isEmpty();
    assertThat(drain.isDone()).isFalse();
    assertThatThrownBy(() -> fixture.connect(proxy)).isInstanceOf(ConnectException.class);
    server.writeOk("done");
    assertThat(busy.readMessageBody()).isEqualTo("done");
    assertThat(drain.get()).isZero();
  }
}
