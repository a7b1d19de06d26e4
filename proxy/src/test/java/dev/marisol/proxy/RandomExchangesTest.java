package dev.marisol.proxy;

import static dev.marisol.proxy.ProxyFixture.readMetric;
import static dev.marisol.proxy.ProxyFixture.runInBackground;
import static dev.marisol.proxy.ProxyFixture.waitUntil;
import static dev.marisol.proxy.RawConnection.frameBody;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.Mode;
import dev.marisol.proxy.ProxyFixture.Hop;
import dev.marisol.proxy.RawConnection.Head;
import java.io.EOFException;
import java.io.IOException;
import java.net.SocketException;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares, for each of many concurrent writes, what its client was told with what the upstream
 * executed and received. The hops cover all four pairs of protocols. The seed fixes the bodies and
 * what both ends do, but not how the threads interleave.
 */
@Tag("slow")
class RandomExchangesTest {
  private static final int CLIENT_COUNT = 8;
  private static final int REQUESTS_PER_CLIENT = 40;

  private static final List<Behavior> BEHAVIORS = List.of(Behavior.values());

  /** Stands for a body that ended before its framing did. */
  private static final String INCOMPLETE = "incomplete";

  /** What the two ends of one exchange do. */
  private enum Behavior {
    /** The upstream reads the body, and then responds. */
    PLAIN,
    /** The upstream sends its whole response, and then reads the body. */
    EARLY_SUCCESS,
    /** As {@link #EARLY_SUCCESS}, and the client closes as soon as it has sent and read all. */
    EARLY_SUCCESS_AND_CLOSE,
    /** The upstream answers 413, and then discards its input. */
    EARLY_REFUSAL,
    /** The client closes its output after the request. */
    HALF_CLOSE,
    /** The client closes before the end of its body. */
    CANCELLED_UPLOAD,
    /** The client closes once the upstream has the request, which it never answers. */
    CANCELLED_WAIT,
    /** The upstream closes before the end of its response. */
    CUT_RESPONSE
  }

  /** The plan of one exchange, and what the upstream saw of it. */
  private static final class Plan {
    final Behavior behavior;
    final String requestBody;
    final String responseBody;
    final String request;
    final String response;
    final double cutShare;
    final AtomicInteger executionCount = new AtomicInteger();
    final CompletableFuture<Boolean> hasHead = new CompletableFuture<>();
    final CompletableFuture<String> receivedBody = new CompletableFuture<>();
    final CompletableFuture<Boolean> hasDisconnect = new CompletableFuture<>();

    Plan(String target, SplittableRandom random) {
      behavior = BEHAVIORS.get(random.nextInt(BEHAVIORS.size()));
      requestBody = createBody(random);
      responseBody = createBody(random);
      request = "POST " + target + " HTTP/1.1\r\nHost: shop\r\n" + frameBody(requestBody, random);
      response = "HTTP/1.1 200 OK\r\n" + frameBody(responseBody, random);
      cutShare = random.nextDouble();
    }

    /** One in five may exceed the windows and the sockets' buffers. */
    private static String createBody(SplittableRandom random) {
      int maxCount = random.nextInt(5) == 0 ? 200_000 : 100;
      return Long.toHexString(random.nextLong()).repeat(1 + random.nextInt(maxCount));
    }

    /** Returns the head of {@code message} and a part of its body. */
    String cutMessage(String message) {
      int headLength = message.indexOf("\r\n\r\n") + 4;
      return message.substring(0, headLength + (int) (cutShare * (message.length() - headLength)));
    }
  }

  @RegisterExtension final ProxyFixture fixture = new ProxyFixture();
  private final Map<String, Plan> plansByTarget = new ConcurrentHashMap<>();

  private void respond(Head head, RawConnection server) throws IOException {
    Plan plan = plansByTarget.get(head.line().split(" ", -1)[1]);
    plan.executionCount.incrementAndGet();
    plan.hasHead.complete(true);
    switch (plan.behavior) {
      case EARLY_REFUSAL ->
          server
              .writeLines("HTTP/1.1 413 Too Large\nConnection: close\nContent-Length: 0\n\n")
              .readUntilClosed();
      case EARLY_SUCCESS, EARLY_SUCCESS_AND_CLOSE ->
          receiveBody(plan, head, server.writeText(plan.response));
      case CANCELLED_WAIT -> {
        receiveBody(plan, head, server);
        plan.hasDisconnect.complete(server.readUntilClosed().isEmpty());
      }
      case CUT_RESPONSE ->
          receiveBody(plan, head, server).writeText(plan.cutMessage(plan.response)).close();
      case PLAIN, HALF_CLOSE, CANCELLED_UPLOAD ->
          receiveBody(plan, head, server).writeText(plan.response);
    }
  }

  private static RawConnection receiveBody(Plan plan, Head head, RawConnection server)
      throws IOException {
    try {
      plan.receivedBody.complete(server.readBody(head));
      return server;
    } finally {
      plan.receivedBody.complete(INCOMPLETE);
    }
  }

  /** Returns whether {@code client} can carry another request. */
  private static boolean runExchange(Plan plan, RawConnection client) throws Exception {
    if (plan.behavior == Behavior.CANCELLED_UPLOAD) {
      client.writeText(plan.cutMessage(plan.request));
      getResult(plan.hasHead);
      client.close();
      assertThat(getResult(plan.receivedBody).equals(INCOMPLETE)).as("a cut upload").isTrue();
      return false;
    }
    FutureTask<RawConnection> sending =
        runInBackground(
            () -> {
              client.writeText(plan.request);
              if (plan.behavior == Behavior.HALF_CLOSE) {
                client.socket.shutdownOutput();
              }
              return client;
            });
    if (plan.behavior == Behavior.EARLY_REFUSAL) {
      assertThat(client.readStatus()).isEqualTo(413);
      sending.get();
      return true;
    }
    if (plan.behavior == Behavior.CANCELLED_WAIT) {
      getResult(plan.receivedBody);
      client.close();
      assertThat(getResult(plan.hasDisconnect)).isTrue();
    } else {
      String expectedBody = plan.behavior == Behavior.CUT_RESPONSE ? INCOMPLETE : plan.responseBody;
      assertThat(readResponseBody(client).equals(expectedBody)).as("the response").isTrue();
    }
    sending.get();
    boolean isReusable = plan.behavior == Behavior.PLAIN || plan.behavior == Behavior.EARLY_SUCCESS;
    if (!isReusable) {
      client.close();
    }
    assertThat(getResult(plan.receivedBody).equals(plan.requestBody)).as("the upload").isTrue();
    return isReusable;
  }

  private static String readResponseBody(RawConnection client) throws IOException {
    try {
      Head head = client.readHead();
      return head.getStatus() == 200 ? client.readBody(head) : INCOMPLETE;
    } catch (EOFException | SocketException cut) {
      return INCOMPLETE;
    }
  }

  private static <T> T getResult(CompletableFuture<T> future) throws Exception {
    return future.get(RawConnection.TIMEOUT_MILLIS, MILLISECONDS);
  }

  private Void runClient(ProxyServer proxy, SplittableRandom random) throws IOException {
    RawConnection client = fixture.connect(proxy);
    for (int index = 0; index < REQUESTS_PER_CLIENT; index++) {
      String target = "/orders/" + random.nextLong(Long.MAX_VALUE);
      Plan plan = new Plan(target, random);
      plansByTarget.put(target, plan);
      try {
        client = runExchange(plan, client) ? client : fixture.connect(proxy);
      } catch (Exception | AssertionError failure) {
        throw new AssertionError(plan.behavior + " at " + target, failure);
      }
    }
    client.close();
    return null;
  }

  @ParameterizedTest
  @MethodSource("dev.marisol.proxy.ProxyFixture#listHopsAndSeeds")
  void tellsEachClientWhatTheUpstreamDid(Hop hop, long seed) throws Exception {
    List<ProxyServer> proxies =
        fixture.startProxies(
            hop, options -> {}, fixture.createUpstream().serve(this::respond).getAddress());
    // The gates count permits, but do not shed in response to the faults.
    proxies.forEach(proxy -> proxy.setMode(Mode.OBSERVE_ONLY));

    List<FutureTask<Void>> clients =
        new SplittableRandom(seed)
            .splits(CLIENT_COUNT)
            .map(
                random ->
                    runInBackground(() -> runClient(proxies.get(0), (SplittableRandom) random)))
            .toList();
    for (FutureTask<Void> client : clients) {
      client.get();
    }

    assertThat(plansByTarget.values())
        .hasSize(CLIENT_COUNT * REQUESTS_PER_CLIENT)
        .allSatisfy(plan -> assertThat(plan.executionCount).hasValue(1));
    for (ProxyServer proxy : proxies) {
      waitUntil(() -> readMetric(proxy, "running") == 0);
    }
    waitUntil(() -> readMetric(proxies.get(0), "connections") == 0);
  }
}
