package dev.marisol.controls.servlet;

import dev.marisol.controls.ContextHeaders;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.Permit;
import dev.marisol.controls.admission.ShedReason;
import dev.marisol.controls.admission.WorkerGate;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.http.HttpFilter;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Passes each request through a {@link WorkerGate}, and makes its {@link RequestContext} current
 * for the rest of the chain. A shed gets 503 and a malformed context header 400, both as {@code
 * application/problem+json}.
 *
 * <p>An asynchronous request holds its worker until it completes. It is admitted once, however
 * often it is dispatched; map the filter to {@code ASYNC} too, so that each dispatch has the
 * context.
 */
public final class AdmissionFilter extends HttpFilter {
  private static final long serialVersionUID = 1;

  /** Unique to this filter, so that a request also passes the gate of any other. */
  private final String admittedAttribute =
      AdmissionFilter.class.getName() + "." + UUID.randomUUID();

  private final transient WorkerGate gate;
  private final transient ContextHeaders headers;
  private final transient Function<HttpServletRequest, Priority> classifier;

  /** Creates a filter that gives every request {@link Priority#NORMAL}. */
  public AdmissionFilter(WorkerGate gate, ContextHeaders headers) {
    this(gate, headers, request -> Priority.NORMAL);
  }

  /**
   * Creates a filter.
   *
   * @param gate the queue and workers that the filtered requests share
   * @param headers the longest timeout, and whether callers may set their priority
   * @param classifier returns a request's priority, such as {@link Priority#EXEMPT} for a health
   *     check
   */
  public AdmissionFilter(
      WorkerGate gate, ContextHeaders headers, Function<HttpServletRequest, Priority> classifier) {
    this.gate = gate;
    this.headers = headers;
    this.classifier = classifier;
  }

  @Override
  protected void doFilter(
      HttpServletRequest request, HttpServletResponse response, FilterChain chain)
      throws IOException, ServletException {
    if (request.getAttribute(admittedAttribute) instanceof RequestContext context) {
      runChain(request, response, chain, context);
      return;
    }
    Priority priority = classifier.apply(request);
    RequestContext context;
    try {
      context = headers.readContext(request::getHeader, priority);
    } catch (IllegalArgumentException e) {
      sendProblem(response, HttpServletResponse.SC_BAD_REQUEST, "malformed_header", e.getMessage());
      return;
    }
    Permit permit = acquirePermit(context);
    ShedReason reason = permit.getShedReason();
    if (reason != null) {
      response.setIntHeader("Retry-After", 1);
      sendProblem(response, HttpServletResponse.SC_SERVICE_UNAVAILABLE, "shed", reason.getName());
      return;
    }
    boolean isReleaseDeferred = false;
    try {
      request.setAttribute(admittedAttribute, context);
      runChain(request, response, chain, context);
      if (request.isAsyncStarted()) {
        request.getAsyncContext().addListener(new ReleaseListener(permit));
        isReleaseDeferred = true;
      }
    } finally {
      if (!isReleaseDeferred) {
        permit.close();
      }
    }
  }

  private Permit acquirePermit(RequestContext context) throws ServletException {
    try {
      return gate.acquire(context);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new ServletException("interrupted while waiting for a worker", e);
    }
  }

  private static void runChain(
      HttpServletRequest request,
      HttpServletResponse response,
      FilterChain chain,
      RequestContext context)
      throws IOException, ServletException {
    try (RequestContext.Scope unused = context.attach()) {
      chain.doFilter(request, response);
    }
  }

  /** {@code code} and {@code detail} hold no text from the request, so they need no escaping. */
  private static void sendProblem(
      HttpServletResponse response, int status, String code, @Nullable String detail)
      throws IOException {
    String body =
        "{\"status\":" + status + ",\"code\":\"" + code + "\",\"detail\":\"" + detail + "\"}";
    response.setStatus(status);
    response.setContentType("application/problem+json");
    response.getOutputStream().write(body.getBytes(StandardCharsets.UTF_8));
  }
}
