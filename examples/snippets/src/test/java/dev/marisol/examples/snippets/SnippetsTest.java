package dev.marisol.examples.snippets;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.controls.ContextHeaders;
import dev.marisol.controls.Deadline;
import dev.marisol.controls.Mode;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.GatedDataSource;
import dev.marisol.controls.admission.Permit;
import dev.marisol.controls.admission.ShedException;
import dev.marisol.controls.admission.WorkerGate;
import dev.marisol.controls.grpc.AdmissionInterceptor;
import dev.marisol.controls.grpc.PropagationInterceptor;
import dev.marisol.controls.micrometer.AdmissionMetrics;
import dev.marisol.controls.micrometer.RetryBudgetMetrics;
import dev.marisol.controls.retry.RetryBudget;
import dev.marisol.controls.servlet.AdmissionFilter;
import io.grpc.ManagedChannel;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.protobuf.services.HealthStatusManager;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import jakarta.servlet.DispatcherType;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.function.BooleanSupplier;
import javax.sql.DataSource;
import org.eclipse.jetty.ee10.servlet.ServletContextHandler;
import org.eclipse.jetty.server.Server;
import org.h2.jdbcx.JdbcDataSource;
import org.junit.jupiter.api.Test;

/** Every Java block of docs/library.md, word for word. {@link DocumentationTest} checks that. */
class SnippetsTest {
  private static final InetSocketAddress LOOPBACK =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  private static final RequestContext EXPIRED =
      RequestContext.DEFAULT.withDeadline(Deadline.after(Duration.ZERO));

  private final List<String> events = new ArrayList<>();

  @Test
  void filtersServletRequests() throws Exception {
    ServletContextHandler handler = new ServletContextHandler();

    WorkerGate gate = new WorkerGate();
    AdmissionFilter filter =
        new AdmissionFilter(
            gate,
            new ContextHeaders(Duration.ofSeconds(2)), // the callers' timeout
            request ->
                request.getRequestURI().equals("/healthz") ? Priority.EXEMPT : Priority.NORMAL);
    handler.addFilter(filter, "/*", EnumSet.allOf(DispatcherType.class)).setAsyncSupported(true);

    Server server = new Server(LOOPBACK);
    server.setHandler(handler);
    server.start();
    try {
      assertThat(sendExpiredRequest(server.getURI().resolve("/fares"))).isEqualTo(429);
      assertThat(sendExpiredRequest(server.getURI().resolve("/healthz"))).isEqualTo(404);
    } finally {
      server.stop();
    }
  }

  @Test
  void interceptsGrpcCalls() throws Exception {
    NettyServerBuilder serverBuilder =
        NettyServerBuilder.forAddress(LOOPBACK)
            .addService(new HealthStatusManager().getHealthService());
    WorkerGate gate = new WorkerGate(1);
    RetryBudget budget = new RetryBudget(1, Duration.ofHours(1), System::nanoTime);

    serverBuilder.intercept(
        new AdmissionInterceptor(gate, new ContextHeaders(Duration.ofSeconds(30))));

    var server = serverBuilder.build().start();
    NettyChannelBuilder channelBuilder =
        NettyChannelBuilder.forAddress(server.getListenSockets().get(0)).usePlaintext();

    channelBuilder.intercept(new PropagationInterceptor(budget));

    ManagedChannel channel = channelBuilder.build();
    try {
      assertThat(HealthGrpc.newBlockingStub(channel).check(HealthCheckRequest.getDefaultInstance()))
          .asString()
          .contains("SERVING");
    } finally {
      channel.shutdownNow();
      server.shutdownNow();
    }
    assertThat(gate.getAdmittedCount()).isEqualTo(1);
    assertThat(budget.getCredit()).isEqualTo(1);
  }

  @Test
  void gatesADataSource() throws Exception {
    JdbcDataSource pool = new JdbcDataSource();
    pool.setURL("jdbc:h2:mem:");

    DataSource dataSource = new GatedDataSource(pool, new WorkerGate());

    for (int count = 0; count < 50; count++) {
      try (Connection connection = dataSource.getConnection()) {
        assertThat(connection.isValid(1)).isTrue();
      }
    }
    try (RequestContext.Scope unused = EXPIRED.attach()) {
      assertThatThrownBy(dataSource::getConnection).isInstanceOf(ShedException.class);
    }
  }

  @Test
  void gatesACall() throws Exception {
    WorkerGate gate = new WorkerGate();

    String fare = gate.runCall(() -> fetchFare("train-17"));

    assertThat(fare).isEqualTo("fare of train-17");
    assertThat(gate.getAdmittedCount()).isEqualTo(1);
    assertThat(gate.getRunningCount()).isZero();
  }

  private static String fetchFare(String train) {
    return "fare of " + train;
  }

  @Test
  void acquiresPermitsAsynchronously() {
    WorkerGate gate = new WorkerGate();

    submitRequest(gate, Runnable::run, RequestContext.DEFAULT);
    submitRequest(gate, Runnable::run, EXPIRED);

    assertThat(events).containsExactly("handled", "refused");
    assertThat(gate.getRunningCount() + gate.getWaitingCount()).isZero();
  }

  private void submitRequest(WorkerGate gate, Executor executor, RequestContext context) {
    CompletableFuture<Permit> decision = gate.acquireAsync(context);
    CompletableFuture<Void> response =
        decision.thenAcceptAsync(
            permit -> {
              try (permit) {
                if (permit.isGranted()) {
                  handleRequest();
                } else {
                  refuseRequest();
                }
              }
            },
            executor);
    response.join();
  }

  @Test
  void propagatesTheContext() throws Exception {
    Executor pool = ForkJoinPool.commonPool();
    URI uri = URI.create("http://localhost/fares");
    try (RequestContext.Scope unused = RequestContext.DEFAULT.asRetry().attach()) {
      Executor executor = RequestContext.wrapExecutor(pool);
      HttpRequest.Builder request = HttpRequest.newBuilder(uri);
      ContextHeaders.writeContext(RequestContext.getCurrent(), request::header);

      assertThat(request.build().headers().firstValue("Retry-Attempt")).hasValue("1");
      CompletableFuture<RequestContext> seen = new CompletableFuture<>();
      executor.execute(() -> seen.complete(RequestContext.getCurrent()));
      assertThat(seen.get().isRetry()).isTrue();
    }
  }

  @Test
  void limitsRetriesToTheBudget() {
    RetryBudget budget = new RetryBudget(0.05); // 5 retries for 100 first attempts

    for (int count = 0; count < 1000; count++) {
      assertThat(callWithRetry(budget, () -> !events.add("failed"))).isFalse();
    }

    assertThat(events).hasSizeBetween(1001, 1050);
  }

  private static boolean callWithRetry(RetryBudget budget, BooleanSupplier attempt) {
    RequestContext context = RequestContext.getCurrent();
    if (!context.isRetry()) {
      budget.recordRequest();
    }
    boolean isAnswered = attempt.getAsBoolean(); // a shed is an answer
    if (!isAnswered && !context.deadline().isExpired() && budget.tryAcquireRetry()) {
      try (RequestContext.Scope unused = context.asRetry().attach()) {
        isAnswered = attempt.getAsBoolean();
      }
    }
    return isAnswered;
  }

  @Test
  void reportsTheModeAsAMeter() {
    MeterRegistry registry = new SimpleMeterRegistry();
    WorkerGate gate = new WorkerGate(1);
    RetryBudget budget = new RetryBudget(0.05);

    new AdmissionMetrics("fares", gate).bindTo(registry);
    new RetryBudgetMetrics("fares", budget).bindTo(registry);
    gate.setMode(Mode.OBSERVE_ONLY);

    assertThat(registry.get("marisol.admission.enforced").gauge().value()).isZero();
    assertThat(gate.getMode()).isEqualTo(Mode.OBSERVE_ONLY);
  }

  private void handleRequest() {
    events.add("handled");
  }

  private void refuseRequest() {
    events.add("refused");
  }

  private static int sendExpiredRequest(URI uri) throws Exception {
    HttpRequest request = HttpRequest.newBuilder(uri).header("Request-Timeout-Ms", "0").build();
    return HttpClient.newHttpClient()
        .send(request, HttpResponse.BodyHandlers.discarding())
        .statusCode();
  }
}
