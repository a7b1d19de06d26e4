package dev.marisol.controls.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.catchIOException;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.ShedException;
import dev.marisol.controls.admission.ShedReason;
import dev.marisol.controls.admission.ShedRecord;
import dev.marisol.controls.admission.WorkerGate;
import dev.marisol.controls.cache.KeyValueCacheStore;
import dev.marisol.controls.cache.LookAsideCache;
import jakarta.servlet.Filter;
import jakarta.servlet.ServletException;
import jakarta.servlet.http.Cookie;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpSession;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.builder.SpringApplicationBuilder;
import org.springframework.boot.web.servlet.FilterRegistrationBean;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.format.FormatterRegistry;
import org.springframework.http.ResponseEntity;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.DriverManagerDataSource;
import org.springframework.session.MapSessionRepository;
import org.springframework.session.web.http.SessionRepositoryFilter;
import org.springframework.validation.BindingResult;
import org.springframework.web.bind.annotation.ExceptionHandler;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.ModelAttribute;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.servlet.config.annotation.WebMvcConfigurer;
import org.springframework.web.servlet.mvc.method.annotation.ResponseBodyEmitter;

/** A query's shed must not become another answer. The query for the train {@code shed} is shed. */
@Timeout(60)
class HiddenShedTest {
  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private static final int LONG_TIMEOUT_MILLIS = 50_000;
  private static final List<String> ORDERS = new CopyOnWriteArrayList<>();
  private static final LookAsideCache<String, String> USERS =
      LookAsideCache.<String, String>builder(
              new KeyValueCacheStore<>(
                  key -> CompletableFuture.completedFuture(null),
                  (key, text) -> {},
                  Function.identity(),
                  Function.identity()),
              (key, context) -> new CompletableFuture<>())
          .ttl(Duration.ofMinutes(1))
          .maxStaleness(Duration.ofMinutes(1))
          .build();
  private static ConfigurableApplicationContext application;

  /** An entity, which a converter loads. */
  public record Train(String name) {}

  /** Is bound by its constructor. */
  public record RecordForm(Train train, int seatCount) {}

  /** Is bound by its setters. */
  public static final class BeanForm {
    private @Nullable Train train;

    public @Nullable Train getTrain() {
      return train;
    }

    public void setTrain(Train train) {
      this.train = train;
    }
  }

  @EnableAutoConfiguration
  @RestController
  static class Application implements WebMvcConfigurer {
    @Bean
    DataSource trains() {
      return new DriverManagerDataSource("jdbc:h2:mem:");
    }

    /** A permit that is taken for abandoned work is not released during any test. */
    @Bean
    WorkerGate httpWorkerGate() {
      return WorkerGate.builder().abandonedWorkTimeout(Duration.ofHours(1)).build();
    }

    @Override
    public void addFormatters(FormatterRegistry registry) {
      registry.addConverter(String.class, Train.class, Application::loadTrain);
    }

    @GetMapping("/record")
    String bindRecord(@ModelAttribute("form") RecordForm form, BindingResult errors) {
      return errors.getErrorCount() + " errors";
    }

    @GetMapping("/bean")
    String bindBean(@ModelAttribute("form") BeanForm form, BindingResult errors) {
      return errors.getErrorCount() + " errors";
    }

    @GetMapping("/page")
    void writePage(HttpServletRequest request, HttpServletResponse response)
        throws ServletException, IOException {
      response.getOutputStream().print("page of ");
      includeFragment(request, response);
    }

    @GetMapping("/frame")
    void includeFragment(HttpServletRequest request, HttpServletResponse response)
        throws ServletException, IOException {
      request.getRequestDispatcher("/fragment").include(request, response);
    }

    @GetMapping("/fragment")
    void writeFragment(@RequestParam("train") String name, HttpServletResponse response)
        throws IOException {
      response.getOutputStream().print(loadTrain(name).name());
    }

    @GetMapping({"/export", "/exempt/export"})
    void writeExport(
        @RequestParam("train") String name,
        @RequestParam(name = "millis", defaultValue = "0") int delayMillis,
        HttpServletResponse response)
        throws IOException, InterruptedException {
      response.getOutputStream().print("export of ");
      response.flushBuffer();
      Thread.sleep(delayMillis);
      writeFragment(name, response);
    }

    @GetMapping("/aborted-export")
    void abortExport(HttpServletResponse response) throws IOException {
      response.flushBuffer();
      throw new ShedException(ShedReason.QUEUE_DELAY);
    }

    @GetMapping("/aborted-stream")
    ResponseBodyEmitter abortStream() throws IOException {
      ResponseBodyEmitter emitter = new ResponseBodyEmitter(-1L);
      emitter.send("row");
      emitter.completeWithError(new ShedException(ShedReason.QUEUE_DELAY));
      return emitter;
    }

    /** Reacts to a failed lookup as a remember-me filter and a form login do. */
    @GetMapping("/login")
    void logIn(HttpServletResponse response) throws IOException {
      response.addCookie(new Cookie("rotated", "1"));
      try {
        loadTrain("shed");
      } catch (RuntimeException failure) {
        response.addCookie(new Cookie("remember-me", ""));
        response.sendRedirect("/login-failed");
      }
    }

    /** Reports a refused call or cache read as a security framework does, or answers without it. */
    @GetMapping("/user")
    void authenticateUser(
        @RequestParam("source") String source,
        @RequestParam("status") int status,
        HttpServletRequest request,
        HttpServletResponse response)
        throws IOException, InterruptedException {
      try (RequestContext.Scope unused =
          RequestContext.getCurrent().withDeadline(Deadline.after(Duration.ZERO)).attach()) {
        var unusedUser =
            source.equals("cache") ? USERS.get("ada") : new WorkerGate().runCall(() -> "");
      } catch (ShedException shed) {
        if (status == HttpServletResponse.SC_FOUND) {
          request.getSession().setAttribute("lastFailure", new IllegalStateException(shed));
          response.sendRedirect("/login-failed");
        } else if (status == HttpServletResponse.SC_SEE_OTHER) {
          response.sendRedirect("/deferred", status);
        } else {
          response.setStatus(status);
        }
      }
    }

    /** Only this route has Spring Session, with a store outside the database. */
    @Bean
    FilterRegistrationBean<?> sessionFilter() {
      var registration =
          new FilterRegistrationBean<>(
              new SessionRepositoryFilter<>(new MapSessionRepository(new ConcurrentHashMap<>())));
      registration.setOrder(SessionRepositoryFilter.DEFAULT_ORDER);
      registration.addUrlPatterns("/session-login");
      return registration;
    }

    @GetMapping("/session-login")
    void logInWithSession(HttpSession session, HttpServletResponse response) throws IOException {
      session.setAttribute("cart", "seat");
      logIn(response);
    }

    @GetMapping("/call-and-query")
    String loadAfterCall() throws InterruptedException {
      return new WorkerGate().runCall(() -> "fare of ") + loadTrain("shed").name();
    }

    @GetMapping("/logout")
    String logOut(HttpSession session) {
      session.setAttribute("csrfToken", "1");
      session.removeAttribute("csrfToken");
      return loadTrain("shed").name();
    }

    @GetMapping("/forward")
    void forwardRequest(
        @RequestParam("path") String path, HttpServletRequest request, HttpServletResponse response)
        throws ServletException, IOException {
      request.getRequestDispatcher(path).forward(request, response);
    }

    @GetMapping("/refused-call")
    void refuseCall() {
      throw new ShedException(ShedReason.DEADLINE_EXPIRED);
    }

    @GetMapping("/see-other")
    void redirectAfterFailure(HttpServletResponse response) throws IOException {
      try {
        loadTrain("shed");
      } catch (RuntimeException failure) {
        response.sendRedirect("/failed", HttpServletResponse.SC_SEE_OTHER);
      }
    }

    /** Makes a query for each train, and ignores failures. */
    @GetMapping("/orders")
    String createOrders(@RequestParam("trains") List<String> names) {
      for (String name : names) {
        try {
          ORDERS.add(loadTrain(name).name());
        } catch (ShedException ignored) {
          // The next query must be shed too.
        }
      }
      return "ordered";
    }

    @GetMapping("/callable")
    Callable<String> loadAsynchronously() {
      return () -> createOrders(List.of("shed"));
    }

    @GetMapping("/fallback")
    String loadOrFallBack() {
      try {
        return loadTrain("shed").name();
      } catch (ShedException shed) {
        ShedRecord.clearCurrent();
        return "fallback";
      }
    }

    @ExceptionHandler
    ResponseEntity<String> handleAnyFailure(Exception failure) {
      return ResponseEntity.internalServerError().body("an error");
    }

    @Bean
    Filter tokenFilter() {
      return (request, response, chain) -> {
        String token = request.getParameter("token");
        try {
          if (token != null) {
            loadTrain(token);
          }
        } catch (RuntimeException failure) {
          ((HttpServletResponse) response).sendError(HttpServletResponse.SC_UNAUTHORIZED);
          return;
        }
        chain.doFilter(request, response);
      };
    }

    private static Train loadTrain(String name) {
      RequestContext context = RequestContext.getCurrent();
      Deadline deadline = name.equals("shed") ? Deadline.after(Duration.ZERO) : context.deadline();
      try (RequestContext.Scope unused = context.withDeadline(deadline).attach()) {
        new JdbcTemplate(application.getBean(DataSource.class)).execute("select 1");
        return new Train(name);
      }
    }
  }

  @BeforeAll
  static void startApplication() throws Exception {
    application =
        new SpringApplicationBuilder(Application.class)
            .properties(
                "server.address=127.0.0.1",
                "server.port=0",
                "server.shutdown=immediate",
                "marisol.admission.gate-data-sources=true",
                "marisol.admission.exempt=/exempt/**",
                "spring.main.banner-mode=off",
                "logging.level.root=off")
            .run();
    // Loads the classes, so that no short timeout expires before its handler runs.
    sendRequest("/export?train=night", LONG_TIMEOUT_MILLIS);
  }

  @AfterAll
  static void stopApplication() {
    application.close();
  }

  @ParameterizedTest
  @CsvSource({
    "/record?train=night&seatCount=1, 0 errors",
    "/record?train=night&seatCount=x, 1 errors",
    "/bean?train=night, 0 errors",
    "/page?train=night, page of night",
    "/page?train=shed, page of shed",
    "/forward?path=/fragment&train=shed, shed",
    "/logout, shed",
    "/page, an error",
    "/export?train=night, export of night",
    "/fragment?train=night&token=valid, night"
  })
  void handlerAnswersIfNothingIsShed(String path, String expectedBody) throws Exception {
    assertThat(sendRequest(path, LONG_TIMEOUT_MILLIS).body()).isEqualTo(expectedBody);
  }

  @Test
  void handlerWithABindingResultGetsNoShedAsAFieldError() throws Exception {
    assertShed("/record?train=shed&seatCount=1");
    assertShed("/bean?train=shed");
  }

  @Test
  void shedKeepsTheCookiesFromBeforeItAndDropsTheLaterOnes() throws Exception {
    HttpResponse<String> response = sendRequest("/login", LONG_TIMEOUT_MILLIS);

    assertThat(response.statusCode()).isEqualTo(429);
    assertThat(response.headers().allValues("Set-Cookie")).containsExactly("rotated=1");
    assertThat(response.headers().allValues("Location")).isEmpty();
  }

  @Test
  void shedKeepsTheCookieOfSpringSession() throws Exception {
    HttpResponse<String> response = sendRequest("/session-login", LONG_TIMEOUT_MILLIS);

    assertThat(response.statusCode()).isEqualTo(429);
    assertThat(response.headers().allValues("Set-Cookie"))
        .map(cookie -> cookie.split("=", 2)[0])
        .containsExactly("rotated", "SESSION");
  }

  @Test
  void readIsShedAfterAnAdmittedCall() throws Exception {
    assertShed("/call-and-query");
  }

  @Test
  void requestIsShedBeforeAllOfItsQueriesOrNotAtAll() throws Exception {
    ORDERS.clear();

    assertShed("/orders?trains=shed,night");
    assertThat(ORDERS).isEmpty();
    assertThat(sendRequest("/orders?trains=night,shed", LONG_TIMEOUT_MILLIS).body())
        .isEqualTo("ordered");
    assertThat(ORDERS).containsExactly("night", "shed");
  }

  @Test
  void shedThatAnAsynchronousHandlerCatchesIsStillSent() throws Exception {
    assertShed("/callable");
  }

  @Test
  void handlerThatClearsTheShedSendsItsFallback() throws Exception {
    assertThat(sendRequest("/fallback", LONG_TIMEOUT_MILLIS).body()).isEqualTo("fallback");
  }

  @Test
  void shedInAnIncludedControllerReplacesTheWholePage() throws Exception {
    assertShed("/frame?train=shed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/forward?path=/refused-call", "/see-other"})
  void shedIsSentIfTheContainerEndsTheResponse(String path) throws Exception {
    assertShed(path);
  }

  @ParameterizedTest
  @CsvSource({"401, 429", "403, 429", "302, 429", "200, 200", "303, 303"})
  void refusedLookupIsNoFailedAuthenticationButMayHaveAFallback(int status, int expectedStatus)
      throws Exception {
    for (String source : List.of("cache", "call")) {
      String path = "/user?source=" + source + "&status=" + status;

      assertThat(sendRequest(path, LONG_TIMEOUT_MILLIS).statusCode())
          .as(source)
          .isEqualTo(expectedStatus);
    }
  }

  @Test
  void shedAfterTheCommitAbortsTheResponse() {
    assertThatIOException().isThrownBy(() -> sendRequest("/aborted-export", LONG_TIMEOUT_MILLIS));
  }

  @Test
  void emitterThatIsShedAfterItsFirstRowReleasesItsPermit() throws Exception {
    WorkerGate gate = application.getBean(WorkerGate.class);

    var unused = catchIOException(() -> sendRequest("/aborted-stream", LONG_TIMEOUT_MILLIS));
    for (int pollCount = 0; pollCount < 400 && gate.getRunningCount() > 0; pollCount++) {
      Thread.sleep(10);
    }

    assertThat(gate.getRunningCount()).isZero();
  }

  @Test
  void filterThatCatchesAShedDoesNotRefuseAValidToken() throws Exception {
    assertShed("/fragment?train=night&token=shed");
  }

  @Test
  void exportThatOutlastsItsTimeoutIsCompleteOnAnIdleServer() {
    assertCompleteExport("/export");
  }

  @Test
  void exemptExportMayOutlastItsTimeout() {
    assertCompleteExport("/exempt/export");
  }

  private static void assertCompleteExport(String path) {
    assertThat(
            CLIENT.sendAsync(
                createRequest(path + "?train=night&millis=350", 300),
                HttpResponse.BodyHandlers.ofString()))
        .succeedsWithin(Duration.ofSeconds(30))
        .extracting(HttpResponse::body)
        .isEqualTo("export of night");
  }

  private static void assertShed(String path) throws Exception {
    HttpResponse<String> response = sendRequest(path, LONG_TIMEOUT_MILLIS);

    assertThat(response.statusCode()).as(response.body()).isEqualTo(429);
    assertThat(response.body()).startsWith("{").contains("deadline_expired");
  }

  private static HttpRequest createRequest(String path, int timeoutMillis) {
    String port = application.getEnvironment().getProperty("local.server.port");
    return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
        .header("Request-Timeout-Ms", Integer.toString(timeoutMillis))
        .build();
  }

  private static HttpResponse<String> sendRequest(String path, int timeoutMillis) throws Exception {
    return CLIENT.send(createRequest(path, timeoutMillis), HttpResponse.BodyHandlers.ofString());
  }
}
