package dev.marisol.controls.spring.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.marisol.controls.ContextHeaders;
import dev.marisol.controls.Deadline;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.cache.CacheStore;
import dev.marisol.controls.cache.KeyValueCacheStore;
import dev.marisol.controls.cache.LookAsideCache;
import dev.marisol.controls.retry.RetryBudget;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.springframework.http.HttpMethod;
import org.springframework.web.client.RestClient;
import org.springframework.web.client.RestClientException;

/** The budget's clock stands still, so its credit does not depend on the speed of the host. */
@Timeout(60)
class FailoverRequestFactoryTest {
  private static final int SILENT = 0;
  private static final int ENDLESS_BODY = 1;
  private static final int DISCONNECTING = 2;

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Server> servers = new ArrayList<>();
  private final RetryBudget budget = new RetryBudget(0.1, Duration.ofSeconds(1), () -> 0);

  /** Responds with one status, and the request's URI and body in a header. */
  private final class Server {
    final HttpServer http;
    final List<Headers> requests = new CopyOnWriteArrayList<>();
    final Queue<Integer> firstStatuses = new ConcurrentLinkedQueue<>();
    final Headers responseHeaders = new Headers();
    final int status;

    Server(int status) throws IOException {
      this.status = status;
      http = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
      http.setExecutor(threads);
      http.createContext("/", this::handleRequest);
      http.start();
      servers.add(this);
    }

    URI getOrigin() {
      return URI.create("http://127.0.0.1:" + http.getAddress().getPort());
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
      requests.add(exchange.getRequestHeaders());
      String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      if (status == ENDLESS_BODY) {
        exchange.sendResponseHeaders(200, 0);
        exchange.getResponseBody().flush();
      } else if (status == DISCONNECTING || firstStatuses.remove(DISCONNECTING)) {
        exchange.close();
      } else if (status != SILENT) {
        // A response in two writes would wait for a delayed ACK.
        exchange.getResponseHeaders().add("Echo", exchange.getRequestURI() + " " + body);
        exchange.getResponseHeaders().putAll(responseHeaders);
        exchange.sendResponseHeaders(Objects.requireNonNullElse(firstStatuses.poll(), status), -1);
        exchange.close();
      }
    }
  }

  @AfterEach
  void stopServers() {
    servers.forEach(server -> server.http.stop(0));
    threads.shutdownNow();
  }

  private RestClient createClient(Server... replicas) {
    return createClient(FailoverRequestFactory.builder(budget), replicas);
  }

  private RestClient createRedirectingClient(Server... replicas) {
    HttpClient client = HttpClient.newBuilder().followRedirects(HttpClient.Redirect.NORMAL).build();
    return createClient(FailoverRequestFactory.builder(budget).httpClient(client), replicas);
  }

  private Server startRedirectingServer(Server target) throws IOException {
    Server server = new Server(303);
    server.responseHeaders.add("Location", target.getOrigin() + "/receipt");
    return server;
  }

  private static RestClient createClient(
      FailoverRequestFactory.Builder builder, Server... replicas) {
    List<URI> origins = Stream.of(replicas).map(Server::getOrigin).toList();
    return RestClient.builder()
        .baseUrl(origins.get(0).toString())
        .requestFactory(builder.replicas(origins).build())
        .build();
  }

  private static List<Integer> sendRequests(RestClient client, String method, int requestCount) {
    return IntStream.range(0, requestCount)
        .mapToObj(
            index ->
                client
                    .method(HttpMethod.valueOf(method))
                    .uri("/fares")
                    .exchange((request, response) -> response.getStatusCode().value()))
        .toList();
  }

  private void addCredit() {
    IntStream.range(0, 1000).forEach(index -> budget.recordRequest());
  }

  private static RequestContext.Scope attachTimeout(Duration timeout) {
    return RequestContext.DEFAULT.withDeadline(Deadline.after(timeout)).attach();
  }

  @Test
  void sendsTheContextAndRepeatsTheWholeRequestAsARetry() throws IOException {
    Server failing = new Server(502);
    Server healthy = new Server(200);
    RestClient client = createClient(failing, healthy);
    addCredit();

    try (RequestContext.Scope unused = attachTimeout(Duration.ofSeconds(50))) {
      while (failing.requests.isEmpty()) {
        var response =
            client
                .put()
                .uri("/a?b={b}", "c d")
                .header("Idempotency-Key", "1")
                .body("fare")
                .retrieve()
                .toBodilessEntity();
        assertThat(response.getHeaders().getFirst("Echo")).isEqualTo("/a?b=c%20d fare");
      }
    }

    Headers retry = healthy.requests.get(healthy.requests.size() - 1);
    assertThat(retry.getFirst(ContextHeaders.RETRY_HEADER)).isEqualTo("1");
    assertThat(Long.parseLong(retry.getFirst(ContextHeaders.TIMEOUT_HEADER)))
        .isBetween(1L, 50_000L);
  }

  @ParameterizedTest
  @CsvSource({"GET, 500, 110", "POST, 500, 100", "GET, 429, 100", "GET, 404, 100"})
  void retriesOnlyIdempotentFailuresAndWithinTheBudget(
      String method, int status, int expectedAttemptCount) throws IOException {
    Server server = new Server(status);

    assertThat(sendRequests(createClient(server), method, 100)).containsOnly(status);
    assertThat(server.requests).hasSize(expectedAttemptCount);
  }

  @ParameterizedTest
  @ValueSource(strings = {"PUT", "DELETE"})
  void doesNotHedgeAWrite(String method) throws IOException {
    RestClient client = createClient(new Server(SILENT), new Server(SILENT));
    addCredit();

    try (RequestContext.Scope unused = attachTimeout(Duration.ofMillis(400))) {
      assertThatThrownBy(() -> sendRequests(client, method, 1))
          .hasCauseInstanceOf(HttpTimeoutException.class);
    }

    assertThat(budget.getGrantedCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"PUT", "DELETE"})
  void doesNotRetryAWriteThatMayStillExecute(String method) throws IOException {
    Server server = new Server(200);
    server.firstStatuses.add(504);
    addCredit();

    assertThat(sendRequests(createClient(server), method, 1)).containsExactly(504);
    assertThat(server.requests).hasSize(1);
  }

  @Test
  void doesNotReportAShedAfterAnAttemptThatMayHaveExecuted() throws IOException {
    Server server = new Server(429);
    server.firstStatuses.add(504);
    RestClient client = createClient(server).mutate().defaultHeader("Idempotency-Key", "1").build();
    addCredit();

    assertThat(sendRequests(client, "PUT", 1)).containsExactly(504);
    assertThat(server.requests).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void writeWhoseRedirectIsRefusedHasAnUnknownOutcome(boolean isTargetStopped) throws IOException {
    Server target = new Server(429);
    Server first = startRedirectingServer(target);
    Server second = startRedirectingServer(target);
    RestClient client = createRedirectingClient(first, second);
    addCredit();
    if (isTargetStopped) {
      target.http.stop(0);
    }

    assertThatThrownBy(() -> sendRequests(client, "POST", 1))
        .rootCause()
        .isExactlyInstanceOf(IOException.class)
        .hasMessageContaining("may have been executed");
    assertThat(first.requests.size() + second.requests.size()).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {301, 302, 303, 307, 308})
  void redirectedDeleteIsAShedOnlyIfItWasNotExecuted(int status) throws IOException {
    Server server = new Server(status);
    server.responseHeaders.add("Location", new Server(429).getOrigin() + "/orders");
    RestClient client = createRedirectingClient(server);

    if (status >= 307) {
      assertThat(sendRequests(client, "DELETE", 1)).containsOnly(429);
    } else {
      assertThatThrownBy(() -> sendRequests(client, "DELETE", 1))
          .rootCause()
          .hasMessageContaining("may have been executed");
    }
  }

  @Test
  void clientThatFollowsRedirectsStillLeavesAStoppedReplica() throws IOException {
    Server stopped = new Server(200);
    RestClient client = createRedirectingClient(stopped, new Server(200));
    stopped.http.stop(0);

    assertThat(sendRequests(client, "POST", 40)).containsOnly(200);
  }

  @Test
  void successfulRetriesAcrossReplicasSpendTheBudget() throws IOException {
    Server first = new Server(200);
    Server second = new Server(200);
    for (int index = 0; index < 100; index++) {
      servers.forEach(server -> server.firstStatuses.addAll(List.of(200, 200, 200, 500)));
    }

    sendRequests(createClient(first, second), "GET", 200);

    assertThat(first.requests.size() + second.requests.size()).isBetween(201, 220);
  }

  @ParameterizedTest
  @EnumSource(names = {"HTTP_1_1", "HTTP_2"})
  void everyResendAfterALostConnectionSpendsTheBudget(HttpClient.Version version)
      throws IOException {
    Server server = new Server(DISCONNECTING);
    HttpClient http = HttpClient.newBuilder().version(version).build();
    RestClient client =
        createClient(FailoverRequestFactory.builder(budget).httpClient(http), server);

    for (int index = 0; index < 20; index++) {
      assertThatThrownBy(() -> sendRequests(client, "GET", 1))
          .hasCauseInstanceOf(IOException.class);
    }

    assertThat(server.requests).hasSize(22);
  }

  @Test
  void readOnADroppedKeepAliveConnectionIsResentOnlyWithCredit() throws IOException {
    Server server = new Server(200);
    RestClient client = createClient(server);
    sendRequests(client, "GET", 1);
    server.firstStatuses.add(DISCONNECTING);

    assertThatThrownBy(() -> sendRequests(client, "GET", 1)).hasCauseInstanceOf(IOException.class);
    assertThat(server.requests).hasSize(2);

    sendRequests(client, "GET", 10);
    server.firstStatuses.add(DISCONNECTING);
    assertThat(sendRequests(client, "GET", 1)).containsExactly(200);
    assertThat(budget.getGrantedCount()).isOne();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void resendOfAClientThatFollowsRedirectsNeedsCredit() throws IOException {
    Server server = new Server(DISCONNECTING);

    var unused = catchThrowable(() -> sendRequests(createRedirectingClient(server), "GET", 1));

    assertThat(server.requests).hasSize(1);
  }

  @Test
  void requestThatIsARetryEarnsNoCredit() throws IOException {
    Server server = new Server(500);

    RequestContext.DEFAULT.asRetry().runTask(() -> sendRequests(createClient(server), "GET", 30));

    assertThat(server.requests).hasSize(30);
  }

  @Test
  void anyMethodLeavesAStoppedReplicaWithoutCredit() throws IOException {
    Server stopped = new Server(200);
    Server healthy = new Server(200);
    RestClient client = createClient(stopped, healthy);
    stopped.http.stop(0);

    assertThat(sendRequests(client, "POST", 40)).containsOnly(200);
    assertThat(healthy.requests).hasSize(40);
    assertThat(budget.getGrantedCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {SILENT, 500})
  void answersEveryRequestAndAvoidsABrokenReplica(int status) throws IOException {
    Server broken = new Server(status);
    RestClient client = createClient(broken, new Server(200));
    addCredit();

    // Without avoidance, each batch would send about 20 requests there.
    int previousCount;
    do {
      previousCount = broken.requests.size();
      assertThat(sendRequests(client, "GET", 40)).containsOnly(200);
    } while (broken.requests.size() - previousCount > 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {SILENT, ENDLESS_BODY})
  void deadlineEndsAPostThatIsNeverSentTwice(int status) throws IOException {
    RestClient client = createClient(new Server(status), new Server(status));
    addCredit();

    try (RequestContext.Scope unused = attachTimeout(Duration.ofMillis(300))) {
      assertThatThrownBy(() -> sendRequests(client, "POST", 1))
          .hasCauseInstanceOf(HttpTimeoutException.class);
      assertThatThrownBy(() -> sendRequests(client, "POST", 1))
          .hasMessageContaining("before the request was sent");
    }

    assertThat(servers.stream().flatMap(server -> server.requests.stream())).hasSizeLessThan(2);
  }

  @ParameterizedTest
  @CsvSource({"250, 250, 250", "90000, 1000, 50000", "soon, 1000, 50000"})
  void timeoutHeaderIsTheShorterOfTheRequestsAndTheDeadline(
      String header, long minMillis, long maxMillis) throws IOException {
    Server server = new Server(200);

    try (RequestContext.Scope unused = attachTimeout(Duration.ofSeconds(50))) {
      createClient(server)
          .get()
          .header(ContextHeaders.TIMEOUT_HEADER, header)
          .retrieve()
          .toBodilessEntity();
    }

    assertThat(server.requests.get(0).get(ContextHeaders.TIMEOUT_HEADER))
        .singleElement()
        .satisfies(sent -> assertThat(Long.parseLong(sent)).isBetween(minMillis, maxMillis));
  }

  @Test
  void ownTimeoutAppliesWithoutADeadline() throws IOException {
    var factory = FailoverRequestFactory.builder(budget).timeout(Duration.ofMillis(100)).build();
    String url = new Server(SILENT).getOrigin().toString();

    assertThatThrownBy(
            () ->
                sendRequests(
                    RestClient.builder().baseUrl(url).requestFactory(factory).build(), "GET", 1))
        .hasCauseInstanceOf(HttpTimeoutException.class);
  }

  @ParameterizedTest
  @CsvSource({"0, true", "429, true", "503, true", "404, false"})
  void cacheKeepsItsEntryOnlyAfterATransientFailure(int status, boolean isKept) throws IOException {
    RestClient client = createClient(new Server(status));
    Queue<CompletableFuture<String>> loads = new ArrayDeque<>();
    loads.add(CompletableFuture.completedFuture("12.50"));
    try (RequestContext.Scope unused =
        attachTimeout(Duration.ofMillis(status == SILENT ? 50 : 50_000))) {
      loads.add(
          CompletableFuture.failedFuture(
              catchThrowable(() -> client.get().retrieve().toBodilessEntity())));
    }
    assertThat(isEntryKept(loads)).isEqualTo(isKept);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cacheKeepsItsEntryIfTheBodyBreaksOff(boolean isIoError) {
    Exception cause = isIoError ? new IOException("closed") : new IllegalArgumentException();
    Queue<CompletableFuture<String>> loads = new ArrayDeque<>();
    loads.add(CompletableFuture.completedFuture("12.50"));
    loads.add(CompletableFuture.failedFuture(new RestClientException("while extracting", cause)));

    assertThat(isEntryKept(loads)).isEqualTo(isIoError);
  }

  private static boolean isEntryKept(Queue<CompletableFuture<String>> loads) {
    Map<String, String> texts = new HashMap<>();
    CacheStore<String, String> store =
        new KeyValueCacheStore<>(
            key -> CompletableFuture.completedFuture(texts.get(key)),
            texts::put,
            text -> text,
            text -> text);
    LookAsideCache<String, String> cache =
        LookAsideCache.builder(store, (key, context) -> loads.remove())
            .ttl(Duration.ofMillis(1))
            .maxStaleness(Duration.ofHours(1))
            .build();

    CompletableFuture<?> read;
    do {
      read = cache.getAsync("fare", RequestContext.DEFAULT);
    } while (!loads.isEmpty());

    return !read.isCompletedExceptionally();
  }

  @Test
  void requestToAnotherOriginGoesThere() throws IOException {
    Server other = new Server(200);

    createClient(new Server(200), new Server(200))
        .get()
        .uri(other.getOrigin())
        .retrieve()
        .toBodilessEntity();

    assertThat(other.requests).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"fares:80", "http://fares/api", "http://user:s3cr3t@fares", "ftp://fares"})
  void refusesAReplicaThatIsNotAnOrigin(String text) {
    assertThatThrownBy(
            () -> FailoverRequestFactory.builder(budget).replicas(List.of(URI.create(text))))
        .hasMessageContaining("must be an origin")
        .hasMessageNotContaining("s3cr3t");
  }
}
