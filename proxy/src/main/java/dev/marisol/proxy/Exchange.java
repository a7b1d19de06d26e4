package dev.marisol.proxy;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.Mode;
import dev.marisol.controls.NanoClock;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.AdmissionRequest;
import dev.marisol.controls.admission.Permit;
import dev.marisol.controls.admission.ShedReason;
import dev.marisol.controls.fairness.ClientGate;
import dev.marisol.controls.fairness.TicketHeaders;
import dev.marisol.controls.fairness.WaitingRoom;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One request, from its admission until both its response and its body have ended. An upstream may
 * answer first and read the body afterwards, so only an error response ends an upload.
 *
 * <p>It holds a permit of the gate until the head of the response arrives, so neither a download
 * nor an event stream counts as load. The permit is paused while the request's body arrives. The
 * deadline guides admission and retries, but does not end the request: the client knows best how
 * long it waits, and may be polling.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed operation closes its channel or stream.
final class Exchange extends LoopMember implements RequestHandler, StartQueue.Entry {
  /**
   * An upstream may keep working for a client that has left. That is load for at most this long.
   */
  private static final long ABANDONED_NANOS = SECONDS.toNanos(5);

  /** A request that timed out after 1 s at its upstream is taken to need this many more seconds. */
  private static final int TIMED_OUT_WORK_FACTOR = 5;

  private final ProxyLoop loop;
  private final ProxyControls controls;
  private final ClientRequest request;
  private final RouteTable.Match match;
  private final @Nullable RequestBody body;

  /** Null once the client has left or the exchange has ended. */
  private @Nullable ClientStream client;

  private RequestContext context = RequestContext.DEFAULT;
  private @Nullable CompletableFuture<Permit> decision;

  /** Null for a long poll, and unless admission is enforced. */
  private ClientGate.@Nullable Decision clientDecision;

  private @Nullable Permit permit;
  private @Nullable UpstreamCall call;
  private boolean hasResponseBegun;

  /** Whether the response has ended, and the exchange goes on only for the request's body. */
  private boolean isOnlyUploading;

  /** Whether the response's status is below 400, so that the upstream must get the whole body. */
  private boolean isAccepted;

  /** Whether the client has left after the response began, so that only its upload may go on. */
  private boolean isDetached;

  /** Whether the client left before a healthy upstream had to answer, which is no timeout. */
  private boolean isCancelled;

  private long arrivalNanos;
  private long submissionNanos;
  private long admissionNanos;
  private long progressNanos;

  Exchange(ProxyLoop loop, ClientStream client, ClientRequest request, RouteTable.Match match) {
    this.loop = loop;
    this.client = client;
    this.request = request;
    this.match = match;
    controls = loop.controls;
    body = request.hasBody() ? new RequestBody(loop.copyBudget) : null;
  }

  @Override
  public void start() {
    long nowNanos = NanoClock.SYSTEM.nanoTime();
    startAt(nowNanos, nowNanos);
  }

  /** Starts a request that arrived at {@code arrivalNanos}. */
  void startAt(long arrivalNanos, long nowNanos) {
    this.arrivalNanos = arrivalNanos;
    submissionNanos = nowNanos;
    loop.submitRequest(this, match.priority().isCritical());
  }

  @Override
  public long getSubmissionNanos() {
    return submissionNanos;
  }

  @Override
  public void startNow() {
    HttpHeaders headers = request.head().headers();
    try {
      context =
          controls.contextHeaders.readContext(
              headers.get(ContextHeaderNames.TIMEOUT),
              headers.get(ContextHeaderNames.RETRY),
              match.priority(),
              NanoClock.SYSTEM,
              arrivalNanos);
    } catch (IllegalArgumentException malformed) {
      sendProblem(Problem.createBadRequest(String.valueOf(malformed.getMessage())));
      return;
    }
    progressNanos = loop.getCoarseNanos();
    loop.addMember(this);
    if (match.isLongPoll()) {
      startCall(context.withDeadline(Deadline.NONE));
      return;
    }
    if (controls.gate.getMode() == Mode.ENFORCE && !tryAdmitClient()) {
      return;
    }
    AdmissionRequest admission = new AdmissionRequest(context, match.route().getName(), 0);
    Permit immediate = controls.gate.tryAcquire(admission);
    if (immediate != null) {
      admissionNanos = submissionNanos;
      applyDecision(immediate);
    } else {
      decision = controls.gate.acquireAsync(admission);
      var unused = decision.thenAcceptAsync(this::endWait, loop.eventLoop);
    }
  }

  /** Ranks the request. Returns false, and ends the exchange, if its client must wait. */
  private boolean tryAdmitClient() {
    ClientHeaders headers = new ClientHeaders(request.head().headers());
    clientDecision =
        controls.clientGate.admitRequest(
            headers.readClientId(controls.settings.clients().identity()),
            controls.clientGate.room() == null ? null : headers.readTicket(),
            context);
    context = context.withPriority(clientDecision.getPriority());
    WaitingRoom.Wait wait = clientDecision.getWait();
    if (wait != null) {
      sendProblem(Problem.createWait(wait, request));
    }
    return wait == null;
  }

  private void endWait(Permit decided) {
    decision = null;
    admissionNanos = NanoClock.SYSTEM.nanoTime();
    applyDecision(decided);
  }

  private void applyDecision(Permit decided) {
    ShedReason reason = decided.getShedReason();
    if (client == null) {
      decided.discard();
    } else if (reason != null) {
      WaitingRoom.Wait wait =
          clientDecision == null ? null : clientDecision.recordShed(context.deadline());
      sendProblem(wait == null ? Problem.getShed(reason) : Problem.createWait(wait, request));
    } else {
      permit = decided;
      if (isUploading()) {
        decided.pause();
      }
      startCall(context);
    }
  }

  private void startCall(RequestContext forwardedContext) {
    call = new UpstreamCall(loop, this, request, body, forwardedContext, match.isLongPoll());
    call.start();
  }

  /** Called after a connect or a write, whose result a busy loop sees some iterations later. */
  void excludeLoopLag() {
    if (permit != null) {
      loop.lagCompensator.pausePermit(permit);
    }
  }

  /** Begins or ends a wait that the proxy itself causes. */
  void setPaused(boolean isPaused) {
    if (permit != null && isPaused) {
      permit.pause();
    } else if (permit != null) {
      permit.resume();
    }
  }

  private boolean isUploading() {
    return body != null && !body.isComplete();
  }

  @Override
  public void onContent(HttpContent content) {
    progressNanos = loop.getCoarseNanos();
    Objects.requireNonNull(body).addContent(content);
    if (body.isComplete() && permit != null) {
      permit.resume();
    }
    if (call != null) {
      call.writeBody();
    }
    updateClientReading();
    if (isOnlyUploading) {
      endAfterUpload();
    }
  }

  /** Reads the request's body as fast as the upstream takes it. */
  void updateClientReading() {
    if (client != null && body != null) {
      boolean hasRoom = (call != null && call.hasStream()) ? call.isWritable() : !body.isFull();
      client.setReading(body.isComplete() || hasRoom);
    }
  }

  @Override
  public void onWritable() {
    progressNanos = loop.getCoarseNanos();
    if (call != null) {
      call.setReading(true);
    }
  }

  @Override
  public void onInputClosed() {
    if (call != null) {
      call.forwardDisconnect();
    }
  }

  /** The upstream learns of the disconnect at once, but the permit is kept while it may work. */
  @Override
  public void onAbort() {
    if (client == null) {
      return;
    }
    client = null;
    progressNanos = loop.getCoarseNanos();
    if (call == null || isUploading()) {
      end();
    } else if (hasResponseBegun) {
      isDetached = true;
      loop.detachedUploadCount.incrementAndGet();
      call.setReading(true);
      endAfterUpload();
    } else if (permit == null) {
      end();
    } else {
      isCancelled = context.deadline().getElapsedNanos() < loop.healthyLatencyNanos;
      if (call.hasStream()) {
        call.forwardDisconnect();
      } else {
        endAbandoned(); // It was still waiting for a connection.
      }
    }
  }

  private void endAbandoned() {
    if (isCancelled) {
      end();
    } else {
      endAsTimeout();
    }
  }

  /**
   * Called if the upstream's stream ends without a response after the client has left. Node.js and
   * others keep working all the same, and never report the end of that, so it is estimated from the
   * time that the upstream has had. A cancelled request must not become overdue by its estimate.
   */
  void onAbandonedStreamEnd() {
    long upstreamNanos = NanoClock.SYSTEM.nanoTime() - admissionNanos;
    long remainingNanos =
        isCancelled
            ? Math.min(
                upstreamNanos, loop.healthyLatencyNanos - context.deadline().getElapsedNanos())
            : Math.min(TIMED_OUT_WORK_FACTOR * upstreamNanos, ABANDONED_NANOS);
    loop.eventLoop.schedule(this::endAbandoned, remainingNanos, NANOSECONDS);
  }

  @Override
  public boolean hasClient() {
    return client != null;
  }

  void onResponseHead(HttpResponse head, boolean isLast) {
    progressNanos = loop.getCoarseNanos();
    if (!Responses.isInformational(head)) {
      recordResponse(head);
    }
    if (isLast) {
      recordResponseEnd();
    }
    if (client != null) {
      client.writeHead(head, isLast);
    }
    if (isLast || (client == null && hasResponseBegun)) {
      endAfterUpload();
    }
  }

  void onResponseContent(HttpContent content) {
    progressNanos = loop.getCoarseNanos();
    if (client == null) {
      content.release();
      if (!mustFinishUpload()) {
        end();
      }
    } else if (content instanceof LastHttpContent) {
      recordResponseEnd();
      client.writeContent(content);
      endAfterUpload();
    } else {
      client.writeContent(content);
      if (call != null && client != null && !client.isWritable()) {
        call.setReading(false);
      }
    }
  }

  private boolean mustFinishUpload() {
    return isAccepted && call != null && call.isSending();
  }

  /** Must precede the write that ends the response. */
  private void recordResponseEnd() {
    isOnlyUploading = mustFinishUpload();
    if (client != null && isOnlyUploading) {
      client.deferEnd();
    }
  }

  /** Ends the exchange, whose response needs no more work, once the upstream has the whole body. */
  private void endAfterUpload() {
    if (!mustFinishUpload()) {
      onUploadEnd();
    } else if (!isUploading()) {
      Objects.requireNonNull(call).awaitRequestSent();
    }
  }

  void onUploadEnd() {
    ClientStream deferred = isOnlyUploading ? client : null;
    end();
    if (deferred != null) {
      deferred.endExchange();
    }
  }

  void onSwitchingProtocols(HttpResponse head, Channel upstream) {
    recordResponse(head);
    if (client != null) {
      client.switchProtocols(head, upstream);
    } else {
      upstream.close();
    }
    end();
  }

  /** Ends the exchange after the upstream failed. A response that has begun is left incomplete. */
  void onUpstreamFailure(Problem problem) {
    if (permit != null && problem != Problem.UNREACHABLE) {
      permit.closeAsFailure();
    }
    sendProblem(problem);
  }

  private void recordResponse(HttpResponse head) {
    hasResponseBegun = true;
    controls.coalescer.recordWrite(request);
    int statusCode = head.status().code();
    isAccepted = statusCode < HttpResponseStatus.BAD_REQUEST.code();
    HttpStatusClass statusClass = head.status().codeClass();
    if (permit != null) {
      boolean isLate = context.deadline().isExpired();
      if (isCancelled && !isLate) {
        permit.discard(); // The upstream may have answered early because of the disconnect.
      } else if (statusClass == HttpStatusClass.SERVER_ERROR || (isLate && client == null)) {
        permit.closeAsFailure();
      } else if (statusCode == HttpResponseStatus.TOO_MANY_REQUESTS.code()) {
        permit.discard();
      } else {
        if (isLate) {
          controls.gate.markAsynchronous(
              permit); // Its client waits past the timeout, as for a poll.
        }
        permit.close();
      }
      permit = null;
    }
    if (clientDecision != null) {
      recordClientResponse(clientDecision, head);
    }
    // Scanners get redirects and client errors, and would fill the table with their paths.
    if (!match.isKnown()
        && statusClass != HttpStatusClass.REDIRECTION
        && statusClass != HttpStatusClass.CLIENT_ERROR) {
      controls.routes.learnRoute(request.head().method(), request.head().uri());
    }
    match.route().recordResponse(statusCode);
    match.route().recordLatency(context.deadline().getElapsedNanos());
  }

  private void recordClientResponse(ClientGate.Decision admitted, HttpResponse head) {
    if (head.status().codeClass() != HttpStatusClass.SERVER_ERROR) {
      admitted.recordAnswer(context.deadline());
    }
    String ticket = admitted.findAdmissionTicket();
    if (ticket != null) {
      TicketHeaders.writeTicket(ticket, HeaderList.of(head)::addValid);
    }
  }

  @Override
  void checkTimeouts(long nowNanos) {
    long idleNanos = nowNanos - progressNanos - ProxyLoop.SWEEP_PERIOD_NANOS;
    long timeoutNanos =
        client == null && !hasResponseBegun ? ABANDONED_NANOS : loop.idleTimeoutNanos;
    if (idleNanos < timeoutNanos
        || (client != null && hasResponseBegun && client.hasSentWithin(timeoutNanos))
        || (call != null && call.hasSentWithin(timeoutNanos))) {
      return;
    }
    if (hasResponseBegun || (isUploading() && call != null && call.isWritable())) {
      sendProblem(Problem.BODY_TIMEOUT);
    } else {
      endAsTimeout();
    }
  }

  private void endAsTimeout() {
    if (call != null) {
      call.recordTimeout();
    }
    onUpstreamFailure(Problem.UPSTREAM_TIMEOUT);
  }

  private void sendProblem(Problem problem) {
    if (client != null && hasResponseBegun) {
      client.abort();
    } else if (client != null) {
      match.route().recordResponse(problem.status.code());
      problem.writeTo(client, request.isHead());
    }
    end();
  }

  private void end() {
    client = null;
    loop.removeMember(this);
    if (isDetached) {
      isDetached = false;
      loop.detachedUploadCount.decrementAndGet();
    }
    if (decision != null) {
      decision.cancel(/* mayInterruptIfRunning= */ false);
    }
    if (permit != null) {
      permit.discard();
      permit = null;
    }
    if (call != null) {
      call.cancel();
    }
    if (body != null) {
      body.release();
    }
  }
}
