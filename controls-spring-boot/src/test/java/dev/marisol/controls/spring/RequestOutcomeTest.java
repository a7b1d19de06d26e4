package dev.marisol.controls.spring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.ShedException;
import dev.marisol.controls.admission.ShedRecord;
import dev.marisol.controls.admission.WorkerGate;
import jakarta.servlet.AsyncContext;
import jakarta.servlet.Filter;
import jakarta.servlet.http.HttpServlet;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpServletResponseWrapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.builder.SpringApplicationBuilder;
import org.springframework.boot.web.servlet.FilterRegistrationBean;
import org.springframework.boot.web.servlet.ServletRegistrationBean;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.http.ResponseEntity;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.DriverManagerDataSource;
import org.springframework.session.web.http.SessionRepositoryFilter;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.servlet.View;

/**
 * Compares, request by request, what the client was told with what the application executed. Each
 * request is a {@link Plan} of steps, some of which a gate refuses.
 */
@Timeout(120)
class RequestOutcomeTest {
  private static final long SEED = 61;
  private static final int REQUEST_COUNT = 150;
  private static final int MAX_STEP_COUNT = 3;
  private static final int MAX_JITTER_NANOS = 1_000_000;
  private static final int DECLINED = 402;
  private static final int NOT_FOUND = 404;
  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private static final ExecutorService THREADS = Executors.newCachedThreadPool();
  private static final Executor TASKS = RequestContext.wrapExecutor(THREADS);
  private static final WorkerGate CALL_GATE = new WorkerGate(1000);
  private static final Map<String, Plan> PLANS = new ConcurrentHashMap<>();
  private static ConfigurableApplicationContext application;

  enum Handler {
    BLOCKING,
    CALLABLE,
    FUTURE,
    ASYNC_SERVLET,
    REDIRECT,
    VIEW
  }

  enum Step {
    WRITE,
    CALL,
    /** A refused query, whose exception propagates. */
    REFUSED_WRITE,
    REFUSED_WRITE_TO_SECOND_POOL,
    /** A refused query, whose exception the application reports as 404. */
    REFUSED_LOOKUP,
    /** The same in a task that the handler waits for. */
    REFUSED_LOOKUP_IN_TASK,
    REFUSED_WRITE_WITH_FALLBACK,
    /** A refused query outside the request's record, as a cache makes it. */
    REFUSED_LOAD,
    /** A task that the handler does not wait for, and that clears its shed. */
    OPTIONAL_AUDIT,
    /** A task that the handler does not wait for, and that must not be lost. */
    BACKGROUND_JOB,
    /** Makes a filter send a refused query when the handler answers. */
    SESSION_CHANGE
  }

  /** The steps of one request, and what the application did for it. */
  private static final class Plan {
    final Handler handler;
    final List<Step> steps;
    final Random jitter;
    final Queue<String> effects = new ConcurrentLinkedQueue<>();
    final Queue<CompletableFuture<?>> tasks = new ConcurrentLinkedQueue<>();
    final Queue<ShedException> lostJobs = new ConcurrentLinkedQueue<>();
    volatile boolean hasChangedSession;

    Plan(Handler handler, List<Step> steps, long seed) {
      this.handler = handler;
      this.steps = steps;
      this.jitter = new Random(seed);
    }

    /** Returns the application's status. */
    int runSteps() {
      for (Step step : steps) {
        sleepBriefly();
        if (!tryRunStep(step)) {
          return NOT_FOUND;
        }
      }
      effects.add("completion");
      return DECLINED;
    }

    private boolean tryRunStep(Step step) {
      switch (step) {
        case WRITE -> runQuery("orders");
        case CALL -> runCall();
        case REFUSED_WRITE -> runRefusedQuery("orders");
        case REFUSED_WRITE_TO_SECOND_POOL -> runRefusedQuery("replica");
        case REFUSED_LOOKUP -> {
          return tryLookup();
        }
        case REFUSED_LOOKUP_IN_TASK -> {
          return CompletableFuture.supplyAsync(this::tryLookup, TASKS).join();
        }
        case REFUSED_WRITE_WITH_FALLBACK -> runWithFallback();
        case REFUSED_LOAD -> {
          try (RequestContext.Scope unused = ShedRecord.attach(null)) {
            runRefusedQuery("orders");
          }
        }
        case OPTIONAL_AUDIT -> tasks.add(CompletableFuture.runAsync(this::runWithFallback, TASKS));
        case BACKGROUND_JOB -> tasks.add(CompletableFuture.runAsync(this::runJob, TASKS));
        case SESSION_CHANGE -> hasChangedSession = true;
      }
      return true;
    }

    private boolean tryLookup() {
      try {
        runRefusedQuery("orders");
        return true;
      } catch (ShedException shed) {
        return false;
      }
    }

    private void runWithFallback() {
      try {
        runRefusedQuery("orders");
      } catch (ShedException shed) {
        sleepBriefly();
        ShedRecord.clearCurrent();
        effects.add("fallback");
      }
    }

    private void runJob() {
      sleepBriefly();
      try {
        runRefusedQuery("orders");
      } catch (ShedException shed) {
        lostJobs.add(shed);
      }
    }

    private void runCall() {
      try {
        CALL_GATE.runCall(() -> effects.add("call"));
      } catch (InterruptedException interrupt) {
        throw new IllegalStateException(interrupt);
      }
    }

    void saveSession() {
      if (hasChangedSession) {
        hasChangedSession = false;
        runRefusedQuery("orders");
      }
    }

    void runRefusedQuery(String pool) {
      RequestContext.getCurrent()
          .withDeadline(Deadline.after(Duration.ZERO))
          .runTask(() -> runQuery(pool));
    }

    private void runQuery(String pool) {
      new JdbcTemplate(application.getBean(pool, DataSource.class)).execute("select 1");
      effects.add("query");
    }

    private void sleepBriefly() {
      LockSupport.parkNanos(jitter.nextBoolean() ? 0 : jitter.nextInt(MAX_JITTER_NANOS));
    }
  }

  @EnableAutoConfiguration
  @RestController
  static class Application {
    @Bean
    DataSource orders() {
      return new DriverManagerDataSource("jdbc:h2:mem:");
    }

    @Bean
    DataSource replica() {
      return new DriverManagerDataSource("jdbc:h2:mem:");
    }

    @PostMapping("/BLOCKING")
    ResponseEntity<String> answerAtOnce(@RequestParam("id") String id) {
      return ResponseEntity.status(getPlan(id).runSteps()).header("Order", id).body(id);
    }

    @PostMapping("/CALLABLE")
    Callable<ResponseEntity<String>> answerInCallable(@RequestParam("id") String id) {
      return () -> answerAtOnce(id);
    }

    @PostMapping("/FUTURE")
    CompletableFuture<ResponseEntity<String>> answerInFuture(@RequestParam("id") String id) {
      return CompletableFuture.supplyAsync(() -> answerAtOnce(id), TASKS);
    }

    @PostMapping("/REDIRECT")
    void redirectClient(@RequestParam("id") String id, HttpServletResponse response)
        throws IOException {
      response.sendRedirect("/" + getPlan(id).runSteps());
    }

    /** The view makes a refused query before its first output. */
    @PostMapping("/VIEW")
    View selectView(@RequestParam("id") String id) {
      int status = getPlan(id).runSteps();
      return (model, request, response) -> {
        getPlan(id).runRefusedQuery("orders");
        writeAnswer(response, status, id);
      };
    }

    @Bean
    ServletRegistrationBean<HttpServlet> asyncServlet() {
      return new ServletRegistrationBean<>(
          new HttpServlet() {
            @Override
            protected void doPost(HttpServletRequest request, HttpServletResponse response) {
              String id = request.getParameter("id");
              AsyncContext context = request.startAsync();
              TASKS.execute(() -> answerInContext(context, id));
            }
          },
          "/ASYNC_SERVLET");
    }

    /** Saves as Spring Session does: before the response is committed, or else at the end. */
    @Bean
    FilterRegistrationBean<Filter> sessionFilter() {
      FilterRegistrationBean<Filter> registration =
          new FilterRegistrationBean<>(
              (request, response, chain) -> {
                Plan plan = getPlan(request.getParameter("id"));
                chain.doFilter(
                    request,
                    new HttpServletResponseWrapper((HttpServletResponse) response) {
                      @Override
                      public void sendRedirect(String location) throws IOException {
                        plan.saveSession();
                        super.sendRedirect(location);
                      }
                    });
                if (!request.isAsyncStarted()) {
                  plan.saveSession();
                }
              });
      registration.setOrder(SessionRepositoryFilter.DEFAULT_ORDER);
      return registration;
    }

    private static void answerInContext(AsyncContext context, String id) {
      HttpServletResponse response = (HttpServletResponse) context.getResponse();
      try {
        writeAnswer(response, getPlan(id).runSteps(), id);
      } catch (ShedException shed) {
        // No filter sees the exception of a servlet's own task.
        response.setStatus(HttpServletResponse.SC_GATEWAY_TIMEOUT);
      } finally {
        context.complete();
      }
    }

    private static void writeAnswer(HttpServletResponse response, int status, String id) {
      response.setStatus(status);
      response.setHeader("Order", id);
      try {
        response.getOutputStream().print(id);
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }

  @BeforeAll
  static void startApplication() {
    application =
        new SpringApplicationBuilder(Application.class)
            .properties(
                "server.address=127.0.0.1",
                "server.port=0",
                "server.shutdown=immediate",
                "marisol.admission.gate-data-sources=true",
                "marisol.admission.timeout=60s",
                "marisol.admission.limit.min=10000",
                "spring.task.execution.pool.core-size=32",
                "spring.main.banner-mode=off",
                "logging.level.root=off")
            .run();
  }

  @AfterAll
  static void stopApplication() {
    application.close();
    THREADS.shutdownNow();
  }

  @ParameterizedTest
  @EnumSource(Handler.class)
  void everyResponseMatchesWhatWasExecuted(Handler handler) throws Exception {
    Random random = new Random(SEED + handler.name().hashCode());
    List<Callable<Integer>> requests = new ArrayList<>();
    for (int index = 0; index < REQUEST_COUNT; index++) {
      List<Step> steps =
          IntStream.rangeClosed(0, random.nextInt(MAX_STEP_COUNT))
              .mapToObj(unused -> Step.values()[random.nextInt(Step.values().length)])
              .toList();
      Plan plan = new Plan(handler, steps, random.nextLong());
      String id = handler + "-" + index;
      requests.add(() -> sendAndCheck(id, plan));
    }
    ExecutorService clients = Executors.newFixedThreadPool(16);
    List<Integer> statuses = new ArrayList<>();
    try {
      for (Future<Integer> status : clients.invokeAll(requests)) {
        statuses.add(status.get());
      }
    } finally {
      clients.shutdownNow();
    }

    assertThat(statuses).contains(429, 504, handler == Handler.REDIRECT ? 302 : DECLINED);
  }

  @ParameterizedTest
  @CsvSource({
    "BLOCKING, REFUSED_LOOKUP, 429",
    "CALLABLE, REFUSED_LOOKUP, 429",
    "ASYNC_SERVLET, REFUSED_LOOKUP, 429",
    "BLOCKING, REFUSED_LOAD, 429",
    "BLOCKING, WRITE REFUSED_LOAD, 504",
    "CALLABLE, WRITE REFUSED_LOAD, 504",
    "BLOCKING, WRITE REFUSED_WRITE_TO_SECOND_POOL, 402",
    "BLOCKING, CALL REFUSED_WRITE, 402",
    "BLOCKING, REFUSED_LOOKUP_IN_TASK, 402",
    "BLOCKING, OPTIONAL_AUDIT, 402",
    "BLOCKING, BACKGROUND_JOB, 402",
    "FUTURE, REFUSED_WRITE_WITH_FALLBACK, 402",
    "BLOCKING, SESSION_CHANGE, 402",
    "REDIRECT, SESSION_CHANGE, 302",
    "VIEW, SESSION_CHANGE, 402"
  })
  void requestIsShedOnlyBeforeItsFirstEffect(Handler handler, String steps, int expectedStatus)
      throws Exception {
    Plan plan = new Plan(handler, Stream.of(steps.split(" ")).map(Step::valueOf).toList(), SEED);

    assertThat(sendAndCheck(handler + "-" + steps.replace(' ', '-'), plan))
        .isEqualTo(expectedStatus);
  }

  /** Returns the status of the request. */
  private static int sendAndCheck(String id, Plan plan) throws Exception {
    PLANS.put(id, plan);
    String port = application.getEnvironment().getProperty("local.server.port");
    HttpResponse<String> response =
        CLIENT.send(
            HttpRequest.newBuilder(
                    URI.create("http://127.0.0.1:%s/%s?id=%s".formatted(port, plan.handler, id)))
                .POST(HttpRequest.BodyPublishers.noBody())
                .build(),
            HttpResponse.BodyHandlers.ofString());
    plan.tasks.forEach(task -> task.exceptionally(failure -> null).join());
    String description =
        "seed %d, %s %s: %s %s"
            .formatted(SEED, id, plan.steps, response.statusCode(), plan.effects);
    switch (response.statusCode()) {
      case 429 -> {
        assertThat(plan.effects).as(description).isEmpty();
        assertThat(response.body()).as(description).startsWith("{").contains("\"shed\"");
        assertThat(response.headers().map()).as(description).doesNotContainKey("order");
      }
      case 504 -> {
        assertThat(plan.steps).as(description).contains(Step.REFUSED_LOAD);
        assertThat(plan.effects).as(description).doesNotContain("completion");
      }
      case 302 ->
          assertThat(response.headers().firstValue("Location").orElseThrow())
              .as(description)
              .endsWith("/" + DECLINED);
      default -> {
        assertThat(response.statusCode()).as(description).isEqualTo(DECLINED);
        assertThat(response.body()).as(description).isEqualTo(id);
        assertThat(response.headers().allValues("Order")).as(description).containsExactly(id);
        assertThat(plan.lostJobs).as(description).isEmpty();
      }
    }
    return response.statusCode();
  }

  private static Plan getPlan(String id) {
    return Objects.requireNonNull(PLANS.get(id));
  }
}
