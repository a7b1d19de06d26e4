package dev.marisol.proxy;

import static dev.marisol.proxy.ProxyFixture.readMetric;
import static dev.marisol.proxy.ProxyFixture.runInBackground;
import static dev.marisol.proxy.ProxyFixture.waitUntil;
import static dev.marisol.proxy.RawConnection.frameBody;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.Mode;
import dev.marisol.proxy.ProxyFixture.Hop;
import dev.marisol.proxy.RawConnection.Head;
import java.io.EOFException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Concurrent clients leave at random points, and two upstreams fail at random points. The seed
 * fixes what each request does, but not how the threads interleave.
 */
@Tag("slow")
class RandomFaultsTest {
  private static final int CLIENT_COUNT = 12;
  private static final int REQUESTS_PER_CLIENT = 150;
  private static final int SHARED_KEY_COUNT = 3;

  @RegisterExtension final ProxyFixture fixture = new ProxyFixture();
  private final Map<String, Integer> writeCountsByTarget = new ConcurrentHashMap<>();
  private final Queue<String> corruptTargets = new ConcurrentLinkedQueue<>();
  private final AtomicInteger answerCount = new AtomicInteger();

  /**
   * Each body is a function of its target, so that both ends can check it. Some exceed a window.
   */
  private static String createBody(String target) {
    int maxCount = Math.floorMod(target.hashCode(), 16) == 0 ? 40_000 : 40;
    return target.repeat(new SplittableRandom(target.hashCode()).nextInt(maxCount));
  }

  private void respond(Head head, RawConnection server) throws IOException {
    String target = head.line().split(" ", -1)[1];
    SplittableRandom random =
        new SplittableRandom(Long.parseLong(head.listValues("x-request-id").get(0)));
    if (head.line().startsWith("POST")) {
      writeCountsByTarget.merge(target, 1, Integer::sum);
      if (!server.readBody(head).equals(createBody(target))) {
        corruptTargets.add(target);
      }
    }
    String response = "HTTP/1.1 200 OK\r\n" + frameBody(createBody(target), random);
    switch (random.nextInt(40)) {
      case 0 -> server.close();
      case 1 -> server.writeText(response.substring(0, random.nextInt(response.length()))).close();
      case 2 -> server.writeLines("HTTP/1.1 503 Unavailable\nContent-Length: 0\n\n");
      case 3 -> server.writeText(response).close();
      default -> server.writeText(response);
    }
  }

  private Void runClient(ProxyServer proxy, SplittableRandom random) throws IOException {
    RawConnection client = fixture.connect(proxy);
    for (int index = 0; index < REQUESTS_PER_CLIENT; index++) {
      long id = random.nextLong(Long.MAX_VALUE);
      boolean isWrite = random.nextInt(3) == 0;
      String target =
          isWrite || random.nextBoolean()
              ? "/own/" + id
              : "/shared/" + random.nextInt(SHARED_KEY_COUNT);
      String request =
          "%s %s HTTP/1.1\r\nHost: shop\r\nX-Request-Id: %d\r\n%s"
              .formatted(
                  isWrite ? "POST" : "GET",
                  target,
                  id,
                  isWrite ? frameBody(createBody(target), random) : "\r\n");
      boolean leaves = random.nextInt(15) == 0;
      int sentLength =
          leaves && random.nextBoolean() ? random.nextInt(request.length()) : request.length();
      client.writeText(request.substring(0, sentLength));
      if (leaves || !tryReadResponse(client, target)) {
        client.close();
        client = fixture.connect(proxy);
      }
    }
    client.close();
    return null;
  }

  /** Returns false if the response is incomplete. One that never arrives fails the test. */
  private boolean tryReadResponse(RawConnection client, String target) throws IOException {
    try {
      Head head = client.readHead();
      String body = client.readBody(head);
      assertThat(head.getStatus()).isIn(200, 429, 502, 503);
      if (head.getStatus() == 200) {
        assertThat(body.equals(createBody(target))).as("the body of %s", target).isTrue();
        answerCount.incrementAndGet();
      }
      return true;
    } catch (EOFException truncated) {
      return false;
    }
  }

  @ParameterizedTest
  @MethodSource("dev.marisol.proxy.ProxyFixture#listHopsAndSeeds")
  void givesEachClientItsOwnResponseRepeatsNoWriteAndLeaksNoPermit(Hop hop, long seed)
      throws Exception {
    List<ProxyServer> proxies =
        fixture.startProxies(
            hop,
            options -> {
              options.coalesced = List.of(RoutePattern.parse("/shared/*"));
              options.eventLoopCount = 2;
            },
            fixture.createUpstream().serve(this::respond).getAddress(),
            fixture.createUpstream().serve(this::respond).getAddress());
    ProxyServer front = proxies.get(0);
    // The gate counts permits, but does not shed in response to the faults.
    proxies.forEach(proxy -> proxy.setMode(Mode.OBSERVE_ONLY));

    List<FutureTask<Void>> clients =
        new SplittableRandom(seed)
            .splits(CLIENT_COUNT)
            .map(random -> runInBackground(() -> runClient(front, (SplittableRandom) random)))
            .toList();
    for (FutureTask<Void> client : clients) {
      client.get();
    }

    assertThat(answerCount.get()).isGreaterThan(CLIENT_COUNT * REQUESTS_PER_CLIENT * 3 / 4);
    assertThat(corruptTargets).isEmpty();
    assertThat(Set.copyOf(writeCountsByTarget.values())).containsExactly(1);
    for (ProxyServer proxy : proxies) {
      waitUntil(() -> readMetric(proxy, "running") == 0);
    }
    waitUntil(() -> readMetric(front, "connections") == 0);
  }
}
