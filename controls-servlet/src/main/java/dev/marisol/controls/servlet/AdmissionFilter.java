package dev.marisol.controls.servlet;

import dev.marisol.controls.ContextHeaders;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.AdmissionRequest;
import dev.marisol.controls.admission.CurrentPermit;
import dev.marisol.controls.admission.Permit;
import dev.marisol.controls.admission.ServerQueueTimer;
import dev.marisol.controls.admission.ShedException;
import dev.marisol.controls.admission.ShedReason;
import dev.marisol.controls.admission.ShedRecord;
import dev.marisol.controls.admission.WorkerGate;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.http.HttpFilter;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.util.UUID;
import java.util.function.Function;

/**
 * Passes each request through a {@link WorkerGate}, and makes its {@link RequestContext} current
 * for the rest of the chain. A shed gets the {@link ShedResponder}'s response, as does a {@link
 * ShedException} that the chain throws, and a shed in the request's {@link ShedRecord}, whatever
 * the application answers. A malformed context header gets 400.
 *
 * <p>An asynchronous request holds its worker until it completes, unless it is an event stream. It
 * is admitted once, however often it is dispatched; map the filter to {@code ASYNC} too, so that
 * each dispatch has the context. Error dispatches are never gated.
 */
public final class AdmissionFilter extends HttpFilter {
  /** The request attribute of an event stream that has not set its content type yet. */
  public static final String EVENT_STREAM_ATTRIBUTE = "dev.marisol.controls.eventStream";

  /**
   * The request attribute of an asynchronous request that holds a thread, and so is no long poll.
   * If its value is a {@link java.util.concurrent.CompletionStage} of that work's end, a request
   * that timed out or lost its client frees its worker then.
   */
  public static final String BLOCKING_WORK_ATTRIBUTE = "dev.marisol.controls.blockingWork";

  private static final long serialVersionUID = 1;

  private record Admission(RequestContext context, Permit permit) {}

  /** Unique to this filter, so that a request also passes the gate of any other. */
  private final String admittedAttribute =
      AdmissionFilter.class.getName() + "." + UUID.randomUUID();

  private final transient WorkerGate gate;
  private final transient ContextHeaders headers;
  private final transient Function<HttpServletRequest, Priority> classifier;
  private final transient Function<HttpServletRequest, String> partitioner;
  private final transient ShedResponder shedResponder;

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
    this(
        gate,
        headers,
        classifier,
        request -> AdmissionRequest.DEFAULT_PARTITION,
        ShedResponder.DEFAULT);
  }

  private AdmissionFilter(
      WorkerGate gate,
      ContextHeaders headers,
      Function<HttpServletRequest, Priority> classifier,
      Function<HttpServletRequest, String> partitioner,
      ShedResponder shedResponder) {
    this.gate = gate;
    this.headers = headers;
    this.classifier = classifier;
    this.partitioner = partitioner;
    this.shedResponder = shedResponder;
  }

  /** Returns a copy that queues each request in the partition that {@code newPartitioner} names. */
  public AdmissionFilter withPartitioner(Function<HttpServletRequest, String> newPartitioner) {
    return new AdmissionFilter(gate, headers, classifier, newPartitioner, shedResponder);
  }

  /** Returns a copy that answers sheds with {@code newResponder}. */
  public AdmissionFilter withShedResponder(ShedResponder newResponder) {
    return new AdmissionFilter(gate, headers, classifier, partitioner, newResponder);
  }

  @Override
  protected void doFilter(
      HttpServletRequest request, HttpServletResponse response, FilterChain chain)
      throws IOException, ServletException {
    if (request.getAttribute(admittedAttribute) instanceof Admission earlier) {
      try (RequestContext.Scope unused = CurrentPermit.attach(earlier.permit())) {
        runChain(request, response, chain, earlier.context());
      }
      return;
    }
    if (request.getDispatcherType() == DispatcherType.ERROR
        || request.getDispatcherType() == DispatcherType.ASYNC) {
      chain.doFilter(request, response);
      return;
    }
    Priority priority = classifier.apply(request);
    RequestContext context;
    try {
      context = headers.readContext(request::getHeader, priority);
    } catch (IllegalArgumentException e) {
      ProblemWriter.writeProblem(
          response, HttpServletResponse.SC_BAD_REQUEST, "malformed_header", e.getMessage());
      return;
    }
    AdmissionRequest admission =
        ServerQueueTimer.createRequest(context, partitioner.apply(request));
    Permit permit = acquirePermit(admission);
    ShedReason reason = permit.getShedReason();
    if (reason == null) {
      runAdmitted(request, response, chain, admission.context(), permit);
    } else if (request.getDispatcherType() == DispatcherType.INCLUDE) {
      // An include cannot set the status, so the shed would become part of a successful page.
      throw new ShedException(reason);
    } else {
      shedResponder.sendResponse(request, response, reason);
    }
  }

  private void runAdmitted(
      HttpServletRequest request,
      HttpServletResponse response,
      FilterChain chain,
      RequestContext context,
      Permit permit)
      throws IOException, ServletException {
    boolean isReleaseDeferred = false;
    try (RequestContext.Scope unused = CurrentPermit.attach(permit)) {
      request.setAttribute(admittedAttribute, new Admission(context, permit));
      AdmittedRequest admitted = new AdmittedRequest(request, gate, permit);
      runChain(admitted, response, chain, context);
      if (request.isAsyncStarted() && !isEventStream(request, response)) {
        request.getAsyncContext().addListener(admitted);
        isReleaseDeferred = true;
        if (request.getAttribute(BLOCKING_WORK_ATTRIBUTE) == null) {
          gate.markAsynchronous(permit);
        }
      }
    } finally {
      if (!isReleaseDeferred) {
        permit.close();
      }
    }
  }

  private static boolean isEventStream(HttpServletRequest request, HttpServletResponse response) {
    String contentType = response.getContentType();
    return request.getAttribute(EVENT_STREAM_ATTRIBUTE) != null
        || (contentType != null && contentType.startsWith("text/event-stream"));
  }

  private Permit acquirePermit(AdmissionRequest admission) throws ServletException {
    try {
      return gate.acquire(admission);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new ServletException("interrupted while waiting for a worker", e);
    }
  }

  private void runChain(
      HttpServletRequest request,
      HttpServletResponse response,
      FilterChain chain,
      RequestContext context)
      throws IOException, ServletException {
    GatedResponse gated = GatedResponse.findWrapper(response);
    HttpServletResponse visible = response;
    if (gated == null) {
      if (request.getDispatcherType() == DispatcherType.INCLUDE) {
        // An include cannot set the status, so its shed propagates to the including servlet.
        try (RequestContext.Scope unused = context.attach()) {
          chain.doFilter(request, response);
        }
        return;
      }
      gated = new GatedResponse(request, response, shedResponder);
      visible = gated;
    }
    boolean isOutermost =
        !gated.isDispatching() && request.getDispatcherType() != DispatcherType.INCLUDE;
    if (isOutermost) {
      gated.beginDispatch();
    }
    try (RequestContext.Scope unusedContext = context.attach();
        RequestContext.Scope unusedRecord = ShedRecord.attach(gated.shedRecord)) {
      chain.doFilter(request, visible);
    } catch (IOException | ServletException | RuntimeException e) {
      boolean isAnswered =
          gated.shedRecord.getReason() != null
              ? isOutermost
              : shedResponder.tryReplaceResponse(request, response, e);
      if (!isAnswered) {
        throw e;
      }
    } finally {
      if (isOutermost) {
        gated.endDispatch();
      }
    }
  }
}
