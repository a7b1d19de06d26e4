package dev.marisol.controls.servlet;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.ContextHeaders;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.Scheduler;
import dev.marisol.controls.Timer;
import dev.marisol.controls.admission.ConcurrencyLimit;
import dev.marisol.controls.admission.Permit;
import dev.marisol.controls.admission.ShedException;
import dev.marisol.controls.admission.ShedReason;
import dev.marisol.controls.admission.WorkerGate;
import dev.marisol.controls.fairness.ClientGate;
import dev.marisol.controls.fairness.ClientIdentity;
import dev.marisol.controls.fairness.ClientRanker;
import jakarta.servlet.AsyncContext;
import jakarta.servlet.AsyncEvent;
import jakarta.servlet.AsyncListener;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.ServletException;
import jakarta.servlet.http.HttpServlet;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.InstantSource;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import org.eclipse.jetty.ee10.servlet.AsyncContextEvent;
import org.eclipse.jetty.ee10.servlet.ServletContextHandler;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.thread.ScheduledExecutorScheduler;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class AdmissionFilterTest {
  private static final long ASYNC_TIMEOUT_MILLIS = 10;

  private final WorkerGate gate =
      WorkerGate.builder()
          .limit(ConcurrencyLimit.ofFixed(1))
          .abandonedWorkTimeout(Duration.ofMillis(50))
          .build();
  private final Server server = createServer();
  private final HttpClient client = HttpClient.newHttpClient();
  private final BlockingQueue<AsyncContext> suspended = new LinkedBlockingQueue<>();
  private final BlockingQueue<RequestContext> seenContexts = new LinkedBlockingQueue<>();
  private UnaryOperator<AdmissionFilter> filterCustomizer = UnaryOperator.identity();

  /**
   * Jetty loses a timeout that fires before the scheduling thread has stored its task. That thread
   * holds the request's lock until then, and {@code getState} waits for it.
   */
  private static final class OrderedTimeoutScheduler extends ScheduledExecutorScheduler {
    @Override
    public Task schedule(Runnable task, long delay, TimeUnit unit) {
      return super.schedule(
          () -> {
            if (task instanceof AsyncContextEvent event) {
              var unused = event.getServletRequestState().getState();
            }
            task.run();
          },
          delay,
          unit);
    }
  }

  private final class ContextRecorder implements AsyncListener {
    @Override
    public void onComplete(AsyncEvent event) {
      suspended.add(event.getAsyncContext());
    }

    @Override
    public void onTimeout(AsyncEvent event) {
      suspended.add(event.getAsyncContext());
    }

    @Override
    public void onError(AsyncEvent event) {}

    @Override
    public void onStartAsync(AsyncEvent event) {}
  }

  private final class TestServlet extends HttpServlet {
    @Override
    protected void doGet(HttpServletRequest request, HttpServletResponse response)
        throws IOException, ServletException {
      seenContexts.add(RequestContext.getCurrent());
      if (request.getDispatcherType() == DispatcherType.INCLUDE) {
        throw new ShedException(ShedReason.QUEUE_FULL);
      }
      switch (request.getRequestURI()) {
        case "/suspend" -> suspended.add(request.startAsync());
        case "/subscribe" -> {
          AsyncContext context = request.startAsync();
          context.setTimeout(ASYNC_TIMEOUT_MILLIS);
          context.addListener(new ContextRecorder());
          suspended.addAll(List.of(context, request.getAsyncContext()));
        }
        case "/async-complete" -> request.startAsync().complete();
        case "/async-dispatch" -> request.startAsync().dispatch("/ok");
        case "/async-timeout" -> request.startAsync().setTimeout(ASYNC_TIMEOUT_MILLIS);
        case "/async-throw" -> {
          request.startAsync().setTimeout(ASYNC_TIMEOUT_MILLIS);
          throw new IOException("planned failure");
        }
        case "/page" -> {
          response.getOutputStream().print("<p>");
          request.getRequestDispatcher("/fragment").include(request, response);
          response.getOutputStream().print("</p>");
        }
        case "/upload" -> response.getOutputStream().write(request.getInputStream().readAllBytes());
        case "/bad-gateway" -> response.setStatus(502);
        case "/throw" -> throw new IOException("planned failure");
        default -> response.setStatus(200);
      }
    }
  }

  private static Server createServer() {
    Server server = new Server(null, new OrderedTimeoutScheduler(), null);
    ServerConnector connector = new ServerConnector(server);
    connector.setHost(InetAddress.getLoopbackAddress().getHostAddress());
    server.addConnector(connector);
    return server;
  }

  @BeforeEach
  void startServer() throws Exception {
    startServer(gate);
  }

  private void startServer(WorkerGate serverGate) throws Exception {
    startServer(serverGate, "/*");
  }

  private void startServer(WorkerGate serverGate, String filteredPath) throws Exception {
    AdmissionFilter filter =
        new AdmissionFilter(
            serverGate,
            new ContextHeaders(Duration.ofMinutes(5), true),
            request ->
                request.getRequestURI().equals("/healthz") ? Priority.EXEMPT : Priority.NORMAL);
    ServletContextHandler handler = new ServletContextHandler();
    handler
        .addFilter(
            filterCustomizer.apply(filter), filteredPath, EnumSet.allOf(DispatcherType.class))
        .setAsyncSupported(true);
    handler.addServlet(new TestServlet(), "/*").setAsyncSupported(true);
    server.setHandler(handler);
    server.start();
  }

  @AfterEach
  void stopServer() throws Exception {
    server.stop();
  }

  @Test
  void servletSeesTheContextOfTheHeaders() throws Exception {
    sendRequest("/ok", "Request-Timeout-Ms", "50000", "Request-Priority", "9", "Retry-Attempt", "2")
        .get();

    RequestContext context = seenContexts.take();
    assertThat(context.deadline().getTimeoutNanos()).isEqualTo(Duration.ofSeconds(50).toNanos());
    assertThat(context.priority()).isEqualTo(new Priority(9));
    assertThat(context.isRetry()).isTrue();
  }

  @Test
  void shedsWithAReasonButServesHealthChecks() throws Exception {
    gate.acquire(RequestContext.DEFAULT);

    HttpResponse<String> shed = sendRequest("/ok", "Request-Timeout-Ms", "0").get();

    assertThat(shed.statusCode()).isEqualTo(429);
    assertThat(shed.headers().firstValue("Retry-After")).hasValue("1");
    assertThat(shed.headers().firstValue("Content-Type")).hasValue("application/problem+json");
    assertThat(shed.body())
        .isEqualTo("{\"status\":429,\"code\":\"shed\",\"detail\":\"deadline_expired\"}");
    assertThat(seenContexts).isEmpty();
    assertThat(sendRequest("/healthz").get().statusCode()).isEqualTo(200);
  }

  @Test
  void shedInAnIncludeReplacesTheWholePage() throws Exception {
    HttpResponse<String> shed = sendRequest("/page").get();

    assertThat(shed.statusCode()).isEqualTo(429);
    assertThat(shed.body())
        .isEqualTo("{\"status\":429,\"code\":\"shed\",\"detail\":\"queue_full\"}");
  }

  @Test
  void refusedIncludeFailsAPageOutsideTheFilter() throws Exception {
    server.stop();
    startServer(gate, "/fragment");

    HttpResponse<String> response = sendRequest("/page", "Request-Timeout-Ms", "0").get();

    assertThat(response.statusCode()).isEqualTo(500);
    assertThat(gate.getShedCount(ShedReason.DEADLINE_EXPIRED)).isEqualTo(1);
  }

  @Test
  void requestThatWaitsForItsBodyFreesItsSlot() throws Exception {
    WorkerGate adaptive = WorkerGate.builder().limit(new ConcurrencyLimit(1, 1, 10)).build();
    server.stop();
    startServer(adaptive);
    try (Socket upload = new Socket(server.getURI().getHost(), server.getURI().getPort())) {
      upload
          .getOutputStream()
          .write("GET /upload HTTP/1.0\r\nContent-Length: 2\r\n\r\n{".getBytes(US_ASCII));
      seenContexts.take();

      assertThat(sendRequest("/ok", "Request-Timeout-Ms", "5000").get().statusCode())
          .isEqualTo(200);
      upload.getOutputStream().write('}');
      assertThat(new String(upload.getInputStream().readAllBytes(), US_ASCII)).endsWith("{}");
    }
  }

  @Test
  void identityIsReadFromEveryCookieField() throws Exception {
    ClientGate clients = new ClientGate(new ClientRanker(2, () -> 0, InstantSource.system()), null);
    filterCustomizer = filter -> filter.withClients(clients, new ClientIdentity(null, "session"));
    server.stop();
    startServer(gate);
    // A service's only client is never heavy.
    clients.admitRequest(/* clientId= */ 1, /* ticket= */ null, RequestContext.DEFAULT);

    for (int index = 0; index < 10; index++) {
      try (Socket socket = new Socket(server.getURI().getHost(), server.getURI().getPort())) {
        String request = "GET /ok HTTP/1.0\r\nCookie: a=b\r\nCookie: session=" + index + "\r\n\r\n";
        socket.getOutputStream().write(request.getBytes(US_ASCII));

        assertThat(seenContexts.take().priority().isDemoted()).isFalse();
      }
    }
  }

  @Test
  void serverErrorIsNoCompletedWork() throws Exception {
    sendRequest("/throw").get();
    sendRequest("/bad-gateway").get();

    // Blocks until the only slot is free.
    gate.acquire(RequestContext.DEFAULT);
    assertThat(gate.getServiceTimeNanos()).isZero();
  }

  @Test
  void refusesAMalformedHeaderWithoutEchoingIt() throws Exception {
    HttpResponse<String> response = sendRequest("/ok", "Request-Timeout-Ms", "\"<b>").get();

    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(response.body()).contains("Request-Timeout-Ms").doesNotContain("<b>");
  }

  @ParameterizedTest
  @CsvSource({
    "/ok,200",
    "/throw,500",
    "/async-complete,200",
    "/async-dispatch,200",
    "/async-timeout,500",
    "/async-throw,500"
  })
  void releasesTheWorkerOnEveryPath(String path, int expectedStatus) throws Exception {
    assertThat(sendRequest(path).get().statusCode()).isEqualTo(expectedStatus);

    assertOneRequestWasAdmittedAndReleased();
  }

  @Test
  void requestThatTimedOutKeepsItsWorkerForTheAbandonedWorkTimeout() throws Exception {
    BlockingQueue<Runnable> timers = new LinkedBlockingQueue<>();
    Scheduler scheduler =
        new Scheduler() {
          @Override
          public long nanoTime() {
            return System.nanoTime();
          }

          @Override
          public Timer schedule(long delayNanos, Runnable task) {
            timers.add(task);
            return () -> {};
          }
        };
    WorkerGate fixed =
        WorkerGate.builder().limit(ConcurrencyLimit.ofFixed(1)).scheduler(scheduler).build();
    server.stop();
    startServer(fixed);

    sendRequest("/async-timeout").get();
    Runnable timeout = timers.take();

    assertThat(fixed.getRunningCount()).isEqualTo(1);
    timeout.run();
    assertThat(fixed.getRunningCount()).isZero();
  }

  @Test
  void holdsOneWorkerAcrossAsynchronousCycles() throws Exception {
    CompletableFuture<HttpResponse<String>> response = sendRequest("/suspend");
    suspended.take().dispatch();
    AsyncContext secondCycle = suspended.take();

    assertThat(gate.getRunningCount()).isEqualTo(1);
    assertThat(seenContexts.take()).isSameAs(seenContexts.take());
    secondCycle.complete();
    assertThat(response.get().statusCode()).isEqualTo(200);
    assertOneRequestWasAdmittedAndReleased();
  }

  @ParameterizedTest
  @CsvSource({"Unrelated,8000", "Request-Timeout-Ms,9000", "Request-Timeout-Ms,8000"})
  void openPollsAreNoStallWhateverTheirTimeout(String header, String value) throws Exception {
    AtomicLong nowNanos = new AtomicLong();
    Scheduler steppedClock =
        new Scheduler() {
          @Override
          public long nanoTime() {
            return nowNanos.addAndGet(1000);
          }

          @Override
          public Timer schedule(long delayNanos, Runnable task) {
            return () -> {};
          }
        };
    WorkerGate adaptive = WorkerGate.builder().scheduler(steppedClock).build();
    server.stop();
    startServer(adaptive);
    sendRequest("/ok").get();
    while (adaptive.getRunningCount() > 0) {
      Thread.sleep(1);
    }
    for (int index = 0; index < 31; index++) {
      nowNanos.addAndGet(index == 30 ? Duration.ofMinutes(6).toNanos() : 0);
      var unused = sendRequest("/suspend", header, value);
      suspended.take();
    }

    assertThat(sendRequest("/ok").get().statusCode()).isEqualTo(200);
  }

  @Test
  void requestAndEventsGiveTheContextThatWasStarted() throws Exception {
    sendRequest("/subscribe").get();

    AsyncContext started = suspended.take();
    assertThat(List.of(suspended.take(), suspended.take(), suspended.take())).containsOnly(started);
  }

  private void assertOneRequestWasAdmittedAndReleased() throws InterruptedException {
    assertThat(gate.getAdmittedCount()).isEqualTo(1);
    // Blocks until the only worker is free.
    try (Permit permit = gate.acquire(RequestContext.DEFAULT)) {
      assertThat(permit.isGranted()).isTrue();
      assertThat(gate.getRunningCount()).isEqualTo(1);
    }
  }

  private CompletableFuture<HttpResponse<String>> sendRequest(String path, String... headers) {
    HttpRequest.Builder request = HttpRequest.newBuilder(server.getURI().resolve(path));
    if (headers.length > 0) {
      request.headers(headers);
    }
    return client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
  }
}
