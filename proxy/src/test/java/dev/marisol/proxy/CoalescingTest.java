package dev.marisol.proxy;

import static dev.marisol.proxy.ProxyFixture.readMetric;
import static dev.marisol.proxy.ProxyFixture.runInBackground;
import static dev.marisol.proxy.ProxyFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.proxy.ProxyFixture.TestUpstream;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufAllocatorMetricProvider;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CoalescingTest {
  @RegisterExtension final ProxyFixture fixture = new ProxyFixture();
  private TestUpstream upstream;
  private ProxyServer proxy;
  private RawConnection leader;
  private RawConnection server;

  @BeforeEach
  void startLeader() throws IOException {
    startLeader(options -> {});
  }

  private void startLeader(Consumer<ProxyFixture.Options> customizer, String... headers)
      throws IOException {
    upstream = fixture.createUpstream();
    proxy =
        fixture.startProxy(
            options -> {
              options.coalesced = List.of(RoutePattern.parse("/events/*"));
              options.eventLoopCount = 2;
              options.trustsForwardedHeaders = true;
              customizer.accept(options);
            },
            upstream.getAddress());
    leader = fixture.connect(proxy).writeGet("/events/1", headers);
    server = upstream.accept();
    server.readHead();
  }

  /** Returns a client whose request has joined the leader's. */
  private RawConnection addFollower(String... headers) throws Exception {
    double previousCount = readMetric(proxy, "followers_total");
    RawConnection follower = fixture.connect(proxy).writeGet("/events/1", headers);
    waitUntil(() -> readMetric(proxy, "followers_total") > previousCount);
    return follower;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sharesOneResponseEvenIfTheLeaderHasLeft(boolean hasLeft) throws Exception {
    List<RawConnection> followers =
        List.of(addFollower(), addFollower("X-Request-Id: 7"), addFollower());
    if (hasLeft) {
      leader.close();
      waitUntil(() -> readMetric(proxy, "connections") == followers.size());
    }
    server.writeLines("HTTP/1.1 200 OK\nTransfer-Encoding: chunked\n\n2\nab\n1\nc\n0\n\n");

    for (RawConnection follower : followers) {
      assertThat(follower.readMessageBody()).isEqualTo("abc");
    }
    assertThat(readMetric(proxy, "admitted_total")).isEqualTo(1);
    assertThat(readMetric(proxy, "coalesced_total")).isEqualTo(followers.size());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "GET /events/1 HTTP/1.1\nHost: shop\nAuthorization: Bearer ada",
        "GET /events/1 HTTP/1.1\nHost: shop\nCookie: session=ada",
        "GET /events/1 HTTP/1.1\nHost: shop\nX-Unheard-Of-Key: ada",
        "GET /events/1 HTTP/1.1\nHost: other",
        "GET /events/1?user=ada HTTP/1.1\nHost: shop",
        "POST /events/1 HTTP/1.1\nHost: shop"
      })
  void sendsARequestThatDiffersByItself(String request) throws IOException {
    RawConnection other = fixture.connect(proxy).writeLines(request + "\n\n");
    RawConnection second = upstream.accept();
    second.readHead();
    server.writeOk("anonymous");
    second.writeOk("ada");

    assertThat(leader.readMessageBody()).isEqualTo("anonymous");
    assertThat(other.readMessageBody()).isEqualTo("ada");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "200 OK\nSet-Cookie: session=new\nContent-Length: 0",
        "200 OK\nCache-Control: max-age=0, Private\nContent-Length: 0",
        "200 OK\nCache-Control: no-store\nContent-Length: 0",
        "200 OK\nVary: Accept, X-Forwarded-For\nContent-Length: 0",
        "200 OK\nCache-Control: public, No-Cache\nContent-Length: 0",
        "200 OK\nCache-Control: max-age=0, must-revalidate\nContent-Length: 0",
        "200 OK\nPragma: no-cache\nContent-Length: 0",
        "200 OK\nVary: *\nContent-Length: 0",
        "403 Forbidden\nContent-Length: 0",
        "200 OK\nContent-Type: text/event-stream"
      })
  void sharesNoResponseThatIsPrivateOrEndless(String response) throws Exception {
    RawConnection follower = addFollower();
    server.writeLines("HTTP/1.1 " + response + "\nConnection: close\n\n");
    upstream.serve((head, second) -> second.writeOk("own"));

    assertThat(follower.readMessageBody()).isEqualTo("own");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "b3",
        "X-B3-TraceId",
        "uber-trace-id",
        "x-datadog-parent-id",
        "X-Cloud-Trace-Context"
      })
  void ignoresATracingHeader(String name) throws Exception {
    RawConnection follower = addFollower(name + ": 1");
    server.writeOk("shared");

    assertThat(follower.readMessageBody()).isEqualTo("shared");
  }

  @ParameterizedTest
  @CsvSource({
    "X-Other: 1, own",
    "Cache-Control: public, ada",
    "Cache-Control: max-age=60, ada",
    "'Cache-Control: max-age=0, s-maxage=1', ada"
  })
  void anotherAddressGetsOnlyAPublicResponse(String header, String expectedBody) throws Exception {
    RawConnection follower = addFollower("X-Forwarded-For: 192.0.2.1");
    upstream.serve((head, second) -> second.writeOk("own"));
    server.writeLines(
        "HTTP/1.1 200 OK\nConnection: close\n" + header + "\nContent-Length: 3\n\nada");

    assertThat(follower.readMessageBody()).isEqualTo(expectedBody);
  }

  @ParameterizedTest
  @CsvSource({"20000, 200", "28000, 504", "60000, 504"})
  void sharesAFailureUnlessTheLeadersTimeoutWasShorter(int timeoutMillis, int expectedStatus)
      throws Exception {
    startLeader(options -> {}, "Request-Timeout-Ms: " + timeoutMillis);
    RawConnection follower = addFollower();
    upstream.serve((head, second) -> second.writeOk("own"));
    server.writeLines("HTTP/1.1 504 Timeout\nConnection: close\nContent-Length: 0\n\n");

    assertThat(follower.readStatus()).isEqualTo(expectedStatus);
  }

  @Test
  void failureOfAReadThatHasHadNoAnswerReachesEveryAddress() throws Exception {
    RawConnection follower = addFollower("X-Forwarded-For: 192.0.2.1");
    upstream.serve((head, second) -> second.writeOk("own"));
    server.writeLines("HTTP/1.1 500 Error\nConnection: close\nContent-Length: 0\n\n");

    assertThat(follower.readStatus()).isEqualTo(500);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Cache-Control: private", "Set-Cookie: id=1"})
  void failureOfAPrivateReadReachesNoOtherAddress(String header) throws Exception {
    server.writeLines("HTTP/1.1 200 OK\nConnection: close\nContent-Length: 0\n" + header + "\n\n");
    leader.readStatus();
    fixture.connect(proxy).writeGet("/events/1");
    RawConnection failing = upstream.accept();
    failing.readHead();
    upstream.serve((head, second) -> second.writeOk("own"));

    RawConnection other =
        fixture.connect(proxy).writeGet("/events/1", "X-Forwarded-For: 192.0.2.1");
    waitUntil(() -> upstream.requestCount.get() + readMetric(proxy, "followers_total") == 1);
    failing.writeLines("HTTP/1.1 503 Busy\nConnection: close\nContent-Length: 0\n\n");

    assertThat(other.readStatus()).isEqualTo(200);
  }

  @Test
  void unmarkedResponseOfAnotherTargetDoesNotEndTheSharing() throws Exception {
    upstream.serve((head, second) -> second.writeOk("unmarked"));
    fixture.connect(proxy).writeGet("/events/2").readMessageBody();

    RawConnection follower = addFollower("X-Forwarded-For: 192.0.2.1");
    server.writeLines("HTTP/1.1 200 OK\nCache-Control: public\nContent-Length: 6\n\nshared");

    assertThat(follower.readMessageBody()).isEqualTo("shared");
  }

  @Test
  void clientReadsItsOwnWriteAndOthersGoOnSharing() throws Exception {
    upstream.serve((head, second) -> second.writeOk("new"));
    String address = "X-Forwarded-For: 192.0.2.1";
    RawConnection writer = fixture.connect(proxy);
    writer
        .writeLines("DELETE /events/1 HTTP/1.1\nHost: shop\n" + address + "\n\n")
        .readMessageBody();
    RawConnection follower = addFollower();

    writer.writeGet("/events/1", address);
    waitUntil(() -> upstream.requestCount.get() + readMetric(proxy, "followers_total") == 3);
    server.writeLines("HTTP/1.1 200 OK\nCache-Control: public\nContent-Length: 3\n\nold");

    assertThat(writer.readMessageBody()).isEqualTo("new");
    assertThat(follower.readMessageBody()).isEqualTo("old");
  }

  @Test
  void followersOfALateLeaderGetItsResponse() throws Exception {
    startLeader(options -> options.timeout = Duration.ofSeconds(2));
    List<RawConnection> followers = List.of(addFollower(), addFollower(), addFollower());
    upstream.accept().readHead();
    server.writeOk("late");

    for (RawConnection follower : followers) {
      assertThat(follower.readMessageBody()).isEqualTo("late");
    }
  }

  @Test
  void leaderWithoutFollowersEndsItsRequestWhenItsClientLeaves() throws Exception {
    leader.close();

    assertThat(server.readUntilClosed()).isEmpty();
  }

  /** The followers get the body at the same moment, and read it only afterwards. */
  @Test
  void followersThatDoNotReadTakeNoCopyOfALargeBody() throws Exception {
    List<RawConnection> followers = new ArrayList<>();
    for (int index = 0; index < 128; index++) {
      followers.add(fixture.connect(proxy).writeGet("/events/1"));
    }
    waitUntil(() -> readMetric(proxy, "followers_total") >= followers.size());
    var memory = ((ByteBufAllocatorMetricProvider) ByteBufAllocator.DEFAULT).metric();
    long initialBytes = memory.usedDirectMemory();
    String body =
        new Random(1)
            .ints(CoalescedRead.MAX_SHARED_BYTES, 'a', 'z')
            .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
            .toString();
    FutureTask<String> leaderBody = runInBackground(leader::readMessageBody);
    server.writeOk(body);
    waitUntil(() -> readMetric(proxy, "coalesced_total") == followers.size());

    assertThat(memory.usedDirectMemory() - initialBytes)
        .isLessThan((long) followers.size() * body.length() / 3);
    assertThat(leaderBody.get()).isEqualTo(body);
    for (RawConnection follower : followers) {
      assertThat(follower.readMessageBody()).isEqualTo(body);
    }
  }

  @Test
  void followersOfALeaderThatIsShedShareTheNextResponse() throws Exception {
    List<RawConnection> followers = List.of(addFollower(), addFollower());
    server.writeLines("HTTP/1.1 429 Busy\nConnection: close\nContent-Length: 0\n\n");
    RawConnection second = upstream.accept();
    second.readHead();
    waitUntil(() -> readMetric(proxy, "followers_total") == 3);
    second.writeOk("shared");

    assertThat(leader.readStatus()).isEqualTo(429);
    for (RawConnection follower : followers) {
      assertThat(follower.readMessageBody()).isEqualTo("shared");
    }
  }

  @Test
  @Tag("slow")
  void followerLeavesALeaderThatHangs() throws Exception {
    RawConnection follower = addFollower();
    upstream.serve((head, second) -> second.writeOk("own"));

    assertThat(follower.readMessageBody()).isEqualTo("own");
  }

  @Test
  void sharesNoResponseThatIsTooLarge() throws Exception {
    RawConnection follower = addFollower();
    String body = "x".repeat(CoalescedRead.MAX_SHARED_BYTES + 1);
    upstream.serve((head, second) -> second.writeOk("own"));
    FutureTask<String> leaderBody = runInBackground(leader::readMessageBody);
    server.writeLines("HTTP/1.1 200 OK\nConnection: close\n\n" + body).close();

    assertThat(leaderBody.get()).hasSameSizeAs(body);
    assertThat(follower.readMessageBody()).isEqualTo("own");
  }
}
