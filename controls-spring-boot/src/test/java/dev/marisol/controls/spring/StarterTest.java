package dev.marisol.controls.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.zaxxer.hikari.HikariDataSource;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.Permit;
import dev.marisol.controls.admission.ShedException;
import dev.marisol.controls.admission.ShedReason;
import dev.marisol.controls.admission.WorkerGate;
import io.micrometer.core.instrument.MeterRegistry;
import jakarta.servlet.http.HttpServlet;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.io.Writer;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.builder.SpringApplicationBuilder;
import org.springframework.boot.web.servlet.ServletRegistrationBean;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.http.ResponseEntity;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.web.bind.annotation.ExceptionHandler;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.ModelAttribute;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.context.request.async.DeferredResult;
import org.springframework.web.context.request.async.WebAsyncTask;
import org.springframework.web.servlet.function.RequestPredicates;
import org.springframework.web.servlet.function.RouterFunction;
import org.springframework.web.servlet.function.RouterFunctions;
import org.springframework.web.servlet.function.ServerResponse;
import org.springframework.web.servlet.mvc.method.annotation.ResponseBodyEmitter;
import org.springframework.web.servlet.mvc.method.annotation.SseEmitter;

@Timeout(60)
@Tag("slow")
class StarterTest {
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private ConfigurableApplicationContext application;

  /** Has no admission code. */
  @EnableAutoConfiguration
  @RestController
  static class Application {
    final CountDownLatch uploadEnd = new CountDownLatch(1);
    final CompletableFuture<Boolean> taskEnd = new CompletableFuture<>();
    private final HikariDataSource pool;

    Application(HikariDataSource pool) {
      this.pool = pool;
    }

    @GetMapping("/priority/*")
    int getPriority() {
      return RequestContext.getCurrent().priority().level();
    }

    @ModelAttribute
    void addPriorityHeader(HttpServletResponse response) {
      response.setIntHeader("Priority-Level", getPriority());
    }

    @GetMapping("/events")
    SseEmitter openEventStream() {
      return new SseEmitter(-1L);
    }

    @GetMapping(path = "/lines", produces = "application/x-ndjson")
    ResponseBodyEmitter openLineStream() {
      return new ResponseBodyEmitter(-1L);
    }

    @GetMapping("/poll/{isReady}")
    DeferredResult<String> pollEvents(@PathVariable("isReady") boolean isReady) {
      DeferredResult<String> result = new DeferredResult<>(-1L);
      if (isReady) {
        result.setResult("event");
      }
      return result;
    }

    @Bean
    RouterFunction<ServerResponse> createRoutes() {
      return RouterFunctions.route()
          .path(
              "/functional",
              routes ->
                  routes
                      .GET(
                          "/upload/{id}",
                          RequestPredicates.param("skip", "true").negate(),
                          request -> {
                            receiveUpload();
                            return ServerResponse.ok().build();
                          })
                      .route(
                          RequestPredicates.POST("/other").or(RequestPredicates.GET("/priority/*")),
                          request -> ServerResponse.ok().build()))
          .build();
    }

    /** Outlasts its timeout, and the interrupt that follows, until {@code taskEnd} completes. */
    @GetMapping("/task")
    WebAsyncTask<Boolean> startTask() {
      return new WebAsyncTask<>(1000L, () -> taskEnd.join());
    }

    @Bean
    ServletRegistrationBean<HttpServlet> createRawServlet() {
      HttpServlet servlet =
          new HttpServlet() {
            private static final long serialVersionUID = 1;

            @Override
            protected void doGet(HttpServletRequest request, HttpServletResponse response)
                throws IOException {
              response.getWriter().print(getPriority());
            }
          };
      return new ServletRegistrationBean<>(servlet, "/raw/*");
    }

    @GetMapping("/start")
    long getStartNanos() {
      return RequestContext.getCurrent().deadline().getStartNanos();
    }

    @GetMapping("/upload/{id}")
    void receiveUpload() throws InterruptedException {
      uploadEnd.await();
    }

    @GetMapping("/query/{isLate}")
    boolean runQuery(@PathVariable("isLate") boolean isLate) throws Exception {
      waitUntil(() -> !isLate || RequestContext.getCurrent().deadline().isExpired());
      try (Connection outer = pool.getConnection();
          Connection nested = pool.getConnection()) {
        return outer.isValid(1) && nested.isValid(1);
      }
    }

    @GetMapping("/partial")
    void writePartialBody(Writer body) throws IOException {
      body.write("partial");
      throw new ShedException(ShedReason.QUEUE_FULL);
    }

    @ExceptionHandler
    ResponseEntity<String> handleFailure(Exception failure) {
      return ResponseEntity.internalServerError().body(failure.toString());
    }
  }

  @AfterEach
  void stopApplication() {
    if (application != null) {
      application.close();
    }
  }

  @Test
  void providesDeadlinesPartitionsAndMetrics() throws Exception {
    WorkerGate gate = startApplication("marisol.admission.limit.initial=20");
    List<CompletableFuture<HttpResponse<String>>> uploads =
        Stream.iterate(0, id -> id + 1)
            .limit(21)
            .map(id -> sendRequest("/upload/" + id, 100_000))
            .toList();
    waitUntil(() -> gate.getWaitingCount() == 1 && gate.getRunningCount() == 20);

    assertThat(sendRequest("/priority/a", 100_000).get().statusCode()).isEqualTo(200);
    assertThat(sendRequest("/priority/a", 0).get().statusCode()).isEqualTo(429);
    assertThat(sendRequest("/actuator/health", 0).get().statusCode()).isEqualTo(200);
    assertThat(readMeter("limit", "http")).isEqualTo(20);
    application.getBean(Application.class).uploadEnd.countDown();
    assertThat(uploads).allMatch(upload -> upload.join().statusCode() == 200);
  }

  @Test
  void defaultsRunConcurrentUploadsAndKeepThreadsForOtherRoutes() throws Exception {
    WorkerGate gate = startApplication("server.tomcat.threads.max=60");
    List<CompletableFuture<HttpResponse<String>>> uploads = new ArrayList<>();
    while (uploads.size() < 40) {
      uploads.add(sendRequest("/upload/1", 100_000));
    }
    waitUntil(() -> gate.getRunningCount() == 40);
    Thread.sleep(500); // Exceeds the age at which a route has stalled.

    while (gate.getShedCount(ShedReason.QUEUE_FULL) == 0) {
      int runningCount = gate.getRunningCount();
      var upload = sendRequest("/upload/1", 100_000);
      waitUntil(() -> upload.isDone() || gate.getRunningCount() > runningCount);
    }

    assertThat(gate.getRunningCount()).isBetween(50, 54);
    assertThat(sendRequest("/priority/a", 100_000).get().statusCode()).isEqualTo(200);
    assertThat(sendRequest("/priority/a", 0).get().statusCode()).isEqualTo(429);
    assertThat(sendRequest("/actuator/health", 0).get().statusCode()).isEqualTo(200);
    assertThat(readMeter("limit", "http")).isEqualTo(10_000);
    application.getBean(Application.class).uploadEnd.countDown();
    assertThat(uploads).allMatch(upload -> upload.join().statusCode() == 200);
  }

  @Test
  void givesAFunctionalRouteItsOwnQueue() throws Exception {
    WorkerGate gate = startApplication("marisol.admission.limit.initial=2");
    var uploads =
        Stream.of(1, 2, 3).map(id -> sendRequest("/functional/upload/" + id, 100_000)).toList();
    waitUntil(() -> gate.getWaitingCount() == 1);

    int status = sendRequest("/functional/priority/a", 5_000).get().statusCode();
    application.getBean(Application.class).uploadEnd.countDown();

    assertThat(status).isEqualTo(200);
    assertThat(uploads).allMatch(upload -> upload.join().statusCode() == 200);
  }

  @Test
  void callableThatTimedOutHoldsItsPermitUntilItEnds() throws Exception {
    WorkerGate gate = startApplication();
    sendRequest("/task", 100_000).get();
    Thread.sleep(200); // The container completes the request after its response.
    assertThat(gate.getRunningCount()).isEqualTo(1);

    application.getBean(Application.class).taskEnd.complete(true);
    long endNanos = System.nanoTime();
    waitUntil(() -> gate.getRunningCount() == 0);

    assertThat(Duration.ofNanos(System.nanoTime() - endNanos))
        .as("the release, where abandonedWorkTimeout is 5 s")
        .isLessThan(Duration.ofSeconds(3));
  }

  @Test
  void pathThatDiffersFromItsServletsPrefixIsServedWithItsPriority() throws Exception {
    startApplication("marisol.admission.critical=/order");

    for (String path : List.of("//raw/order", "/raw;id=1/order", "/./raw/order", "/r%61w/order")) {
      assertThat(sendRequest(path, 100_000).get().body()).as(path).isEqualTo("254");
    }
  }

  @Test
  void spellingOfAPathGivesNoHigherPriority() throws Exception {
    startApplication(
        "marisol.admission.critical=/orders/**",
        "marisol.admission.long-polls=/poll/**",
        "marisol.admission.background=GET /raw/export,GET /priority/report");

    for (String prefix : List.of("/actuator/..", "/actuator/%2e%2e", "/orders/..;a", "/poll/..")) {
      assertThat(sendRequest(prefix + "/raw/seats", 100_000).get().body())
          .as(prefix)
          .isEqualTo(Integer.toString(Priority.NORMAL.level()));
      assertThat(sendRequest(prefix + "/raw/seats", 0).get().statusCode()).isEqualTo(429);
      assertThat(sendRequest(prefix + "/raw/export", 100_000).get().body()).isEqualTo("0");
    }
    HttpResponse<String> head =
        client.send(
            createRequest("/priority/report", 100_000)
                .method("HEAD", HttpRequest.BodyPublishers.noBody())
                .build(),
            HttpResponse.BodyHandlers.ofString());
    assertThat(head.headers().firstValue("Priority-Level")).hasValue("0");
  }

  @Test
  void declaredLongPollHoldsNoSlotAndHasNoDeadline() throws Exception {
    WorkerGate gate = startApplication("marisol.admission.long-polls=/poll/**");

    assertThat(sendRequest("/poll/true", 0).get().statusCode()).isEqualTo(200);
    assertThat(gate.getAdmittedCount()).isZero();
    assertThat(sendRequest("/priority/a", 0).get().statusCode()).isEqualTo(429);
  }

  @Test
  void fullPoolDoesNotDelayTheOtherRoutes() throws Exception {
    WorkerGate gate =
        startApplication(
            "marisol.admission.pools.uploads=/upload/**", "marisol.admission.limit.max=1");
    var upload = sendRequest("/upload/1", 100_000);
    waitUntil(() -> readMeter("running", "http.uploads") == 1);

    assertThat(sendRequest("/priority/a", 100_000).get().statusCode()).isEqualTo(200);
    assertThat(gate.getAdmittedCount()).isOne();
    application.getBean(Application.class).uploadEnd.countDown();
    assertThat(upload.get().statusCode()).isEqualTo(200);
  }

  @Test
  void longPollsAreNotAStall() throws Exception {
    WorkerGate gate = startApplication();
    for (int index = 0; index < 20; index++) {
      sendRequest("/poll/true", 100_000).get();
    }
    var polls = Stream.generate(() -> sendRequest("/poll/false", 100_000)).limit(30).toList();
    waitUntil(() -> gate.getAdmittedCount() == 50);
    Thread.sleep(1600); // Exceeds the timeout of the next polls.

    var newPolls = Stream.generate(() -> sendRequest("/poll/false", 1500)).limit(3).toList();
    waitUntil(
        () ->
            gate.getAdmittedCount() == 53 || newPolls.stream().anyMatch(CompletableFuture::isDone));

    assertThat(gate.getShedCount(ShedReason.DEADLINE_UNREACHABLE)).isZero();
    assertThat(polls).noneMatch(CompletableFuture::isDone);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/events", "/lines"})
  @Timeout(30)
  void idleEventStreamHoldsNoWorker(String path) throws Exception {
    WorkerGate gate = startApplication();

    var stream = sendRequest(path, 100_000);

    waitUntil(() -> gate.getAdmittedCount() == 1 && gate.getRunningCount() == 0);
    assertThat(stream).isNotDone();
  }

  @Test
  void propertiesSetPrioritiesAndObserveOnlyMode() throws Exception {
    WorkerGate gate =
        startApplication(
            "marisol.admission.mode=observe-only",
            "marisol.admission.critical=GET /priority/order,POST /priority/*",
            "marisol.admission.background=/priority/report");

    assertThat(sendRequest("/priority/order", 0).get().body()).isEqualTo("254");
    assertThat(sendRequest("/priority/report", 0).get().body()).isEqualTo("0");
    assertThat(sendRequest("/priority/fare", 0).get().body())
        .isEqualTo(Integer.toString(Priority.NORMAL.level()));
    assertThat(gate.getShedCount(ShedReason.DEADLINE_EXPIRED)).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/priority/order", "/api/priority/order"})
  void routeOfAPriorityMatchesWithAndWithoutTheServletPath(String route) throws Exception {
    startApplication(
        "server.servlet.context-path=/shop",
        "spring.mvc.servlet.path=/api",
        "marisol.admission.critical=" + route);
    assertThat(sendRequest("/shop/api/priority/order", 100_000).get().body()).isEqualTo("254");
    assertThat(sendRequest("/shop/api/priority/fare", 100_000).get().body())
        .isEqualTo(Integer.toString(Priority.NORMAL.level()));
  }

  @Test
  void dataSourceGateAdmitsOncePerThreadAndItsShedIsNotAServerError() throws Exception {
    startApplication("marisol.admission.gate-data-sources=true");

    assertThat(sendRequest("/query/false", 100_000).get().body()).isEqualTo("true");
    assertThat(sendRequest("/query/true", 500).get().statusCode()).isEqualTo(429);
    assertThat(readMeter("admitted", "dataSource")).isEqualTo(1);
    assertThat(readMeter("running", "dataSource")).isZero();
  }

  @Test
  void poolWithTwoBeanNamesStaysOneDataSource() {
    startApplication("marisol.admission.gate-data-sources=true");
    DataSourceGates gates = application.getBean(DataSourceGates.class);
    try (HikariDataSource pool = new HikariDataSource()) {
      Object gated = gates.postProcessAfterInitialization(pool, "main");

      assertThat(gates.postProcessAfterInitialization(gated, "alias")).isSameAs(gated);
      assertThat(gates.postProcessAfterInitialization(pool, "other")).isSameAs(gated);
      TransactionSynchronizationManager.bindResource(gated, "connection");
      assertThat(TransactionSynchronizationManager.unbindResourceIfPossible(pool))
          .isEqualTo("connection");
    }
  }

  @Test
  void shedReplacesAPartialBody() throws Exception {
    startApplication();

    HttpResponse<String> response = sendRequest("/partial", 100_000).get();

    assertThat(response.statusCode()).isEqualTo(429);
    assertThat(response.body()).contains("queue_full").doesNotContain("partial");
  }

  @Test
  void waitForAServerThreadCountsAgainstTheDeadline() throws Exception {
    WorkerGate gate =
        startApplication("server.tomcat.threads.max=1", "server.tomcat.threads.min-spare=1");
    var upload = sendRequest("/upload/1", 100_000);
    waitUntil(() -> gate.getRunningCount() == 1);

    var queued = sendRequest("/start", 100_000);
    var executor =
        (TomcatQueueTimer.TimedPool)
            application.getBean(TomcatQueueTimer.class).findHandlers().get(0).getExecutor();
    waitUntil(() -> !executor.pool().getQueue().isEmpty());
    Thread.sleep(1000); // Exceeds the time from the start of a task to the filter.
    long releaseNanos = System.nanoTime();
    application.getBean(Application.class).uploadEnd.countDown();

    assertThat(upload.get().statusCode()).isEqualTo(200);
    assertThat(Long.parseLong(queued.get().body())).isLessThan(releaseNanos);
  }

  @ParameterizedTest
  @CsvSource({
    "critical=orders,marisol.admission.critical must hold routes",
    "critcal=/orders,marisol.admission.critcal",
    "limit.max=0,max 0"
  })
  void invalidPropertyFailsTheStart(String property, String expectedMessage) {
    assertThatThrownBy(() -> startApplication("marisol.admission." + property))
        .hasStackTraceContaining(expectedMessage);
  }

  @Test
  void demotesHeavyClientAndQueuesShedOne() throws Exception {
    // The test's requests differ only in this header, so it stands for an identity.
    WorkerGate gate =
        startApplication(
            "marisol.clients.fairness=true",
            "marisol.clients.header=Request-Timeout-Ms",
            "marisol.clients.burst=2",
            "marisol.clients.waiting-room-key=the secret of this test",
            "marisol.admission.limit.min=1",
            "marisol.admission.limit.max=1",
            "marisol.admission.max-waiting-count=1");
    sendRequest("/priority/light", 30_000).get();
    sendRequest("/priority/heavy", 30_001).get();
    sendRequest("/priority/heavy", 30_001).get();
    assertThat(sendRequest("/priority/heavy", 30_001).get().body()).isEqualTo("-1");

    try (Permit unused = gate.acquire(RequestContext.DEFAULT)) {
      HttpResponse<String> response = sendRequest("/priority/new", 600).get();

      assertThat(response.statusCode()).isEqualTo(429);
      assertThat(response.body())
          .contains(response.headers().firstValue("Queue-Ticket").orElseThrow());
      assertThat(response.headers().allValues("Access-Control-Expose-Headers"))
          .containsExactly("Queue-Ticket, Queue-Wait-Ms");
    }
  }

  private WorkerGate startApplication(String... properties) {
    application =
        new SpringApplicationBuilder(Application.class)
            .properties(
                "server.address=127.0.0.1",
                "server.port=0",
                "server.shutdown=immediate",
                "spring.main.banner-mode=off",
                "logging.level.root=off")
            .properties(properties)
            .run();
    return application.getBean(WorkerGate.class);
  }

  private double readMeter(String meterName, String gateName) {
    return application
        .getBean(MeterRegistry.class)
        .get("marisol.admission." + meterName)
        .tag("name", gateName)
        .meter()
        .measure()
        .iterator()
        .next()
        .getValue();
  }

  private CompletableFuture<HttpResponse<String>> sendRequest(String path, int timeoutMillis) {
    return client.sendAsync(
        createRequest(path, timeoutMillis).build(), HttpResponse.BodyHandlers.ofString());
  }

  private HttpRequest.Builder createRequest(String path, int timeoutMillis) {
    String port = application.getEnvironment().getProperty("local.server.port");
    return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
        .header("Request-Timeout-Ms", Integer.toString(timeoutMillis));
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(1);
    }
  }
}
