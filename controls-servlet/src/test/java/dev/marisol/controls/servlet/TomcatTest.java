package dev.marisol.controls.servlet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.marisol.controls.ContextHeaders;
import dev.marisol.controls.Mode;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.ConcurrencyLimit;
import dev.marisol.controls.admission.ShedException;
import dev.marisol.controls.admission.ShedReason;
import dev.marisol.controls.admission.WorkerGate;
import jakarta.servlet.AsyncContext;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.Filter;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletContext;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServlet;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import org.apache.catalina.Context;
import org.apache.catalina.LifecycleException;
import org.apache.catalina.startup.Tomcat;
import org.apache.tomcat.util.descriptor.web.ErrorPage;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class TomcatTest {
  @TempDir private static Path baseDirectory;

  private final WorkerGate gate =
      WorkerGate.builder()
          .limit(ConcurrencyLimit.ofFixed(1))
          .abandonedWorkTimeout(Duration.ofHours(1))
          .build();
  private final AdmissionFilter filter =
      new AdmissionFilter(gate, new ContextHeaders(Duration.ofMinutes(5)));
  private final Tomcat tomcat = new Tomcat();
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Set<Integer> clientPorts = ConcurrentHashMap.newKeySet();
  private final BlockingQueue<AsyncContext> suspended = new LinkedBlockingQueue<>();

  private final class TestServlet extends HttpServlet {
    @Override
    protected void doGet(HttpServletRequest request, HttpServletResponse response)
        throws IOException {
      switch (request.getRequestURI()) {
        case "/async-timeout" -> {
          AsyncContext context = request.startAsync();
          context.setTimeout(10);
          suspended.add(context);
        }
        case "/async-dispatch" -> suspended.add(request.startAsync());
        case "/nested" ->
            response.getWriter().print(gate.acquireAsync(RequestContext.getCurrent()).isDone());
        case "/inner-shed" -> {
          response.setHeader("Access-Control-Allow-Origin", "*");
          response.getWriter().print("partial");
          throw new IllegalStateException(new ShedException(ShedReason.QUEUE_FULL));
        }
        default -> response.getWriter().print(request.getRequestURI());
      }
    }
  }

  @AfterEach
  void stopServer() throws LifecycleException {
    tomcat.stop();
    tomcat.destroy();
  }

  @Test
  void shedsKeepTheConnection() throws Exception {
    startServer(filter);

    for (int index = 0; index < 20; index++) {
      assertThat(sendRequest("/ok", 0).body()).contains("deadline_expired");
    }

    assertThat(clientPorts).hasSize(1);
  }

  @Test
  void sendsTheSuppliedShedResponse() throws Exception {
    startServer(filter.withShedResponder((request, response, reason) -> response.sendError(503)));

    for (int index = 0; index < 20; index++) {
      assertThat(sendRequest("/ok", 0).statusCode()).isEqualTo(503);
    }

    assertThat(clientPorts)
        .as("connections, which Tomcat closes after a 503")
        .hasSizeGreaterThan(10);
  }

  @Test
  void errorDispatchIsNotGated() throws Exception {
    startServer(filter);
    gate.acquire(RequestContext.DEFAULT);

    HttpResponse<String> response = sendRequest("/private", 20);

    assertThat(response.statusCode()).isEqualTo(401);
    assertThat(response.body()).isEqualTo("/error");
  }

  @Test
  void observeOnlyDoesNotWaitForAWorker() throws Exception {
    startServer(filter);
    gate.acquire(RequestContext.DEFAULT);
    gate.setMode(Mode.OBSERVE_ONLY);

    assertThat(sendRequest("/ok", 300_000).statusCode()).isEqualTo(200);
    assertThat(sendRequest("/ok", 0).statusCode()).isEqualTo(200);
    assertThat(gate.getShedCount(ShedReason.DEADLINE_EXPIRED)).isEqualTo(1);
  }

  @Test
  void workKeepsItsWorkerAfterTheAsynchronousTimeout() throws Exception {
    startServer(filter);

    assertThat(sendRequest("/async-timeout", 300_000).statusCode()).isEqualTo(500);
    tomcat.stop(); // Waits for the container's callbacks.

    assertThat(gate.getRunningCount()).isEqualTo(1);
    assertThatIllegalStateException().isThrownBy(suspended.take()::complete);
    assertThat(gate.getRunningCount()).isZero();
  }

  @Test
  void asynchronousDispatchDoesNotWaitForItsOwnWorker() throws Exception {
    startServer(filter);

    assertThat(sendRequest("/async-dispatch", 300_000).body()).isEqualTo("true");
  }

  @Test
  void shedOfAnInnerGateGetsTheShedResponse() throws Exception {
    startServer(filter);

    HttpResponse<String> response = sendRequest("/inner-shed", 300_000);

    assertThat(response.statusCode()).isEqualTo(429);
    assertThat(response.body()).contains("queue_full").doesNotContain("partial");
    assertThat(response.headers().firstValue("Access-Control-Allow-Origin")).hasValue("*");
  }

  private void startServer(AdmissionFilter admissionFilter) throws LifecycleException {
    tomcat.setBaseDir(baseDirectory.toString());
    tomcat.setSilent(true);
    tomcat.setPort(0);
    tomcat.getConnector().setProperty("address", "127.0.0.1");
    Context context = tomcat.addContext("", null);
    Tomcat.addServlet(context, "test", new TestServlet()).setAsyncSupported(true);
    ErrorPage errorPage = new ErrorPage();
    errorPage.setErrorCode(401);
    errorPage.setLocation("/error");
    context.addErrorPage(errorPage);
    context.addServletContainerInitializer(
        (classes, servletContext) -> {
          servletContext.getServletRegistration("test").addMapping("/*");
          addFilter(servletContext, "authentication", this::authenticateRequest);
          addFilter(servletContext, "admission", admissionFilter);
        },
        null);
    tomcat.start();
  }

  private void authenticateRequest(
      ServletRequest request, ServletResponse response, FilterChain chain)
      throws IOException, ServletException {
    clientPorts.add(request.getRemotePort());
    if (((HttpServletRequest) request).getRequestURI().equals("/private")) {
      ((HttpServletResponse) response).sendError(401);
    } else {
      chain.doFilter(request, response);
      if (((HttpServletRequest) request).getRequestURI().equals("/async-dispatch")) {
        suspended.remove().dispatch("/nested");
      }
    }
  }

  private static void addFilter(ServletContext context, String name, Filter filter) {
    var registration = context.addFilter(name, filter);
    registration.setAsyncSupported(true);
    registration.addMappingForUrlPatterns(EnumSet.allOf(DispatcherType.class), true, "/*");
  }

  private HttpResponse<String> sendRequest(String path, int timeoutMillis) throws Exception {
    URI uri = URI.create("http://127.0.0.1:" + tomcat.getConnector().getLocalPort() + path);
    return client.send(
        HttpRequest.newBuilder(uri)
            .header("Request-Timeout-Ms", Integer.toString(timeoutMillis))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }
}
