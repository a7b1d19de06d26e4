package dev.marisol.proxy;

import static dev.marisol.proxy.ProxyFixture.readMetric;
import static dev.marisol.proxy.ProxyFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.Mode;
import dev.marisol.proxy.ProxyFixture.TestUpstream;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class SocketBudgetTest {
  @RegisterExtension final ProxyFixture fixture = new ProxyFixture();

  private ProxyServer startProxy(int maxSocketCount, String... upstreams) throws IOException {
    ProxyServer proxy =
        fixture.startProxy(
            options -> options.sockets = new SocketBudget(maxSocketCount), upstreams);
    proxy.setMode(Mode.OFF);
    return proxy;
  }

  @Test
  void replacesAnIdleConnectionToAnotherUpstreamOnceTheUpstreamsHalfIsUsed() throws IOException {
    TestUpstream first = fixture.createUpstream();
    TestUpstream second = fixture.createUpstream();
    // The turns begin at the second address.
    RawConnection client =
        fixture.connect(startProxy(2, second.getAddress(), first.getAddress())).writeGet("/");
    RawConnection idle = first.accept();
    idle.readHead();
    idle.writeOk("");
    client.readStatus();

    client.writeGet("/");
    second.accept().readHead();
    assertThat(idle.isInputClosed()).isTrue();
  }

  @Test
  void leavesSocketsForOtherClientsBesideTheManyStreamsOfOne() throws Exception {
    int maxSocketCount = 40;
    int streamCount = 100;
    TestUpstream upstream =
        fixture
            .createUpstream()
            .serve(
                (head, server) ->
                    server.writeOk(head.line().contains("/poll") ? server.readText(1) : ""));
    ProxyServer proxy = startProxy(maxSocketCount, upstream.getAddress());
    RawConnection poller = Http2Frames.startClient(fixture.connect(proxy));
    for (int index = 0; index < streamCount; index++) {
      poller.writeText(Http2Frames.createRequest(2 * index + 1, ":method=GET,:path=/poll", null));
    }
    waitUntil(
        () -> upstream.requestCount.get() + readMetric(proxy, "responses_total") == streamCount);

    assertThat(upstream.requestCount.get()).isBetween(maxSocketCount / 2, maxSocketCount * 3 / 4);
    assertThat(fixture.connect(proxy).writeGet("/").readStatus()).isEqualTo(200);
  }
}
