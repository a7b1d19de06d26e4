package dev.marisol.controls.servlet;

import dev.marisol.controls.ContextHeaders;
import dev.marisol.controls.Deadline;
import dev.marisol.controls.Mode;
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
import dev.marisol.controls.fairness.ClientGate;
import dev.marisol.controls.fairness.ClientIdentity;
import dev.marisol.controls.fairness.TicketHeaders;
import dev.marisol.controls.fairness.WaitingRoom;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.http.HttpFilter;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Passes each request through a {@link WorkerGate}, and makes its {@link RequestContext} current
 * for the rest of the chain. A shed gets the {@link ShedResponder}'s response, as does a {@link
 * ShedException} that the chain throws, and a shed in the request's {@link ShedRecord}, whatever
 * the application answers. If the request may have had an effect before that exception, it gets 504
 * with the code {@code outcome_unknown} instead. A malformed context header gets 400.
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

  private record Admission(RequestContext context, AdmittedRequest request) {}

  /** Unique to this filter, so that a request also passes the gate of any other. */
  private final String admittedAttribute =
      AdmissionFilter.class.getName() + "." + UUID.randomUUID();

  private final transient Function<HttpServletRequest, WorkerGate> gateSelector;

  /** Null if no long polls are declared, so that any asynchronous request may be one. */
  private final transient @Nullable Predicate<HttpServletRequest> isLongPoll;

  private final transient ContextHeaders headers;
  private final transient Function<HttpServletRequest, Priority> classifier;
  private final transient Function<HttpServletRequest, String> partitioner;
  private final transient ShedResponder shedResponder;
  private final transient ClientPolicy clients;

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
        request -> gate,
        /* isLongPoll= */ null,
        headers,
        classifier,
        request -> AdmissionRequest.DEFAULT_PARTITION,
        ShedResponder.DEFAULT,
        ClientPolicy.NONE);
  }

  private AdmissionFilter(
      Function<HttpServletRequest, WorkerGate> gateSelector,
      @Nullable Predicate<HttpServletRequest> isLongPoll,
      ContextHeaders headers,
      Function<HttpServletRequest, Priority> classifier,
      Function<HttpServletRequest, String> partitioner,
      ShedResponder shedResponder,
      ClientPolicy clients) {
    this.clients = clients;
    this.gateSelector = gateSelector;
    this.isLongPoll = isLongPoll;
    this.headers = headers;
    this.classifier = classifier;
    this.partitioner = partitioner;
    this.shedResponder = shedResponder;
  }

  /** Returns a copy that queues each request in the partition that {@code newPartitioner} names. */
  public AdmissionFilter withPartitioner(Function<HttpServletRequest, String> newPartitioner) {
    return new AdmissionFilter(
        gateSelector, isLongPoll, headers, classifier, newPartitioner, shedResponder, clients);
  }

  /**
   * Returns a copy that passes each request through the gate that {@code newSelector} returns, in
   * place of the constructor's. Give each pool of a scarce resource its own gate.
   */
  public AdmissionFilter withGateSelector(Function<HttpServletRequest, WorkerGate> newSelector) {
    return new AdmissionFilter(
        newSelector, isLongPoll, headers, classifier, partitioner, shedResponder, clients);
  }

  /**
   * Returns a copy in which the requests that {@code newIsLongPoll} accepts bypass the gate and
   * have no deadline. They keep their priority at inner gates, such as that of a database. Every
   * other asynchronous request then counts as work for as long as it runs.
   */
  public AdmissionFilter withLongPolls(Predicate<HttpServletRequest> newIsLongPoll) {
    return new AdmissionFilter(
        gateSelector, newIsLongPoll, headers, classifier, partitioner, shedResponder, clients);
  }

  /** Returns a copy that answers sheds with {@code newResponder}. */
  public AdmissionFilter withShedResponder(ShedResponder newResponder) {
    return new AdmissionFilter(
        gateSelector, isLongPoll, headers, classifier, partitioner, newResponder, clients);
  }

  /**
   * Returns a copy that passes each request through {@code clientGate} first, so that heavy clients
   * are shed first, or new ones wait. Behind a load balancer, the container must resolve a client's
   * address, as Tomcat's {@code RemoteIpValve} does.
   */
  public AdmissionFilter withClients(ClientGate clientGate, ClientIdentity identity) {
    return new AdmissionFilter(
        gateSelector,
        isLongPoll,
        headers,
        classifier,
        partitioner,
        shedResponder,
        new ClientPolicy(clientGate, identity));
  }

  @Override
  protected void doFilter(
      HttpServletRequest request, HttpServletResponse response, FilterChain chain)
      throws IOException, ServletException {
    if (request.getAttribute(admittedAttribute) instanceof Admission earlier
        && !isErrorPageOfShed(request)) {
      Permit permit = earlier.request().permit;
      try (RequestContext.Scope unused = CurrentPermit.attach(permit)) {
        runChain(request, gateResponse(request, response, permit), chain, earlier.context());
      } catch (IOException | ServletException | RuntimeException failure) {
        if (request.getDispatcherType() == DispatcherType.ASYNC) {
          earlier.request().recordDispatchFailure(failure);
        }
        throw failure;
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
    WorkerGate gate = gateSelector.apply(request);
    boolean isPoll = isLongPoll != null && isLongPoll.test(request);
    // A forward or include is part of a request whose client has been admitted.
    boolean appliesClients =
        !isPoll
            && gate.getMode() == Mode.ENFORCE
            && request.getDispatcherType() == DispatcherType.REQUEST;
    ClientGate.Decision client =
        (appliesClients ? clients : ClientPolicy.NONE).admitRequest(request, context);
    if (trySendWait(request, response, client.getWait())) {
      return;
    }
    AdmissionRequest admission =
        ServerQueueTimer.createRequest(
            context.withPriority(client.getPriority()), partitioner.apply(request));
    context = admission.context();
    if (isPoll) {
      context = context.withDeadline(context.deadline().withExpiry(Deadline.NEVER));
      admission = new AdmissionRequest(context.withPriority(Priority.EXEMPT));
    }
    Permit permit = acquirePermit(gate, admission);
    ShedReason reason = permit.getShedReason();
    if (reason == null) {
      String ticket = client.findAdmissionTicket();
      if (ticket != null) {
        TicketHeaders.writeTicket(ticket, response::addHeader);
      }
      runAdmitted(request, response, chain, gate, context, permit);
      if (response.getStatus() < HttpServletResponse.SC_INTERNAL_SERVER_ERROR) {
        client.recordAnswer(context.deadline());
      }
    } else if (request.getDispatcherType() == DispatcherType.INCLUDE) {
      // An include cannot set the status, so the shed would become part of a successful page.
      throw new ShedException(reason);
    } else if (!trySendWait(request, response, client.recordShed(context.deadline()))) {
      shedResponder.sendResponse(request, response, reason);
    }
  }

  /** A {@link ShedResponder} may use {@code sendError}, whose page must not be dropped. */
  private static boolean isErrorPageOfShed(HttpServletRequest request) {
    if (request.getDispatcherType() != DispatcherType.ERROR) {
      return false;
    }
    ResponseOutcome outcome = ResponseOutcome.find(request);
    return outcome != null && outcome.record.getReason() != null;
  }

  private boolean trySendWait(
      HttpServletRequest request, HttpServletResponse response, WaitingRoom.@Nullable Wait wait)
      throws IOException {
    if (wait != null) {
      shedResponder.sendWait(request, response, wait);
    }
    return wait != null;
  }

  private void runAdmitted(
      HttpServletRequest request,
      HttpServletResponse response,
      FilterChain chain,
      WorkerGate gate,
      RequestContext context,
      Permit permit)
      throws IOException, ServletException {
    try (RequestContext.Scope unused = CurrentPermit.attach(permit)) {
      HttpServletResponse gated = gateResponse(request, response, permit);
      AdmittedRequest admitted = new AdmittedRequest(request, gated, gate, permit);
      request.setAttribute(admittedAttribute, new Admission(context, admitted));
      runChain(admitted, gated, chain, context);
      if (request.isAsyncStarted() && !isEventStream(request, response)) {
        request.getAsyncContext().addListener(admitted);
        if (isLongPoll == null && request.getAttribute(BLOCKING_WORK_ATTRIBUTE) == null) {
          gate.markAsynchronous(permit);
        }
      } else {
        admitted.releasePermit();
      }
    } catch (Throwable failure) {
      permit.closeAsFailure();
      throw failure;
    }
  }

  private static boolean isEventStream(HttpServletRequest request, HttpServletResponse response) {
    String contentType = response.getContentType();
    return request.getAttribute(EVENT_STREAM_ATTRIBUTE) != null
        || (contentType != null && contentType.startsWith("text/event-stream"));
  }

  private static Permit acquirePermit(WorkerGate gate, AdmissionRequest admission)
      throws ServletException {
    try {
      return gate.acquire(admission);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new ServletException("interrupted while waiting for a worker", e);
    }
  }

  /** Returns the response for the rest of the chain, which obeys the request's outcome. */
  private HttpServletResponse gateResponse(
      HttpServletRequest request, HttpServletResponse response, Permit permit) {
    ResponseOutcome outcome = ResponseOutcome.findOrCreate(request, response, shedResponder);
    return outcome == null || GatedResponse.isGated(response)
        ? response
        : new GatedResponse(request, response, outcome, permit);
  }

  private void runChain(
      HttpServletRequest request,
      HttpServletResponse response,
      FilterChain chain,
      RequestContext context)
      throws IOException, ServletException {
    ResponseOutcome outcome = ResponseOutcome.find(request);
    try (RequestContext.Scope unused = context.attach()) {
      if (outcome == null) {
        // An include cannot set the status, so its shed propagates to the including servlet.
        chain.doFilter(request, response);
      } else {
        runDispatch(request, response, chain, outcome);
      }
    }
  }

  private void runDispatch(
      HttpServletRequest request,
      HttpServletResponse response,
      FilterChain chain,
      ResponseOutcome outcome)
      throws IOException, ServletException {
    boolean isOutermost = outcome.tryBeginDispatch(request.getDispatcherType());
    try (RequestContext.Scope unused = ShedRecord.attach(outcome.record)) {
      chain.doFilter(request, response);
    } catch (IOException | ServletException | RuntimeException e) {
      // Only the outermost filter confirms a provisional shed, which an outer servlet may clear.
      boolean isAnswered =
          (isOutermost && outcome.isReplaced())
              || (outcome.record.getReason() == null
                  && shedResponder.tryReplaceResponse(request, response, e));
      if (!isAnswered) {
        throw e;
      }
    } finally {
      if (isOutermost) {
        outcome.endDispatch();
      }
    }
  }
}
