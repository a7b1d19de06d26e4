package dev.marisol.proxy;

import static dev.marisol.proxy.ProxyFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.Mode;
import dev.marisol.proxy.ProxyFixture.Options;
import dev.marisol.proxy.ProxyFixture.Responder;
import dev.marisol.proxy.ProxyFixture.TestUpstream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Healthy upstreams share the traffic, whatever the others do. */
class BalancingTest {
  private static final Responder HEALTHY = (head, server) -> server.writeOk("");

  @RegisterExtension final ProxyFixture fixture = new ProxyFixture();
  private final List<TestUpstream> upstreams = new ArrayList<>();

  private TestUpstream addUpstream(Responder responder) throws IOException {
    TestUpstream upstream = fixture.createUpstream().serve(responder);
    upstreams.add(upstream);
    return upstream;
  }

  private ProxyServer startProxy(Consumer<Options> customizer) throws IOException {
    ProxyServer proxy =
        fixture.startProxy(
            customizer, upstreams.stream().map(TestUpstream::getAddress).toArray(String[]::new));
    proxy.setMode(Mode.OFF);
    return proxy;
  }

  private int countRequests() {
    return upstreams.stream().mapToInt(upstream -> upstream.requestCount.get()).sum();
  }

  /** Returns the client's connection once an upstream has the request. */
  private RawConnection sendRequest(ProxyServer proxy, String target) throws Exception {
    int previousCount = countRequests();
    RawConnection client = fixture.connect(proxy).writeGet(target);
    waitUntil(() -> countRequests() > previousCount);
    return client;
  }

  @Test
  void avoidsManyFailingUpstreamsThatAreNeighboursInTheList() throws Exception {
    for (int index = 0; index < 16; index++) {
      addUpstream(
          index < 8
              ? (head, server) -> server.writeLines("HTTP/1.1 500 Error\nContent-Length: 0\n\n")
              : HEALTHY);
    }
    RawConnection client = fixture.connect(startProxy(options -> {}));

    int requestCount = 2000;
    int failureCount = 0;
    for (int index = 0; index < requestCount; index++) {
      failureCount += client.writeGet("/").readStatus() == 200 ? 0 : 1;
    }
    assertThat(failureCount).isLessThan(requestCount / 4);
  }

  @Test
  void ignoresDeclaredLongPollsThatOnlyOneUpstreamHolds() throws Exception {
    TestUpstream holder =
        addUpstream(
            (head, server) ->
                server.writeOk(head.line().contains("/poll") ? server.readText(1) : ""));
    addUpstream(HEALTHY);
    ProxyServer proxy =
        startProxy(options -> options.longPoll = List.of(RoutePattern.parse("/poll")));
    for (int index = 0; index < 80; index++) {
      sendRequest(proxy, "/poll");
    }
    int pollCount = holder.requestCount.get();

    RawConnection client = fixture.connect(proxy);
    for (int index = 0; index < 40; index++) {
      client.writeGet("/").readStatus();
    }
    assertThat(holder.requestCount.get() - pollCount).isEqualTo(20);
  }

  /** Each client leaves, so the hung upstream never has enough open requests to look busy. */
  @Test
  void avoidsAHungUpstreamAndReturnsToItOnceItAnswers() throws Exception {
    AtomicBoolean isHung = new AtomicBoolean(true);
    AtomicInteger answerCount = new AtomicInteger();
    TestUpstream hung =
        addUpstream(
            (head, server) -> {
              if (isHung.get()) {
                server.readUntilClosed();
                Thread.sleep(1000);
              } else {
                server.writeOk("");
                answerCount.incrementAndGet();
              }
            });
    TestUpstream healthy = addUpstream(HEALTHY);
    ProxyServer proxy = startProxy(options -> options.timeout = Duration.ofMillis(300));

    for (int index = 0; index < 12; index++) {
      sendRequest(proxy, "/").close();
      Thread.sleep(250);
    }
    assertThat(healthy.requestCount.get()).isGreaterThan(hung.requestCount.get());

    isHung.set(false);
    RawConnection client = fixture.connect(proxy);
    waitUntil(() -> client.writeGet("/").readStatus() == 200 && answerCount.get() >= 10);
  }

  @Test
  @ExpectedToFail("A request that a hung upstream already has looks like an undeclared long poll")
  void movesAReadFromAHungUpstreamToAHealthyOne() throws Exception {
    addUpstream(HEALTHY);
    addUpstream((head, server) -> server.readUntilClosed());
    ProxyServer proxy = startProxy(options -> options.timeout = Duration.ofMillis(300));

    for (RawConnection client : List.of(sendRequest(proxy, "/"), sendRequest(proxy, "/"))) {
      client.socket.setSoTimeout(1000);
      assertThat(client.readStatus()).isEqualTo(200);
    }
  }
}
